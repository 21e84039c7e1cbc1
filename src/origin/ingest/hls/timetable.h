#pragma once

#include <deque>
#include <map>
#include <optional>

#include "origin/ingest/hls/download.h"

namespace mixcast::ingest::hls {

// When the frames of each track's segments are due. A packager delivers seconds at a time, and the origin
// must get them as from an encoder: at their own pace, and with all tracks in step.
//
// An *anchor* ties one timestamp to our clock. A segment keeps to the nearest anchor that makes it follow its
// track's last one. If none does, its timestamps have jumped or the packager has lost time, and it sets a new
// anchor, which the other tracks take up in turn. A packager that stalls and catches up needs none: its
// backlog is overdue, as an encoder's would be, and so is a segment that spans an outage.
//
// A packager may also win time back. Once all its segments have come early for a while, the timetable's own
// clock is put forward by as much. Every time that it returns is on that clock.
class Timetable {
 public:
  // For a packager's and the network's jitter.
  static constexpr Duration kReserve = 1s;

  struct Anchor {
    std::int64_t dts = 0;
    Instant at;
    bool postpones = false;  // The timestamps go on from the anchor before, but the packager has lost time.
    int part = 0;            // Counts the jumps of the timestamps.

    [[nodiscard]] Instant due(std::int64_t other) const;
  };

  // `first_dts` is that of the segment's main stream.
  [[nodiscard]] Anchor place(Instant now, const Download& download, std::int64_t first_dts);
  // When that track's segments run out, if it has had any.
  [[nodiscard]] std::optional<Instant> end_of(std::size_t track) const;
  // How far its clock is ahead of ours.
  [[nodiscard]] Duration advance() const { return advance_; }

 private:
  // How long the next segment may be. One long one says nothing of that, though it raises the target.
  Duration longest_expected(const Download& download);
  void note_earliness(Instant now, Duration early, Duration longest);
  [[nodiscard]] std::deque<Anchor>::iterator find_anchor(std::int64_t dts, Instant earliest, Instant latest);

  std::deque<Anchor> anchors_;                           // The oldest first.
  std::map<std::size_t, Instant> ends_;                  // Of each track's last segment.
  std::map<std::size_t, std::deque<Duration>> lengths_;  // Of each track's latest segments.
  Duration least_target_ = Duration::max();
  int parts_ = 0;
  Duration advance_{};
  Instant early_since_ = kNever;
  Duration least_early_{};  // Since then.
};

}  // namespace mixcast::ingest::hls
