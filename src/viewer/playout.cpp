#include "viewer/playout.h"

#include <fcntl.h>
#include <sys/ioctl.h>

namespace mixcast {
namespace {

constexpr Duration kPatience = 1s;  // Also what bounds the queue.
constexpr Duration kRetry = 4ms;    // The kernel can signal some room, but not enough room.
constexpr int kPipeBytes = 256 << 10;
// Later than the viewer itself would speak, since that knows the reason.
constexpr Duration kLongestSilence = 3800ms;
constexpr Duration kExcusedAfterFailure = 3s;  // By promise 3.

}  // namespace

Playout::Playout(std::optional<Outlet> outlet, EventLog& events, Instant silent_since)
    : outlet_(std::move(outlet)), events_(events), spoke_(silent_since) {
  if (!outlet_) return;
  fcntl(outlet_->fd(), F_SETPIPE_SZ, kPipeBytes);
  pipe_bytes_ = std::max(0, fcntl(outlet_->fd(), F_GETPIPE_SZ));
}

void Playout::add(Instant now, Played played) {
  // If the first keyframe was dropped here, the viewer takes itself for playing, and says nothing.
  if (!started_ && now >= retry_at_) add(now, RetryLater{kPatience, "waiting for a keyframe"});
  if (now >= retry_at_ || retry_at_ == kNever) retry_at_ = now + kPatience / 2;
  played.latest = std::min(played.latest, now + kPatience);
  if (awaits_keyframe(played.segment)) played.latest = kLongAgo;
  queue_.emplace_back(std::move(played));
}

// Numbers jump at a failover, so no `skipped` would tell of a gap there. The pictures after such a gap cannot
// be decoded, and are skipped up to a keyframe, for as long as promise 3 allows.
bool Playout::awaits_keyframe(const Segment& segment) {
  const auto last = std::exchange(last_, Witness{segment.id, segment.born});
  if (last && is_new_term(last->number, segment.id)) failover_ends_ = last->born + kExcusedAfterFailure;
  is_broken_ = (skips_.follows_skip(segment) || is_broken_) && !segment.keyframe;
  return is_broken_ && segment.born < failover_ends_;
}

void Playout::add(const Skipped& skipped) { queue_.emplace_back(skipped); }

void Playout::add(Instant now, const RetryLater& retry) {
  events_.add(retry);
  spoke_ = now;
}

void Playout::break_silence(Instant now) {
  if (now - spoke_ < kLongestSilence) return;
  add(now, RetryLater{kPatience, idle() ? "waiting for video" : "waiting for the player to read"});
}

Result<> Playout::advance() {
  Result<> result = flush();
  for (; result && !queue_.empty(); queue_.pop_front()) {
    auto* played = std::get_if<Played>(&queue_.front());
    if (played == nullptr) {
      skip(std::get<Skipped>(queue_.front()));
      continue;
    }
    if (played->switched) switched_ = {switched_.value_or(*played->switched).from, played->switched->reason};
    const Segment& segment = played->segment;
    const bool room = has_room(segment.size);
    // The clock is read last, since the process may have been paused at any point.
    if (((!started_ || switched_) && !segment.keyframe) || host_now() > played->latest) {
      skip({segment.id, segment.id});
      ++dropped_;
    } else if (room) {
      played->switched = std::exchange(switched_, std::nullopt);
      result = play(*played);
    } else {
      break;
    }
  }
  return result;
}

void Playout::drain() {
  if (outlet_) outlet_->drain(1s);
}

std::uint64_t Playout::waiting() const {
  return std::ranges::count_if(queue_,
                               [](const auto& entry) { return std::holds_alternative<Played>(entry); });
}

Instant Playout::next_wakeup(Instant now) const { return queue_.empty() ? kNever : now + kRetry; }

bool Playout::has_room(std::size_t size) const {
  if (!outlet_) return true;
  if (outlet_->waiting() > 0) return false;
  int unread = 0;
  if (pipe_bytes_ == 0 || ioctl(outlet_->fd(), FIONREAD, &unread) != 0 || unread == 0) return true;
  // A pipe is a ring of pages, of which any two in a row are at least half full.
  return 2 * static_cast<std::size_t>(unread) + size + 4 * getpagesize() <= pipe_bytes_;
}

Result<> Playout::play(const Played& played) {
  started_ = true;
  spoke_ = host_now();
  events_.add(played);
  events_.flush();  // The line announces the bytes.
  if (outlet_) outlet_->queue(played.segment.media);
  return flush();
}

void Playout::skip(const Skipped& skipped) {
  events_.add(skipped);
  if (started_) spoke_ = host_now();
}

Result<> Playout::flush() {
  if (!outlet_) return {};
  return outlet_->flush().or_else([&](const std::string&) { outlet_.reset(); });
}

}  // namespace mixcast
