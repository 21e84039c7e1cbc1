#pragma once

#include <deque>

#include "base/segment.h"
#include "media/skip_finder.h"
#include "media/stream_reader.h"

namespace mixcast {

inline constexpr std::size_t kChunkMarkBytes = 11;
void write_chunk_mark(Writer& out, const ChunkMark& mark);
[[nodiscard]] ChunkMark read_chunk_mark(Reader& in);

// A mark is signed and sent behind the whole TS packets of its segment, or of that segment's version in a
// rung.
void append_chunk_mark(Bytes& media, const ChunkMark& mark);
// Moves such a mark from the media to `segment.chunk`.
void detach_chunk_mark(Segment& segment);

// The least target duration that allows a chunk of this length.
[[nodiscard]] std::chrono::seconds target_duration_for(Duration chunk);

// Decides, at the origin, where HLS chunks begin and how they are numbered. So servers agree on both,
// whenever they have joined.
//
// A chunk always begins at a keyframe, since some players cannot start at any other picture. The target
// duration should not change (RFC 8216, 6.2.1), and grows only if a longer keyframe interval leaves no
// choice.
class Chunker {
 public:
  // For each segment that goes to viewers, in order.
  [[nodiscard]] std::optional<ChunkMark> mark(const Segment& segment);
  // A standby marks its copies too, and so can go on after a takeover. This gives it the acting origin's
  // numbers, from a mark that was put on a recent segment.
  void align(SegmentId id, const ChunkMark& mark);
  // Before the first segment: an earlier run of this origin ended with that mark.
  void resume(const ChunkMark& last) { marks_[0] = last; }

 private:
  // From one picture to the next.
  enum class Step {
    kUsual,
    kStill,  // Long, for once.
    kSlide,  // Long, like the one before.
    kJump,   // Of the timestamps, as when an encoder has reconnected.
  };
  struct Content {
    std::optional<std::int64_t> time;  // Of the first picture that begins in the segment.
    Step step = Step::kUsual;
    bool follows_skip = false;
  };
  struct Moment {
    EventTime born;
    std::optional<std::int64_t> time;

    [[nodiscard]] Duration length_until(const Moment& end) const;
  };

  [[nodiscard]] Duration shortest_chunk(const Moment& keyframe);
  [[nodiscard]] bool raises_target(Duration length) const;
  [[nodiscard]] Content read(const Segment& segment);
  [[nodiscard]] Step note_picture(const Segment& segment, const AccessUnit& picture, bool follows_gap);
  [[nodiscard]] ChunkMark next_mark(EventTime born, Duration length, bool after_break, bool begins) const;

  StreamReader reader_;
  SkipFinder skips_;
  std::map<SegmentId, ChunkMark> marks_;  // The latest.
  std::optional<Moment> open_;            // Where the current chunk has begun.
  std::vector<ElementaryStream> tracks_;  // As players know them.
  std::optional<SegmentId> last_id_;
  Duration unseen_{};  // Before a takeover. The predecessor may have numbered chunks in it.
  Moment last_keyframe_;
  Duration short_intervals_{};  // For how long keyframes have come within half of the target duration.

  Moment end_;  // Of what has been read.
  std::optional<std::int64_t> last_dts_;
  EventTime picture_born_;
  std::deque<Duration> pauses_;  // In births, before each of the latest pictures.
  Duration last_step_{};
  TakeId take_{};
  bool at_seam_ = false;  // The next picture's timestamps may have another start.
};

}  // namespace mixcast
