#include "rtc/gateway.h"

#include <utility>

#include "rtc/signals.h"
#include "rtc/stun.h"

namespace mixcast::rtc {
namespace {

// Well inside the 200 ms for which SCTP may hold an acknowledgement.
constexpr Duration kTick = 40ms;
constexpr Duration kSweepInterval = 1s;
constexpr Duration kHandshakeLimit = 5s;
// Browsers test their path at least every 6 s (RFC 7675).
constexpr Duration kSilenceLimit = 15s;
constexpr Duration kCookieEpoch = 16s;
constexpr std::size_t kMaxOutbox = 4096;

// A handshake takes about 0.3 ms. So they take at most 1% of a viewer's core, and half of a server's.
int handshakes_per_second(int max_channels) { return std::clamp(max_channels / 2, 30, 1500); }
// A few for each handshake, and a check of every channel.
int replies_per_second(int max_channels) { return 8 * handshakes_per_second(max_channels) + max_channels; }
// A household at a viewer, a carrier's NAT at a tracker.
int channels_per_site(int max_channels) { return std::clamp(max_channels / 4, 8, 1000); }

Address marked(Address address, bool browser) {
  address.browser = browser;
  return address;
}

}  // namespace

Gateway::Gateway(Node& node, const Crypto& crypto, int max_channels, const Seed& seed)
    : node_(node),
      crypto_(crypto),
      cookie_key_(crypto.derive(seed, "DTLS cookies")),
      max_channels_(max_channels) {}

void Gateway::handle_datagram(Instant now, const Datagram& datagram) {
  if (is_stun(datagram.bytes)) return handle_stun(now, datagram);
  if (!is_dtls(datagram.bytes)) return node_.handle_datagram(now, datagram);
  const auto channel = channels_.find(datagram.from);
  // A new connection may come from the port of one that ended without a word.
  const bool known = channel != channels_.end();
  if (is_client_hello(datagram.bytes) && (!known || channel->second.dtls.established())) {
    handle_hello(now, datagram);
  } else if (known) {
    handle_record(now, datagram, channel);
  }
}

void Gateway::handle_wakeup(Instant now) {
  if (now >= next_tick_) tick(now);
  if (now >= node_.next_wakeup()) node_.handle_wakeup(now);
}

std::optional<Transmit> Gateway::poll_transmit(Instant now, ByteSpan buffer) {
  while (outbox_.empty()) {
    if (const auto transmit = node_.poll_transmit(now, buffer)) {
      if (!transmit->to.browser) return transmit;
      send_message(transmit->to, buffer.first(transmit->size));
    } else if (urgent_acks_.empty()) {
      return std::nullopt;
    } else {
      for (const Address& address : std::exchange(urgent_acks_, {})) acknowledge(address);
    }
  }
  const auto [to, bytes] = std::move(outbox_.front());
  outbox_.pop_front();
  copy_bytes(bytes, buffer);
  return Transmit{.to = to, .size = bytes.size()};
}

// A bare request is shorter than its answer, so only those get one whose site has proved itself.
void Gateway::handle_stun(Instant now, const Datagram& datagram) {
  const auto request = parse_binding_request(datagram.bytes);
  if (!request) return;
  const auto channel = channels_.find(datagram.from);
  if (channel != channels_.end() && channel->second.dtls.established())
    channel->second.expires = now + kSilenceLimit;
  if (!replies_.take(now, 1, replies_per_second(max_channels_))) return;
  const Bytes reply = binding_reply(*request, datagram.from);
  if (reply.size() <= datagram.bytes.size() || datagram.from.is_loopback() ||
      sites_.contains(site_of(datagram.from)))
    wire_to(datagram.from)(reply);
}

void Gateway::handle_hello(Instant now, const Datagram& datagram) {
  if (!replies_.take(now, 1, replies_per_second(max_channels_))) return;
  if (!listener_) listener_.emplace();
  auto session = listener_->listen(datagram.bytes, cookie_for(now, datagram.from), [&](ByteView challenge) {
    if (challenge.size() <= datagram.bytes.size()) wire_to(datagram.from)(challenge);
  });
  if (!session) return;
  if (const auto old = channels_.find(datagram.from); old != channels_.end()) close(old);
  if (!admit(now, datagram.from)) return;
  const auto channel = channels_.emplace(datagram.from, Channel{std::move(*session), now + kHandshakeLimit});
  handle_record(now, {.from = datagram.from, .arrived = datagram.arrived}, channel.first);
}

void Gateway::handle_record(Instant now, const Datagram& datagram, Channels::iterator found) {
  Channel& channel = found->second;
  const int unacknowledged = channel.sctp.unacknowledged();
  channel.dtls.receive(datagram.bytes, wire_to(datagram.from), [&](ByteSpan packet) {
    channel.expires = now + kSilenceLimit;
    channel.sctp.handle_packet(packet, records_of(*found), [&](ByteSpan message) {
      handle_message(now, {marked(datagram.from, true), message, datagram.arrived}, channel);
    });
  });
  if (channel.dtls.ended() || channel.sctp.ended()) return close(found);
  // Every second packet, as SCTP asks, unless an answer takes the acknowledgement along.
  if (unacknowledged < 2 && channel.sctp.unacknowledged() >= 2) urgent_acks_.push_back(datagram.from);
  if (channel.sctp.unacknowledged() > 0 || !channel.dtls.established()) {
    unsettled_.insert(datagram.from);
    next_tick_ = std::min(next_tick_, now + kTick);
  }
}

void Gateway::handle_message(Instant now, const Datagram& message, Channel& channel) {
  if (!is_signal(message.bytes)) return node_.handle_datagram(now, message);
  if (!channel.signals.take(now, 1, kSignalsPerSecond)) return;
  if (const auto errand = serve_signal(message.from, message.bytes))
    send_message(errand->to, errand->message);
}

bool Gateway::admit(Instant now, const Address& caller) {
  if (channels() >= max_channels_) return false;
  const auto site = sites_.find(site_of(caller));
  const int per_site = channels_per_site(max_channels_);
  if (site != sites_.end() &&
      (site->second.channels >= per_site || !site->second.handshakes.take(now, 1, per_site)))
    return false;
  if (!handshakes_.take(now, 1, handshakes_per_second(max_channels_))) return false;
  ++sites_[site_of(caller)].channels;
  return true;
}

// A caller that straddles two epochs is sent a second cookie.
Tag Gateway::cookie_for(Instant now, const Address& caller) const {
  std::array<std::uint8_t, 32> buffer;
  Writer out{buffer};
  out.address(caller);
  out.u64(now.time_since_epoch() / kCookieEpoch);
  return crypto_.mac(cookie_key_, out.written());
}

void Gateway::send_message(Address to, ByteView message) {
  const auto channel = channels_.find(marked(to, false));
  if (channel != channels_.end()) channel->second.sctp.send_message(message, records_of(*channel));
}

void Gateway::acknowledge(const Address& address) {
  const auto channel = channels_.find(address);
  if (channel != channels_.end()) channel->second.sctp.acknowledge(records_of(*channel));
}

void Gateway::tick(Instant now) {
  std::erase_if(unsettled_, [&](const Address& address) {
    DtlsSession& dtls = channels_.at(address).dtls;
    dtls.established() ? acknowledge(address) : dtls.resend(wire_to(address));
    return dtls.established();
  });
  if (now >= next_sweep_) {
    next_sweep_ = now + kSweepInterval;
    for (auto next = channels_.begin(); next != channels_.end();) {
      if (const auto channel = next++; now >= channel->second.expires) close(channel);
    }
    // A site is remembered until now, so that closing a channel does not renew its allowance of handshakes.
    std::erase_if(sites_, [](const auto& site) { return site.second.channels == 0; });
  }
  next_tick_ = !unsettled_.empty() ? now + kTick : sites_.empty() ? kNever : next_sweep_;
}

void Gateway::close(Channels::iterator channel) {
  --sites_.at(site_of(channel->first)).channels;
  unsettled_.erase(channel->first);
  channels_.erase(channel);
  next_tick_ = std::min(next_tick_, next_sweep_);
}

DatagramSink Gateway::wire_to(const Address& address) {
  return [this, &address](ByteView datagram) {
    if (outbox_.size() < kMaxOutbox && datagram.size() <= kMaxDatagram)
      outbox_.emplace_back(address, Bytes{datagram.begin(), datagram.end()});
  };
}

Sctp::Send Gateway::records_of(Channels::value_type& channel) {
  return [this, &channel](ByteView packet) { channel.second.dtls.write(packet, wire_to(channel.first)); };
}

}  // namespace mixcast::rtc
