#include "lab/sim/channels.h"

namespace mixcast::lab {
namespace {

// ICE, DTLS with its cookie, and SCTP. Browsers also find their addresses, and signal through a third host.
constexpr int kTripsToNativeHost = 5;
constexpr int kTripsToBrowser = 9;
constexpr Duration kIdleLimit = 6s;
constexpr double kLeastWindow = 4;
constexpr std::size_t kMostHeldBack = 64 * 1024;

std::size_t size_of(const Transmit& transmit) { return transmit.size + transmit.omitted; }

}  // namespace

void Channels::send(Duration now, Duration round_trip, const Transmit& transmit, ByteView bytes) {
  const Address& to = transmit.to;
  if (!channels_.contains(to)) {
    std::erase_if(channels_, [&](const auto& each) { return now > each.second.last_sent + kIdleLimit; });
    channels_[to].opens = now + (to.browser ? kTripsToBrowser : kTripsToNativeHost) * round_trip;
  }
  Channel& channel = channels_[to];
  if (now < channel.opens) {
    std::erase_if(due_, [&](const auto& each) { return each.second.transmit.to == to; });
    channel.held_back = 0;
  }
  if (channel.held_back >= kMostHeldBack) return;
  const Duration ready = std::max({now, channel.opens, channel.last_sent});
  channel.last_sent = to.browser ? pass_window(channel, ready, round_trip, size_of(transmit)) : ready;
  channel.held_back += size_of(transmit);
  due_.emplace(channel.last_sent, Waiting{transmit, {bytes.begin(), bytes.end()}});
}

void Channels::note_received(Duration now, const Address& from) {
  channels_.try_emplace(from, Channel{.opens = now, .last_sent = now});
}

std::optional<Channels::Waiting> Channels::take_due(Duration now) {
  if (next_due() > now) return std::nullopt;
  Waiting waiting = std::move(due_.extract(due_.begin()).mapped());
  if (const auto found = channels_.find(waiting.transmit.to); found != channels_.end())
    found->second.held_back -= std::min(found->second.held_back, size_of(waiting.transmit));
  return waiting;
}

std::size_t Channels::held_back(const Address& to) const {
  const auto found = channels_.find(to);
  return found == channels_.end() ? 0 : found->second.held_back;
}

Duration Channels::pass_window(Channel& channel, Duration now, Duration round_trip, std::size_t bytes) {
  while (!channel.sent.empty() &&
         (channel.sent.front().answered <= now || channel.in_flight >= channel.window)) {
    now = std::max(now, channel.sent.front().answered);
    acknowledge(channel, round_trip);
  }
  const double packets = static_cast<double>(bytes + 16) / kPacketPayload;
  channel.in_flight += packets;
  channel.sent.push_back({now + round_trip, packets, random_.chance(loss_ * packets_for(bytes))});
  return now;
}

void Channels::acknowledge(Channel& channel, Duration round_trip) {
  const Unacknowledged oldest = channel.sent.front();
  channel.sent.pop_front();
  if (oldest.lost && oldest.answered > channel.recovered) {
    channel.window = channel.threshold = std::max(channel.window / 2, kLeastWindow);
    channel.recovered = oldest.answered + round_trip;
  } else if (channel.in_flight >= channel.window) {
    // One acknowledgement for two packets.
    channel.window += oldest.packets / (channel.window < channel.threshold ? 2 : channel.window);
  }
  channel.in_flight -= oldest.packets;
}

}  // namespace mixcast::lab
