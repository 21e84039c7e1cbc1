#include "lab/sim/slow_loop.h"

#include <algorithm>
#include <utility>

#include "lab/sim/webrtc/packets.h"

namespace mixcast::lab {
namespace {

// As in platform/net.
constexpr int kReadsPerTurn = 32;
constexpr std::size_t kSendsPerTurn = 512;
constexpr std::size_t kSocketDatagrams = 3500;

}  // namespace

void SlowLoop::handle_datagram(Instant /*now*/, const Datagram& datagram) {
  if (unread_.size() == kSocketDatagrams) return;
  unread_.push_back({datagram.from, {datagram.bytes.begin(), datagram.bytes.end()}, datagram.arrived});
}

std::optional<Transmit> SlowLoop::poll_transmit(Instant now, ByteSpan buffer) {
  if (now < free_at_) return std::nullopt;
  if (unsent_.empty()) take_turn(now, buffer);
  if (unsent_.empty()) return std::nullopt;
  const auto [transmit, bytes] = std::move(unsent_.front());
  unsent_.pop_front();
  std::ranges::copy(bytes, buffer.begin());
  free_at_ = now + per_send_ + std::exchange(owed_, {});
  worked_ += free_at_ - now;
  return transmit;
}

Instant SlowLoop::next_wakeup() const {
  return unsent_.empty() && unread_.empty() ? std::max(free_at_, node_.next_wakeup()) : free_at_;
}

void SlowLoop::take_turn(Instant now, ByteSpan buffer) {
  for (int read = 0; read < kReadsPerTurn && !unread_.empty(); ++read, unread_.pop_front()) {
    Unread& next = unread_.front();
    if (webrtc::opens_channel(next.bytes)) owed_ += per_handshake_;
    node_.handle_datagram(now, {next.from, next.bytes, next.arrived});
  }
  if (now >= node_.next_wakeup()) node_.handle_wakeup(now);
  while (unsent_.size() < kSendsPerTurn) {
    const auto transmit = node_.poll_transmit(now, buffer);
    if (!transmit) break;
    const ByteView bytes = buffer.first(transmit->size);
    unsent_.emplace_back(*transmit, Bytes{bytes.begin(), bytes.end()});
  }
}

}  // namespace mixcast::lab
