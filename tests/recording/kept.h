#pragma once

#include <gmock/gmock.h>

#include "origin/archive/archive.h"
#include "origin/archive/kept/keeper.h"
#include "origin/archive/lone_past.h"
#include "origin/archive/notes.h"
#include "origin/export/recording.h"
#include "tests/recording/spare_pair.h"
#include "tests/support/footage.h"

namespace mixcast::testing {

// An archive, and a keeper that is given parts of one show.
class Kept : public ::testing::Test {
 protected:
  struct FullDisk : Disk {
    std::optional<std::uint64_t> free_bytes(const Path&) override { return free; }
    std::optional<std::uint64_t> free;
  };

  Kept() { std::ignore = Archive::open(folder, disk); }

  void start(bool alone, Retention retention = {}) {
    keeper.emplace(Keeper::Config{folder, retention, alone, {.number = last}}, disk);
  }
  void read(const Footage& input, int from, int to, Duration lag = {}) {
    for (const Cut& cut : input.cuts(input.starts[from], input.starts[to], lag)) keeper->add_cut(cut);
  }
  // As one run, which follows the one before.
  void store(const std::vector<Cut>& cuts, Joint joint = Joint::kUnsaid) {
    std::vector<Segment> segments = numbered(cuts, ++term, last);
    segments.front().joint = joint;
    for (std::size_t i = 0; i < cuts.size(); ++i) segments[i].source = cuts[i].source;
    // A lone origin has no term, and takes its numbers from the clock.
    for (std::size_t i = 0; joint == Joint::kRestarts && i < segments.size(); ++i) {
      segments[i].id = number_at(segments.front().born, 0) + static_cast<SegmentId>(i);
      segments[i].previous = i == 0 ? last : segments[i - 1].id;
    }
    ASSERT_TRUE(Archive::open(folder, disk)->commit(segments));
    for (const Segment& segment : segments) keeper->add_stored(segment);
    last = segments.back().id;
  }
  void store(int from, int to) { store(show.cuts(show.starts[from], show.starts[to])); }
  // One that `breaks_off` brings only the marks.
  void copy_kept(const Path& from, const Path& to, bool breaks_off = false) {
    SparePair pair{from, to, disk, false};
    pair.stores_copies = !breaks_off;
    pair.run_for(3s);
  }

  void end_at(int frame) {
    ASSERT_TRUE(
        write_note(folder, NoteKind::kTime, (kShowBegins + frame * kFrameTime).time_since_epoch() / 1ms));
    ASSERT_TRUE(write_note(folder, NoteKind::kEnd, last));
  }
  void sweep(Instant due = kNever) { ASSERT_TRUE(keeper->sweep(due)); }

  [[nodiscard]] std::vector<Path> files() const { return list_kept(folder).value(); }
  [[nodiscard]] bool exports(const Bytes& expected, const Excerpt& excerpt = {}) const {
    Bytes all;
    const auto add = [&](const Segment& clip) {
      return all.insert(all.end(), clip.media.begin(), clip.media.end()), Result<>{};
    };
    return Recording::open(folder, excerpt).value().play(add) && all == expected;
  }
  [[nodiscard]] std::set<std::string> holes(const Excerpt& excerpt) const {
    Recording recording = Recording::open(folder, excerpt).value();
    EXPECT_TRUE(recording.play([](const Segment&) { return Result<>{}; }));
    return recording.holes();
  }
  static void flip_bit(const Path& file, std::size_t offset) {
    Bytes bytes = contents(file);
    bytes.at(offset) ^= 1;
    put(file, bytes);
  }

  Footage show = film({}, 600);
  Scratch scratch;
  Path folder = scratch / "archive";
  FullDisk disk;
  std::optional<Keeper> keeper;
  Term term = 0;
  SegmentId last = 0;
};

}  // namespace mixcast::testing
