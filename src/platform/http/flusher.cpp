#include "platform/http/flusher.h"

#include <boost/asio/post.hpp>

#include "platform/http/chunk_queue.h"

namespace mixcast::http {
namespace {

// Then handshakes and requests get a turn.
constexpr Duration kLongestRun = 10ms;
constexpr Duration kSlack = 2ms;
// With a clock frame, which never waits, every 250 ms, that makes eight writes a second.
constexpr Duration kLongestGathering = 110ms;
// Up to the first nothing waits, since they take a small part of the core.
constexpr long kFewStreams = 100;
constexpr long kManyStreams = 250;

}  // namespace

Duration Flusher::gathering() const {
  const long streams = std::clamp(streams_.use_count() - 1, kFewStreams, kManyStreams);
  return kLongestGathering * (streams - kFewStreams) / (kManyStreams - kFewStreams);
}

void Flusher::add(std::weak_ptr<ChunkQueue> queue, Instant due) {
  const std::scoped_lock lock{mutex_};
  (due == kLongAgo ? urgent_ : gathering_).push_back({due, std::move(queue)});
  if (due >= next_run_) return;
  next_run_ = kLongAgo;
  asio::post(context_, [this] { run(); });
}

void Flusher::run() {
  const Instant began = steady_now();
  for (Instant now = began; now - began < kLongestRun; now = steady_now()) {
    const std::optional<Turn> turn = take(now);
    if (!turn) return;
    if (const auto queue = turn->queue.lock()) queue->take_turn(turn->due);
  }
  asio::post(context_, [this] { run(); });
}

// If none is due, it sets the timer for the next.
std::optional<Flusher::Turn> Flusher::take(Instant now) {
  const std::scoped_lock lock{mutex_};
  next_run_ = gathering_.empty() ? kNever : gathering_.front().due;
  std::deque<Turn>& turns = next_run_ <= now + kSlack ? gathering_ : urgent_;
  if (!turns.empty()) {
    next_run_ = kLongAgo;
    Turn turn = std::move(turns.front());
    turns.pop_front();
    return turn;
  }
  if (next_run_ == kNever) return std::nullopt;
  timer_.expires_after(next_run_ - now);
  timer_.async_wait([this](boost::system::error_code replaced) {
    if (!replaced) run();
  });
  return std::nullopt;
}

}  // namespace mixcast::http
