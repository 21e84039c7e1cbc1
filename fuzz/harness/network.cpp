#include "fuzz/harness/network.h"

namespace mixcast::fuzz {
namespace {

constexpr Duration kOneWay = 5ms;
constexpr int kMostStepsAtOneInstant = 10'000;

}  // namespace

void Network::run_for(Duration span) {
  const Instant end = now_ + span;
  for (int steps = 0;; ++steps) {
    MIXCAST_CHECK(steps < kMostStepsAtOneInstant);
    for (; !in_flight_.empty() && in_flight_.front().first <= now_; in_flight_.pop_front()) {
      deliver(in_flight_.front().second);
    }
    for (int index = 0; index < std::ssize(nodes_); ++index) {
      if (nodes_[index]->next_wakeup() <= now_) nodes_[index]->handle_wakeup(now_);
      drain(index);
    }
    const Instant next = next_event();
    if (next > end) break;
    if (next > now_) steps = 0;
    now_ = std::max(now_, next);
  }
  now_ = end;
}

void Network::deliver(Packet& packet) {
  for (int index = 0; index < std::ssize(nodes_); ++index) {
    if (packet.to.ip != address(index).ip || nodes_[index]->finished()) continue;
    nodes_[index]->handle_datagram(now_, {.from = packet.from, .bytes = packet.bytes, .arrived = now_});
  }
}

void Network::drain(int index) {
  std::array<std::uint8_t, kMaxDatagram> buffer;
  for (int count = 0; const auto transmit = nodes_[index]->poll_transmit(now_, buffer); ++count) {
    MIXCAST_CHECK(transmit->size <= kMaxDatagram && count < kMostStepsAtOneInstant);
    Packet sent{address(index), transmit->to, Bytes(buffer.begin(), buffer.begin() + transmit->size)};
    if (wiretap) wiretap(sent);
    for (Packet& packet : meddler_.meddle(std::move(sent)))
      in_flight_.emplace_back(now_ + kOneWay, std::move(packet));
  }
}

Instant Network::next_event() const {
  Instant next = in_flight_.empty() ? kNever : in_flight_.front().first;
  for (const Node* node : nodes_) {
    if (!node->finished()) next = std::min(next, node->next_wakeup());
  }
  return next;
}

}  // namespace mixcast::fuzz
