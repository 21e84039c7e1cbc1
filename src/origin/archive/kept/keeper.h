#pragma once

#include <map>
#include <set>

#include "origin/archive/disk.h"
#include "origin/archive/high_water.h"
#include "origin/archive/kept/backlog.h"
#include "origin/archive/kept/files.h"
#include "origin/archive/retention.h"

namespace mixcast {

// Puts input on the disk that has not reached the archive soon after it was read, and removes it from there
// once it has (files.h). While all goes well it writes nothing. Every call may block on the disk.
class Keeper {
 public:
  // Input waits this long to be published, and then for the next sweep and a sync.
  static constexpr Duration kPatience = 400ms;

  struct Config {
    Path data;
    Retention retention;
    bool alone = true;
    HighWater stored;  // At the start.
  };

  // It goes on looking after the files that it finds.
  Keeper(Config config, Disk& disk);

  // The event clock less the host's, as well as that is known.
  void set_clock(Duration offset) { offset_ = offset; }
  void add_cut(const Cut& cut);
  // In place of so many cuts that it never got.
  void skip_cuts(SegmentId count) { next_cut_ += count; }
  // Once it is durable.
  void add_stored(const Segment& segment);
  // Writes what is missing and was born before `due`. What cannot be written waits for the next sweep.
  Result<> sweep(Instant due);

  // Here the cuts are counted from 1. From this one on they are written and stay, whatever the archive has.
  void hold_from(SegmentId count) { first_held_ = before_first_ + count; }
  // The latest unbroken run of cuts that it has written: the first, and one past the last.
  [[nodiscard]] std::pair<SegmentId, SegmentId> written() const {
    return {written_from_ - before_first_, written_to_ - before_first_};
  }
  // The media of those that can be read, by their counts.
  [[nodiscard]] std::map<SegmentId, Bytes> fetch(SegmentId first, SegmentId count) const;

  // The files that the archive has gone past without them. Nothing more is added to those. Once the event is
  // `over`, that is all.
  [[nodiscard]] std::vector<Path> settle(bool over = false);

  // The stored segments that may hold what the found files have. They should be given to add_stored().
  struct Past {
    SegmentId first = 0;
    boost::icl::interval_set<std::int64_t> births;
  };
  [[nodiscard]] const Past& past() const { return past_; }

 private:
  struct Frames {
    std::int64_t first = 0;
    std::int64_t last = 0;
  };
  struct File {
    Path path;
    Frames frames;
    EventTime last_born;
    std::size_t bytes = 0;
    SegmentId next = 0;  // The cut that may be appended, if any.
    SegmentId last_live_cut = 0;
    Held::Edge first;
  };
  struct Stretch {
    Backlog backlog;
    std::deque<File> files;
    Path given_up;  // The first of those that have made room.
  };

  void adopt(const Path& file, std::span<const Segment> cuts, bool continues);
  void remove_needless();
  void look_for_end();
  Result<> write_due(Duration due);
  [[nodiscard]] std::size_t bytes_before(SegmentId cut) const;
  Result<> append(std::span<const Segment> cuts, Frames frames);
  [[nodiscard]] bool make_room(std::size_t bytes);

  Config config_;
  Disk& disk_;
  Salt salt_;
  Duration offset_{};
  StoredFrames stored_;
  // Without partners, only these can hold what earlier processes have kept, and only the others our input.
  StoredFrames stored_earlier_;
  SegmentId last_stored_earlier_ = config_.stored.number;
  std::deque<Stretch> found_;
  std::set<Path> damaged_;  // Nobody can tell whether all of such a file has been published.
  Past past_;
  EventTime ended_before_ = EventTime::min();  // Found input from before this may be an ended event's.
  Stretch live_;                               // Its births are by the host's clock.
  std::deque<std::pair<Segment, Frames>> unwritten_;
  std::size_t unwritten_bytes_ = 0;
  SegmentId next_cut_;
  SegmentId before_first_ = 0;  // The number before that of this process's first cut.
  SegmentId first_held_ = INT64_MAX;
  SegmentId written_from_ = 0;
  SegmentId written_to_ = 0;
};

}  // namespace mixcast
