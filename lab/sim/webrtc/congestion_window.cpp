#include "lab/sim/webrtc/congestion_window.h"

#include <algorithm>
#include <utility>

namespace mixcast::lab::webrtc {
namespace {

constexpr int kLeastWindow = 4 * CongestionWindow::kMtu;
constexpr int kMissesForLoss = 3;
constexpr Duration kLeastTimeout = 400ms;
constexpr Duration kTimeoutMargin = 110ms;

}  // namespace

void Sack::add(std::uint32_t number) {
  if (has(number)) return;
  auto run = std::ranges::find_if(runs, [&](const Run& each) { return each.last + 1 >= number; });
  if (run == runs.end() || run->first > number + 1) run = runs.insert(run, {number, number});
  *run = {std::min(run->first, number), std::max(run->last, number)};
  if (const auto next = run + 1; next != runs.end() && next->first == run->last + 1) {
    run->last = next->last;
    runs.erase(next);
  }
  skip_to(cumulative);
}

void Sack::skip_to(std::uint32_t number) {
  cumulative = std::max(cumulative, number);
  auto run = runs.begin();
  for (; run != runs.end() && run->first <= cumulative + 1; ++run)
    cumulative = std::max(cumulative, run->last);
  runs.erase(runs.begin(), run);
}

std::uint32_t CongestionWindow::abandoned() const {
  std::uint32_t number = 0;
  for (auto sent = sent_.begin(); sent != sent_.end() && sent->lost; ++sent) number = sent->number;
  return number;
}

void CongestionWindow::note_sent(Instant now, std::uint32_t number, int bytes) {
  if (sent_.empty()) times_out_ = now + timeout();
  sent_.push_back({now, number, bytes});
  in_flight_ += bytes;
}

void CongestionWindow::handle_sack(Instant now, const Sack& sack) {
  const bool was_full = in_flight_ + kMtu >= window_;
  int acknowledged = 0;
  bool loss = false;
  for (auto sent = sent_.rbegin(); sent != sent_.rend(); ++sent) {
    if (sent->bytes == 0) continue;
    if (sack.has(sent->number)) {
      if (acknowledged == 0) round_trip_ += (now - sent->at - round_trip_) / (round_trip_ == 0ms ? 1 : 8);
      acknowledged += sent->bytes;
    } else if (acknowledged > 0 && ++sent->misses == kMissesForLoss) {
      loss = sent->lost = true;
    } else {
      continue;
    }
    in_flight_ -= std::exchange(sent->bytes, 0);
  }
  if (sack.cumulative >= recovering_until_) recovering_until_ = 0;
  if (std::erase_if(sent_, [&](const Sent& sent) { return sent.number <= sack.cumulative; }) > 0) {
    timeouts_ = 0;
    times_out_ = sent_.empty() ? kNever : now + timeout();
    grow(acknowledged, was_full);
  }
  if (loss && recovering_until_ == 0) {
    halve();
    recovering_until_ = sent_.back().number;
  }
}

bool CongestionWindow::tick(Instant now) {
  if (now < times_out_) return false;
  halve();
  window_ = kMtu;
  in_flight_ = 0;
  for (Sent& sent : sent_) sent = {.number = sent.number, .lost = true};
  timeouts_ = std::min(timeouts_ + 1, 3);
  times_out_ = now + timeout();
  return true;
}

void CongestionWindow::grow(int acknowledged, bool was_full) {
  if (window_ <= threshold_) {
    if (was_full && recovering_until_ == 0) window_ += std::min(acknowledged, kMtu);
  } else if ((credit_ += acknowledged) >= window_ && was_full) {
    credit_ -= window_;
    window_ += kMtu;
  }
}

void CongestionWindow::halve() {
  window_ = threshold_ = std::max(window_ / 2, kLeastWindow);
  credit_ = 0;
}

Duration CongestionWindow::timeout() const {
  return std::max(round_trip_ + kTimeoutMargin, kLeastTimeout) * (1 << timeouts_);
}

}  // namespace mixcast::lab::webrtc
