#pragma once

#include "origin/archive/archive.h"
#include "origin/archive/notes.h"
#include "origin/past/archive_source.h"
#include "tests/support/footage.h"

namespace mixcast::testing {

// An archive, and the past that an origin makes of it.
struct Recorded {
  Scratch scratch;
  Path folder = scratch / "data";
  EventKey key = real_crypto().event_key({1});
  EventId event{1, 0xabc};
  bool is_free = true;
  Disk disk;
  Archive own = Archive::open(folder, disk).value();
  Archive copies = Archive::open_copies(folder, disk).value();
  std::shared_ptr<past::ArchiveSource> source;

  Recorded() { open(); }

  void open(Duration window = 24h, EventTime at = kShowBegins) {
    source = past::make_archive_source({folder, key, window}, at);
  }

  [[nodiscard]] std::vector<Segment> run_of(const std::vector<Cut>& cuts, Term term = 0,
                                            SegmentId previous = 0, Joint joint = Joint::kUnsaid) const {
    std::vector<Segment> segments = numbered(cuts, term, previous);
    for (Segment& each : segments) each.run = {segments.front().id, term, event};
    segments.front().joint = joint;
    return segments;
  }
  void note_free(const Segment& of_run) const {
    ASSERT_TRUE(!is_free || write_note(folder, NoteKind::kFree, of_run.run.first));
  }
  void store(std::span<const Segment> segments) {
    note_free(segments.front());
    ASSERT_TRUE(own.commit(segments));
  }
  void copy(std::span<const Segment> segments) {
    note_free(segments.front());
    ASSERT_TRUE(copies.commit(segments));
    copies.end_chunk();
  }
  void end_after(const Segment& last) const {
    ASSERT_TRUE(write_note(folder, end_note(last.id, last.born + 1s, event)));
  }

  [[nodiscard]] past::Head head() const {
    return past::verify_head(key.channel, source->fetch_head("", {}).file).value();
  }
  [[nodiscard]] std::optional<past::Slice> slice(const past::SliceName& name) const {
    return past::verify_slice(key.channel, name, source->fetch_slice("", name, {}, {}).file);
  }
  [[nodiscard]] std::optional<past::Slice> slice_at(Duration offset, const std::string& rung = "r0") const {
    return slice({head().event, rung, past::slot_at(kShowBegins + offset)});
  }

  // As a page plays it.
  [[nodiscard]] Bytes played(const std::string& rung = "r0") const {
    const past::Head now = head();
    Bytes stream;
    for (past::Slot slot = past::slot_at(now.from); slot != past::kNoSlot && now.is_complete(slot);) {
      const past::Slice got = slice({now.event, rung, slot}).value();
      for (const Segment& each : got.segments)
        stream.insert(stream.end(), each.media.begin(), each.media.end());
      slot = got.next;
    }
    return stream;
  }
};

inline std::vector<Cut> frames_of(const Footage& footage, int from, int to, Duration lag = {}) {
  return footage.cuts(footage.starts[from], footage.starts[to], lag);
}

}  // namespace mixcast::testing
