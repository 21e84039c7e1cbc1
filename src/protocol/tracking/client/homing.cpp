#include "protocol/tracking/client/homing.h"

namespace mixcast::tracking {
namespace {

// One lost request is no reason for a handshake, so only every second repeat goes to a new tracker too.
constexpr Duration kRepeat = 500ms;
// After so many, it is probably all trackers that are gone, and the whole audience is waiting for them.
constexpr int kQuickRepeats = 8;
constexpr Duration kSlowRepeat = 2s;
// So each gets three seconds to open its channel.
constexpr std::size_t kMostAtOnce = 3;
constexpr Duration kMoveLimit = 4s;
// For a shard to answer, after a channel has been opened to it.
constexpr Duration kReferralLimit = 2500ms;
// Without the stream. It doubles, since a whole audience may be waiting for the event to begin.
constexpr Duration kLeastPatience = 5s;
constexpr Duration kMostPatience = 1min;

}  // namespace

// The order is random, so that the browsers of a lost tracker spread over all the others.
Homing::Homing(Instant now, Sessions& sessions, Random random) : random_(random) {
  for (; sessions.size() > 1; sessions.pop_back())
    others_.insert(others_.begin() + random_.below(others_.size() + 1), sessions.back().address());
  starve_after(now, kLeastPatience);
}

// Its present home stays until the shard has answered.
void Homing::move_to(Instant now, Sessions& sessions, const Address& shard, std::span<const Address> rivals) {
  if (std::ranges::count(sessions, shard, &TrackerSession::address) > 0) return;
  others_.push_front(shard);
  shards_.push_back(shard);
  referred_ = now;
  try_another(now, sessions);
  offered_ = {shard};
  for (const Address& rival : rivals) {
    if (std::ranges::count(sessions, rival, &TrackerSession::address) > 0) continue;
    sessions.back().ask_for_candidates();
    sessions.emplace_back(rival, sessions.front().token());
    shards_.push_back(rival);
    offered_.push_back(rival);
  }
}

void Homing::go_back(Instant now, Sessions& sessions) {
  if (others_.empty()) return;
  try_another(now, sessions);
  std::erase_if(sessions,
                [&](const TrackerSession& each) { return std::erase(shards_, each.address()) > 0; });
}

void Homing::note_request(Instant now, const TrackerSession& session) {
  if (repeat_at_ == kNever)
    repeat_at_ = now + session.round_trip() + (repeats_ < kQuickRepeats ? kRepeat : kSlowRepeat);
}

// The first to break a silence becomes the home. Otherwise only the newest does, since we meant to move,
// unless it has had its time.
void Homing::note_reply(Instant now, Sessions& sessions, Address from) {
  repeat_at_ = kNever;
  const bool meant = std::exchange(repeats_, 0) < 2 && now < tried_ + kMoveLimit;
  if (is_moving(now) ? std::ranges::count(offered_, from) == 0
                     : meant && from != sessions.back().address() && shards_.empty())
    return;
  referred_ = kLongAgo;
  std::erase_if(sessions, [&](const TrackerSession& session) {
    if (session.address() != from) set_aside(session.address());
    return session.address() != from;
  });
}

bool Homing::is_moving(Instant now) const { return !shards_.empty() && now < referred_ + kReferralLimit; }

void Homing::note_shard(const Address& shard, const std::optional<Address>& backup) {
  if (std::ranges::count(shards_, shard) == 0) shards_.push_back(shard);
  backup_ = backup;
}

void Homing::note_fed(Instant now) {
  if (patience_ > kLeastPatience || now > starved_at_ - kLeastPatience) starve_after(now, kLeastPatience);
}

// All sessions share a token, by which the trackers know a browser that has moved.
void Homing::try_another(Instant now, Sessions& sessions) {
  if (others_.empty()) return;
  sessions.emplace_back(others_.front(), sessions.front().token());
  others_.pop_front();
  tried_ = now;
  if (sessions.size() <= kMostAtOnce) return;
  set_aside(sessions.front().address());
  sessions.erase(sessions.begin());
}

void Homing::handle_wakeup(Instant now, Sessions& sessions) {
  if (now >= repeat_at_) {
    repeat_at_ = kNever;
    if (++repeats_ % 2 == 0 && !is_moving(now)) {
      put_backup_first(sessions);
      try_another(now, sessions);
    }
    for (TrackerSession& session : sessions) session.report_now();
  }
  if (now >= starved_at_) {
    starve_after(now, std::min(2 * patience_, kMostPatience));
    try_another(now, sessions);
  }
}

void Homing::put_backup_first(const Sessions& sessions) {
  const auto backup = std::exchange(backup_, std::nullopt);
  if (!backup || std::ranges::count(sessions, *backup, &TrackerSession::address) > 0) return;
  others_.push_front(*backup);
  shards_.push_back(*backup);
}

void Homing::set_aside(const Address& tracker) {
  if (std::erase(shards_, tracker) == 0) others_.push_back(tracker);
}

void Homing::starve_after(Instant now, Duration patience) {
  patience_ = patience;
  starved_at_ = now + random_.between(patience, 2 * patience);
}

}  // namespace mixcast::tracking
