#include "lab/sim/crew.h"

#include <chrono>

namespace mixcast::lab {
namespace {

// Most waits are shorter than a sleep and a wake-up. Yielding gives the core away if anyone wants it.
template <typename T>
T await_change(const std::atomic<T>& value, T old) {
  constexpr std::chrono::microseconds kPatience{300};
  const auto give_up = std::chrono::steady_clock::now() + kPatience;
  while (value == old && std::chrono::steady_clock::now() < give_up) std::this_thread::yield();
  value.wait(old);
  return value;
}

}  // namespace

Crew::Crew(int threads, int tasks_each, Work work)
    : threads_(threads), tasks_each_(tasks_each), work_(std::move(work)), cursors_(threads) {
  for (int thread = 1; thread < threads; ++thread) helpers_.emplace_back([this, thread] { serve(thread); });
}

Crew::~Crew() {
  closing_ = true;
  ++round_;
  round_.notify_all();
}

void Crew::run_round() {
  unfinished_ = threads_ * tasks_each_;
  const std::uint32_t round = ++round_;
  round_.notify_all();
  work_through(0, round);
  for (int left = unfinished_; left > 0;) left = await_change(unfinished_, left);
}

void Crew::serve(int thread) {
  for (std::uint32_t round = await_change(round_, 0U); !closing_; round = await_change(round_, round)) {
    work_through(thread, round);
  }
}

// A thread that comes late finds every cursor at or past its round's limit, and does nothing.
void Crew::work_through(int thread, std::uint32_t round) {
  const std::int64_t limit = std::int64_t{round} * tasks_each_;
  int done = 0;
  for (int i = 0; i < threads_; ++i) {
    const int share = (thread + i) % threads_;
    std::atomic<std::int64_t>& claimed = cursors_[share].claimed;
    for (std::int64_t next = claimed; next < limit;) {
      if (!claimed.compare_exchange_weak(next, next + 1)) continue;
      work_(thread, static_cast<int>(next++ % tasks_each_) * threads_ + share);
      ++done;
    }
  }
  if (done > 0 && unfinished_.fetch_sub(done) == done) unfinished_.notify_one();
}

}  // namespace mixcast::lab
