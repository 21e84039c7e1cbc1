#include "edge/http/stream_backlogs.h"

#include <algorithm>
#include <array>

#include "base/segment.h"

namespace mixcast::stream {
namespace {

// So much is handed on ahead of the line. It lasts until the next segment comes, and TCP spreads it out.
constexpr Duration kAhead = 100ms;
constexpr Duration kLiveAhead = kAhead * 5 / 4;
// However little the line has left, backlogs get this much beside the live streams.
constexpr double kLeastPace = 1.2;
constexpr Rate kLeastRate = Rate::kbps(1000);

}  // namespace

void Backlogs::set_paces(Instant now, const Paces& paces) {
  unsent_ = unsent(now);
  counted_ = now;
  paces_ = paces;
}

Duration Backlogs::longest_wait(Need need) {
  constexpr std::array<Duration, 3> kByNeed{1500ms, 1200ms, 700ms};
  return kByNeed[static_cast<std::size_t>(need)];
}

std::vector<Backlogs::Waiting>::const_iterator Backlogs::place_for(Instant now, Need need) const {
  const auto stays_ahead = [&](const Waiting& each) { return each.need <= need || now >= each.yields_until; };
  return std::find_if(waiting_.rbegin(), waiting_.rend(), stays_ahead).base();
}

void Backlogs::add(Instant now, Id id, Need need, std::int64_t bytes) {
  waiting_.insert(place_for(now, need), {id, need, bytes, now + longest_wait(need)});
}

void Backlogs::remove(Id id) {
  std::erase_if(waiting_, [&](const Waiting& each) { return each.id == id; });
}

void Backlogs::note_sent(Instant now, Id id, std::int64_t bytes) {
  unsent_ = unsent(now) + bytes;
  counted_ = now;
  if (waiting_.empty() || waiting_.front().id != id) return;
  waiting_.front().bytes = std::max<std::int64_t>(waiting_.front().bytes - bytes, 0);
  waiting_.front().yields_until = now;
}

std::optional<Backlogs::Id> Backlogs::next(Instant now) const {
  if (waiting_.empty() || (paces_ && unsent(now) > pace().bytes_in(kAhead))) return std::nullopt;
  return waiting_.front().id;
}

bool Backlogs::has_time_for_live(Instant now) const {
  return !paces_ || unsent(now) <= pace().bytes_in(kLiveAhead);
}

Duration Backlogs::wait(Instant now, Need need) const {
  if (!paces_) return 0ms;
  std::int64_t bytes = 0;
  for (auto each = waiting_.begin(), place = place_for(now, need); each != place; ++each)
    bytes += each->bytes;
  const Rate left{pace_of(need).bits_per_second - paces_->live.bits_per_second};
  return pace_of(need).time_for(unsent(now)) + left.time_for(bytes);
}

Rate Backlogs::pace_of(Need need) const {
  const Paces& paces = paces_.value();
  return std::max(
      {need == Need::kBesideMesh ? paces.beside_mesh : paces.most, paces.live * kLeastPace, kLeastRate});
}

std::int64_t Backlogs::unsent(Instant now) const {
  if (!paces_) return 0;
  const std::int64_t left = unsent_ - pace().bytes_in(std::min<Duration>(now - counted_, kMaxDelay));
  return std::clamp<std::int64_t>(left, 0, pace().bytes_in(kMaxDelay));
}

}  // namespace mixcast::stream
