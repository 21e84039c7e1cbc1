#pragma once

#include <deque>

#include "protocol/mesh/segments/layout.h"

namespace mixcast {

// Keeps a moment from playing twice. An origin that has been replaced may go on for a while, so its successor
// can begin with frames that we have already shown. So can a second origin with the same key and input.
//
// Births cannot tell that alone: they say when each origin read a frame, and a standby's input may be late.
// The encoder's timestamps (DTS) can, but over RTMP each origin's have a base of their own. The pictures'
// bytes can too, but not those of a still. So it goes by all three.
class RepeatFilter {
 public:
  void note_played(const Body& segment);
  // Of the next that is to be played.
  [[nodiscard]] bool repeats(const Body& segment);

 private:
  struct Picture {
    std::int64_t dts = 0;
    std::uint64_t hash = 0;  // Of its first bytes.
    EventTime born;
    Bytes sequel;  // Some of the bytes after those.

    [[nodiscard]] bool looks_like(const Picture& other) const;
  };

  [[nodiscard]] static std::vector<Picture> pictures_in(const Body& segment);
  [[nodiscard]] bool is_repeat(const Body& segment) const;
  [[nodiscard]] bool begins_run(const Body& segment) const;
  [[nodiscard]] bool was_shown(const Picture& picture) const;

  // Of the last segment that was played.
  std::optional<SegmentId> id_;
  Rung rung_ = kWholeStream;
  SegmentId last_number_ = 0;  // In a ladder `id_` is a serial, which means nothing in another rung.
  EventTime born_;
  std::deque<Picture> shown_;
  std::deque<std::size_t> digests_;    // Of the last few.
  bool refused_ = false;               // A segment since then.
  std::optional<SegmentId> follower_;  // The one after a refused segment that had its very bytes.
};

}  // namespace mixcast
