#pragma once

#include <deque>
#include <map>

#include "origin/archive/high_water.h"
#include "origin/archive/kept/files.h"
#include "origin/archive/notes.h"
#include "origin/archive/retention.h"

namespace mixcast {

// Writes to the disk (files.h) all of one process's input that its own segments do not hold soon after it was
// read. It goes by offsets in the take, and never by content. So a standby keeps all of its input, and an
// origin that publishes in time keeps none. Every call may block on the disk.
class Keeper {
 public:
  // Input waits this long to be published. The next sweep and its sync have the rest of the promised 0.4 s.
  static constexpr Duration kPatience = 250ms;

  struct Config {
    Path data;
    Retention retention;
    bool alone = true;
    HighWater stored;  // At the start.
  };

  Keeper(Config config, Disk& disk);

  // The event clock less the host's, as well as that is known.
  void set_clock(Duration offset) { offset_ = offset; }
  void add_cut(const Cut& cut);
  // Before any other. It is never published, and hold_from() and its like do not count it.
  void add_early_sound(const Cut& cut) {
    add_cut(cut);
    ++before_first_;
  }
  // In place of so many cuts that it never got.
  void skip_cuts(SegmentId count) { next_cut_ += count; }
  // One of this process's own, once it is durable. It needs no media.
  void add_stored(const Segment& segment);
  // Writes what is not stored and was born before `due`. What cannot be written waits for the next sweep.
  Result<> sweep(Instant due);
  // The earliest birth of a cut that it needs and has yet to write, or kNever.
  [[nodiscard]] Instant first_unwritten() const;
  // The same of those that it has given up since the last call.
  [[nodiscard]] Instant take_given_up() { return std::exchange(given_up_from_, kNever); }
  // With partners: says that this process has written all of its input.
  void seal();
  // With partners: what it has written since the last call.
  [[nodiscard]] std::vector<KeptCommit> take_commits() { return std::exchange(commits_, {}); }

  // Here the cuts are counted from 1. From this one on they are written and stay, whatever the archive has.
  void hold_from(SegmentId count) { first_held_ = before_first_ + count; }
  // The latest unbroken run of cuts that it has written: the first, and one past the last.
  [[nodiscard]] std::pair<SegmentId, SegmentId> written() const {
    return {written_from_ - before_first_, written_to_ - before_first_};
  }
  // The media of those that can be read, by their counts.
  [[nodiscard]] std::map<SegmentId, Bytes> fetch(SegmentId first, SegmentId count) const;

 private:
  struct File {
    Path path;
    std::size_t bytes = 0;
    bool is_open = false;
    Held held;
    TakeOffset source;  // Of its first cut.
    std::size_t media_bytes = 0;
  };

  [[nodiscard]] bool is_stored(TakeOffset source, std::size_t bytes) const;
  [[nodiscard]] bool is_needed(const Segment& cut) const;
  void succeed_last_writer();
  void remove_published();
  // The open file that this cut continues, or null.
  [[nodiscard]] File* file_for(SegmentId cut);
  [[nodiscard]] std::vector<Segment> next_commit(EventTime due);
  Result<> append(std::span<const Segment> cuts);
  void keep_to_allowance(std::uint64_t keep_bytes);
  [[nodiscard]] bool make_room(std::size_t bytes);
  void give_up(const Path& file);
  void forget_removed();

  Config config_;
  Disk& disk_;
  Salt salt_;
  std::size_t file_bytes_;
  Duration offset_{};
  std::map<TakeId, Numbers> stored_;  // Offsets.
  std::deque<File> files_;
  std::vector<KeptCommit> commits_;
  Path given_up_;                  // The first of ours that has made room.
  std::deque<Segment> unwritten_;  // Their births are by the host's clock.
  std::size_t unwritten_bytes_ = 0;
  Instant given_up_from_ = kNever;
  SegmentId before_first_ = 0;  // The number before that of this process's first cut.
  SegmentId next_cut_ = 1;
  SegmentId first_held_ = INT64_MAX;
  SegmentId written_from_ = 0;
  SegmentId written_to_ = 0;
};

}  // namespace mixcast
