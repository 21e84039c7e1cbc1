#pragma once

#include <gmock/gmock.h>

#include "origin/archive/archive.h"
#include "origin/archive/freed_room.h"
#include "origin/archive/old_formats.h"
#include "origin/export/recording.h"
#include "tests/support/footage.h"

namespace mixcast::testing {

// Its room does not depend on what other programs write.
class OwnDisk : public Disk {
  std::optional<std::uint64_t> free_bytes(const Path& folder) override {
    std::uint64_t free = 1'000'000'000;
    for (const auto& entry : std::filesystem::recursive_directory_iterator{folder})
      free -= entry.is_regular_file() ? entry.file_size() : 0;
    return free;
  }
};

class Shows : public ::testing::Test {
 protected:
  // Stores 50 frames of a show that was held in that hour, long before this machine's clock.
  Path store(int from, int hour, Term term, SegmentId previous, Joint joint = Joint::kUnsaid) {
    return store(from, hour * 1h, term, previous, joint);
  }
  Path store(int from, Duration time, Term term, SegmentId previous, Joint joint) {
    std::vector<Segment> segments = numbered(show.cuts(show.starts[from], show.starts[from + 50]), term);
    for (last = number_at(kShowBegins - kAgo + time, term) + from; Segment & segment : segments) {
      segment.born += time - kAgo;
      segment.id = ++last;
      segment.previous = std::exchange(previous, last);
    }
    segments.front().joint = joint;
    segments.front().known = std::exchange(known, {});
    last_born = segments.back().born;
    Archive copies = Archive::open_copies(data, disk).value();
    copies.end_chunk();
    RunId run = identifies || !read_run_notes(data)->empty()
                    ? RunId{segments.front().id, term, choose_event(data, segments.front()).value()}
                    : RunId{};
    if (as_format_4 && run.event.ordinal != 0 && number_of(run.event) == 0) run.event.random |= 1;
    for (Segment& segment : segments) segment.run = run;
    EXPECT_TRUE(copies.commit(segments));
    const auto chunks = list_chunks(copies_in(data));
    return *std::ranges::find(*chunks, segments.front().id, first_in_chunk);
  }
  SegmentId end() {
    EXPECT_TRUE(write_note(data, NoteKind::kEnd, last));
    return last;
  }
  void end_with_time() {
    end();
    EXPECT_TRUE(write_note(data, NoteKind::kTime, last_born.time_since_epoch() / 1ms + 100));
  }
  // Each begins as a start does.
  [[nodiscard]] bool give_way() const {
    note_ordinals(data);
    FreedRoom::of(data).note_shown();
    OwnDisk own;
    return Retention{.oldest_gives_way = true}.give_way(data, 1, own);
  }
  [[nodiscard]] bool prune(std::uint64_t keep_bytes) const {
    note_ordinals(data);
    return prune_archive(data, keep_bytes).has_value();
  }
  [[nodiscard]] Recording open(const Excerpt& excerpt = {}) const {
    return Recording::open(data, excerpt).value();
  }

  [[nodiscard]] std::vector<std::string> names() const {
    std::vector<std::string> names;
    const Recording all = open();
    for (const Event& event : all.events()) names.push_back(event.name);
    return names;
  }
  [[nodiscard]] bool lists() const {
    return list_segments(data, [](const Segment&) { return Result<>{}; })->empty();
  }

  static constexpr Duration kAgo = 3000 * 24h;
  Footage show = film({}, 500);
  Scratch scratch;
  Path data = scratch / "data";
  Disk disk;
  SegmentId last = 0;
  EventTime last_born;
  Witness known;            // To the next run that is stored.
  bool identifies = true;   // Otherwise the records are as in format 3, until a start has converted them.
  bool as_format_4 = true;  // Its ids let a break end an event.
};

// The parameter is the format of the records.
class Aging : public Shows, public ::testing::WithParamInterface<int> {
 protected:
  Aging() {
    identifies = GetParam() >= 4;
    as_format_4 = GetParam() <= 4;
  }
};

}  // namespace mixcast::testing
