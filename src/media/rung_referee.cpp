#include "media/rung_referee.h"

#include <climits>
#include <span>

#include "media/ts_packet.h"

namespace mixcast {
namespace {

constexpr int kKeyframesWithoutSwitchPoint = 3;
constexpr std::int64_t kRounding = kTsTicksPerSecond / 500;  // RTMP counts in milliseconds.
constexpr int kMostMatchesOwed = 243;

}  // namespace

void RungReferee::note_picture(Rung rung, std::int64_t pts, bool keyframe) {
  records_[rung].has_pictures = true;
  if (!keyframe) return;
  records_[rung].keyframe_pts = pts;
  ++records_[rung].since_switch_point.keyframes;
  if (rung == kTopRung) close_interval();
  const auto top = records_[kTopRung].keyframe_pts;
  for (Record& lower : std::span{records_}.subspan(kTopRung + 1)) {
    if (lower.has_matched || !top || !lower.keyframe_pts ||
        std::abs(ticks_between(*top, *lower.keyframe_pts)) > kRounding)
      continue;
    lower.has_matched = true;
    ++lower.since_switch_point.matches;
  }
}

void RungReferee::note_switch_point() {
  for (Record& record : records_) record.since_switch_point = {};
}

void RungReferee::close_interval() {
  if (records_[kTopRung].since_switch_point.keyframes >= kKeyframesWithoutSwitchPoint) refuse_the_worst();
  for (Record& record : records_) {
    record.matches_in_a_row = record.has_matched && record.refused ? record.matches_in_a_row + 1 : 0;
    record.refused = record.refused && record.matches_in_a_row < record.matches_owed;
    record.has_pictures = record.has_matched = false;
  }
}

// One that has had no keyframe may yet match: the top rung's may have been scene cuts.
void RungReferee::refuse_the_worst() {
  const auto counts = [](const Record& record) { return record.has_pictures && !record.refused; };
  const auto lower = std::span{records_}.subspan(kTopRung + 1);
  int fewest = INT_MAX;
  for (const Record& record : lower) {
    if (counts(record)) fewest = std::min(fewest, record.since_switch_point.matches);
  }
  bool has_refused = false;
  for (Record& record : lower) {
    if (!counts(record) || record.since_switch_point.matches > fewest ||
        record.since_switch_point.keyframes == 0)
      continue;
    record.refused = has_refused = true;
    record.matches_owed = std::min(3 * record.matches_owed, kMostMatchesOwed);
  }
  if (has_refused) note_switch_point();  // The others get a new trial.
}

}  // namespace mixcast
