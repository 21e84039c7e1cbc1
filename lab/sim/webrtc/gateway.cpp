#include "lab/sim/webrtc/gateway.h"

#include <utility>

#include "protocol/webrtc/signals.h"

namespace mixcast::lab::webrtc {
namespace {

constexpr Duration kTick = 40ms;
constexpr Duration kSilenceLimit = 15s;

}  // namespace

void Gateway::handle_datagram(Instant now, const Datagram& datagram) {
  if (!is_webrtc(datagram.bytes)) return node_.handle_datagram(now, datagram);
  Reader in{datagram.bytes};
  const Kind kind{in.u8()};
  const Route from{datagram.from, in.u16()};
  if (kind == Kind::kHandshake) return handle_flight(now, from, in.u8());
  if (kind == Kind::kCheck) outbox_.add(from, Kind::kChecked, kCheckedBytes);
  if (kind == Kind::kGather)
    outbox_.add(from, Kind::kGathered, kGatheredBytes, [&](Writer& out) { out.address(from.address); });

  const auto channel = channels_.find(from.address);
  if (channel == channels_.end() || channel->second.connection != from.connection) return;
  channel->second.heard = now;
  if (kind == Kind::kSctp) handle_sctp(now, datagram, channel->second, in);
  if (kind == Kind::kClose) channels_.erase(channel);
}

void Gateway::handle_wakeup(Instant now) {
  if (now >= node_.next_wakeup()) node_.handle_wakeup(now);
  if (now < next_tick_) return;
  next_tick_ = kNever;
  for (const Address& address : std::exchange(unacknowledged_, {})) {
    if (const auto channel = channels_.find(address); channel != channels_.end())
      channel->second.association.tick(now + kTick);
  }
  if (now < next_sweep_) return;
  next_sweep_ = now + 1s;
  std::erase_if(channels_, [&](const auto& each) { return now - each.second.heard > kSilenceLimit; });
}

std::optional<Transmit> Gateway::poll_transmit(Instant now, ByteSpan buffer) {
  while (outbox_.empty()) {
    if (const std::int64_t bytes = std::exchange(overhead_, 0); bytes > 0) node_.note_overhead(now, bytes);
    const auto transmit = node_.poll_transmit(now, buffer);
    if (!transmit || !transmit->to.browser) return transmit;
    overhead_ -= static_cast<std::int64_t>(transmit->size + transmit->omitted) + transmit->to.header_bytes();
    send(now, transmit->to, buffer.first(transmit->size), *transmit);
  }
  const Transmit transmit = outbox_.take(buffer);
  overhead_ += static_cast<std::int64_t>(transmit.size + transmit.omitted) + transmit.to.header_bytes();
  return transmit;
}

void Gateway::handle_flight(Instant now, const Route& from, std::size_t flight) {
  outbox_.add(from, Kind::kHandshake, kFlightsToNativeHost[flight + 1],
              [&](Writer& out) { out.u8(flight + 1); });
  if (flight + 2 < kFlightsToNativeHost.size()) return;
  channels_.erase(from.address);
  channels_.emplace(from.address,
                    Channel{from.connection, now, {Association::End::kNativeHost, outbox_, from}});
}

void Gateway::handle_sctp(Instant now, const Datagram& datagram, Channel& channel, Reader& in) {
  unacknowledged_.push_back(datagram.from);
  next_tick_ = std::min(next_tick_, now + kTick);
  Bytes message = channel.association.receive(now, in);
  if (message.empty()) return;
  const Address from{datagram.from.ip, datagram.from.port, true};
  if (!rtc::is_signal(message)) return node_.handle_datagram(now, {from, message, datagram.arrived});
  const auto errand = rtc::serve_signal(from, message);
  if (!errand) return;
  if (channels_.contains({errand->to.ip, errand->to.port})) return send(now, errand->to, errand->message);
  node_.forward(now, errand->to, errand->message);
}

void Gateway::send(Instant now, Address to, ByteView message, const Transmit& about) {
  to.browser = false;
  const auto channel = channels_.find(to);
  if (channel != channels_.end()) channel->second.association.send(now, message, about);
}

}  // namespace mixcast::lab::webrtc
