#include "origin/ingest/hls/publisher.h"

#include <unistd.h>

#include "origin/ingest/hls/interleaver.h"
#include "origin/ingest/hls/wrapper.h"
#include "platform/os/backlog.h"

namespace mixcast::ingest::hls {
namespace {

constexpr Duration kLongestSleep = 50ms;
constexpr Duration kSleepWhileAhead = 2ms;
constexpr Duration kFewFrames = 250ms;  // A crash may cost 0.4 s.

std::unique_ptr<Muxer> muxer_for(const Site& site, const Lineup& lineup) {
  if (site.wishes.is_carried) return std::make_unique<Wrapper>(host_now(), wall_clock(), lineup);
  return std::make_unique<Interleaver>(lineup);
}

}  // namespace

Publisher::Publisher(Stage& stage, const Site& site, const Lineup& lineup, Ledger ledger, LedgerFile* file)
    : stage_(stage),
      who_(http::public_part(site.url)),
      is_carried_(site.wishes.is_carried),
      file_(file),
      muxer_(muxer_for(site, lineup)),
      books_(std::move(ledger)) {}

Ledger Publisher::run(Follower& follower) {
  while (holds_some() || !follower.is_outdated()) {
    take(follower);
    const bool is_ending = end_is_announced(STDOUT_FILENO);
    const bool is_last_call = is_ending || hurry_is_announced(STDOUT_FILENO);
    const std::string overdue = follower.overdue();
    if (is_ending && !overdue.empty() && !std::exchange(has_named_overdue_, true)) stage_.lose(overdue);
    write_settled(is_last_call);
    if (unlogged_ && stage_.has_logged(unlogged_->place)) {
      is_ahead_ = false;
      store(is_carried_ ? unlogged_->ledger : books_.ledger(), true);
      unlogged_.reset();
    }
    announce(holds_some() || (!overdue.empty() && !is_last_call));
    if (turn_ && !holds_some() && (follower.has_ended() || host_now() > given_up_at_)) turn_.reset();
  }
  return books_.ledger();
}

void Publisher::take(Follower& follower) {
  const Instant until = std::min(turn_ ? muxer_->next_wakeup() : kNever,
                                 host_now() + (is_ahead_ ? kSleepWhileAhead : kLongestSleep));
  if (muxer_->is_full() || has_stopped_) return std::this_thread::sleep_for(until - host_now());
  auto handover = follower.await(until);
  if (!handover) return;
  auto& [track, download, account] = *handover;
  const std::string name = download ? download->name : "";
  if (download) {
    // An origin that stops reads on only while it sees the sign. What comes later is the next start's.
    const bool was_awaited = has_announced_;
    announce(true);
    has_stopped_ = !was_awaited && hurry_is_announced(STDOUT_FILENO) && !end_is_announced(STDOUT_FILENO);
    if (has_stopped_) return;
    given_up_at_ = host_now() + 3 * download->target + kYieldAfterSilence;
    download->is_spare = standby_is_announced(STDOUT_FILENO);
    if (!turn_) turn_ = stage_.claim(who_, [] {});
  }
  if (auto added = books_.pass(host_now(), track, std::move(download), std::move(account), *muxer_); !added)
    stage_.lose(fmt::format("the segment {}: {}", name, added.error()));
}

// A segment is logged at once, and goes out at its own pace, unless the event ends or the origin stops.
void Publisher::write_settled(bool is_last_call) {
  if (const Duration by = muxer_->advance() - advance_; by > Duration{}) {
    advance_ += by;
    last_due_ = last_due_ == kLongAgo ? kLongAgo : last_due_ - by;
    stage_.hurry(by);
  }
  std::vector<Muxer::Paced> settled;
  if (turn_) settled = is_last_call ? muxer_->flush(host_now()) : muxer_->poll(host_now());
  const bool has_changed = books_.update(*muxer_);
  const bool has_frames = !is_carried_ && !settled.empty();
  const bool are_many = has_frames && settled.back().due - settled.front().due > kFewFrames;
  is_ahead_ = is_ahead_ || are_many;
  if (has_frames) store(books_.ledger(), are_many);
  for (const auto& [due, packets] : settled) turn_->write(packets, last_due_ = std::max(last_due_, due));
  if (is_last_call && std::exchange(last_due_, kLongAgo) != kLongAgo) stage_.hurry();
  if (are_many || (has_changed && (is_carried_ || !unlogged_)))
    unlogged_ = {stage_.log_place(are_many), books_.ledger()};
}

void Publisher::store(Ledger ledger, bool is_synced) {
  ledger.is_ahead = is_ahead_;
  if (file_ != nullptr) file_->write(ledger, is_synced);
}

bool Publisher::holds_some() const {
  return is_ahead_ || (turn_ && (!muxer_->is_empty() || host_now() < last_due_));
}

// A transcoder has that sign for itself.
void Publisher::announce(bool holds) {
  has_announced_ = holds;
  if (stage_.plan().renditions.empty()) announce_delay(STDOUT_FILENO, holds);
}

}  // namespace mixcast::ingest::hls
