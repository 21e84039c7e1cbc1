#include "tests/transport/bottleneck.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mixcast {
namespace {

constexpr int kDatagram = 1200;
constexpr int kSegment = 1500;
constexpr Duration kStep = 250us;
constexpr Duration kFrame = 33ms;
constexpr int kKeyframeEvery = 60;
constexpr double kKeyframeWeight = 10;
constexpr int kLanes = 6;
constexpr Duration kYieldMemory = 10s;

}  // namespace

Bottleneck::Bottleneck(const Setup& setup) : setup_(setup), guards_(setup.links), links_(setup.links) {}

Bottleneck::Shares Bottleneck::run_for(Duration span) {
  made_ = passed_ = tcp_bytes_ = 0;
  for (const Instant end = now_ + span; now_ < end; now_ += kStep) {
    if (now_.time_since_epoch() % kFrame == 0ms) make_frame();
    const std::size_t first = random_.below(links_.size());
    for (std::size_t i = 0; i < links_.size(); ++i) send((first + i) % links_.size());
    for (std::size_t i = 0; i < links_.size(); ++i) receive(i);
    run_tcp();
  }
  return {tcp_bytes_ / static_cast<double>(setup_.line.bytes_in(span)), passed_ / made_};
}

void Bottleneck::make_frame() {
  const double weight = frames_++ % kKeyframeEvery == 0 ? kKeyframeWeight : random_.between(0.5, 1.5);
  const double mean = static_cast<double>(setup_.stream.bytes_in(kFrame)) / kDatagram / setup_.links;
  const double datagrams = mean * weight * kKeyframeEvery / (kKeyframeEvery - 1 + kKeyframeWeight);
  for (std::size_t index = 0; index < links_.size(); ++index) {
    if (setup_.guarded) move_lanes(index);
    Link& link = links_[index];
    made_ += datagrams;
    link.owed += datagrams * (1 - 1.0 * link.moved * setup_.links / kLanes);
    for (; link.owed >= 1; --link.owed) link.waiting.push_back(now_);
  }
}

void Bottleneck::move_lanes(std::size_t index) {
  Link& link = links_[index];
  const double share = guards_.of(index).limit().value_or(setup_.stream).to_kbps() / setup_.stream.to_kbps();
  const int excess = std::max(kLanes / setup_.links - static_cast<int>(share * kLanes), 0);
  if (excess > link.moved) link.yielded = now_;
  if (excess > link.moved || now_ - link.yielded > kYieldMemory) link.moved = excess;
}

// One link has a fast uplink before the bottleneck. Several have measured theirs, which is the bottleneck.
void Bottleneck::send(std::size_t index) {
  Link& link = links_[index];
  while (!link.waiting.empty() && now_ - link.waiting.front() > 1s) link.waiting.pop_front();
  if (link.waiting.empty() || pacer_ > now_) return;
  const Rate uplink = links_.size() > 1 ? setup_.line : setup_.line * 4;
  const Rate pace = setup_.guarded ? std::min(uplink, guards_.uplink_limit().value_or(uplink)) : uplink;
  pacer_ = std::max(pacer_, now_ - kStep) + pace.time_for(kDatagram);
  link.waiting.pop_front();
  guards_.note_sent(index, kDatagram);
  ++passed_;
  const int number = link.sent++;
  const auto left = pass(kDatagram);
  if (!left) return;
  const double extra = -std::log(1 - random_.unit()) - std::log(1 - random_.unit());
  link.last_arrival = std::max(link.last_arrival, *left + from_ms(to_ms(setup_.jitter) * extra));
  link.flights.push_back({link.last_arrival + setup_.round_trip / 2, link.last_arrival - now_, number});
}

void Bottleneck::receive(std::size_t index) {
  Link& link = links_[index];
  for (; !link.flights.empty() && link.flights.front().at <= now_; link.flights.pop_front()) {
    const Arrival& arrival = link.flights.front();
    link.detector.note_arrival(arrival.at, arrival.queued, true, arrival.number > link.next);
    link.missing += arrival.number - std::exchange(link.next, arrival.number + 1);
  }
  if ((now_.time_since_epoch() + index * 17ms) % 250ms == 0ms) {
    const Duration change = std::max<Duration>(idle_at_ - now_, 0ms) + 2 * setup_.jitter - link.queue;
    link.queue += change < 0ms ? change / 2 : std::min<Duration>(change / 8, 30ms);
    const Guard::Report report{0, link.detector.overflowed(), link.detector.has_room(),
                               setup_.round_trip + link.queue, link.queue};
    link.reports.push_back({now_ + setup_.round_trip / 2, {static_cast<std::uint8_t>(link.missing), report}});
  }
  if (link.reports.empty() || link.reports.front().first > now_) return;
  const auto [missing, report] = link.reports.front().second;
  link.reports.pop_front();
  guards_.note_report(now_, index, missing, report, true);
}

void Bottleneck::run_tcp() {
  for (; !in_flight_.empty() && in_flight_.begin()->first <= now_; in_flight_.erase(in_flight_.begin())) {
    if (in_flight_.begin()->second) {
      window_.note_delivery(now_);
    } else {
      window_.note_loss(now_, setup_.round_trip + setup_.buffer);
    }
  }
  if (!uploads_ || !window_.has_room(in_flight_.size())) return;
  const auto left = pass(kSegment);
  tcp_bytes_ += left ? kSegment : 0;
  in_flight_.emplace(std::max(idle_at_, now_) + setup_.round_trip + random_.between(0ms, 2ms),
                     left.has_value());
}

std::optional<Instant> Bottleneck::pass(int bytes) {
  if (idle_at_ - now_ > setup_.buffer) return std::nullopt;
  idle_at_ = std::max(idle_at_, now_) + setup_.line.time_for(bytes);
  return random_.chance(setup_.loss) ? std::nullopt : std::optional{idle_at_};
}

}  // namespace mixcast
