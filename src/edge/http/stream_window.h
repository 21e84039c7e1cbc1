#pragma once

#include <deque>
#include <map>

#include "edge/http/stream_frames.h"
#include "protocol/mesh/playback/repeat_filter.h"

namespace mixcast::stream {

// A joiner must have played it before it is too old.
inline constexpr Duration kOldestStart = 3500ms;

// The last seconds' segments, or one rung's pieces, as frames. A server verifies them in any order, and this
// puts them in line. After a takeover it leaves out the pictures that the replaced origin has sent.
class Window {
 public:
  struct Entry {
    SegmentId id = 0;   // Of its first segment,
    SegmentId end = 0;  // and one past its last.
    EventTime born;
    Instant added;
    bool keyframe = false;
    std::shared_ptr<const Body> body;
    Frame frame;
  };

  void add(Instant now, const Body& body);
  // Those whose turn has come since the last call.
  [[nodiscard]] std::vector<Entry> release(Instant now);
  [[nodiscard]] bool is_empty() const { return expired_ == released_.size(); }
  // Whether a stream can go on from that segment.
  [[nodiscard]] bool reaches_back_to(SegmentId id) const {
    return !is_empty() && id >= released_[expired_].id;
  }
  // Whether it has every keyframe that a start of this age could choose.
  [[nodiscard]] bool covers(EventTime time, Duration age) const;
  // Where a joiner looks for its first keyframe.
  [[nodiscard]] SegmentId start(EventTime time, Duration most_age = Duration::min()) const;
  // The first entry with that segment or a later one, and the first keyframe or end from there on. Null if
  // none has come.
  [[nodiscard]] const Entry* find(SegmentId id) const;
  [[nodiscard]] const Entry* find_keyframe(SegmentId id) const;

 private:
  [[nodiscard]] bool has_waited_enough(Instant now, const Entry& first) const;
  [[nodiscard]] bool is_due(Instant now, SegmentId serial, const Entry& entry) const;

  std::map<SegmentId, Entry> waiting_;  // By serial.
  std::optional<SegmentId> last_serial_;
  std::deque<Entry> released_;
  std::size_t expired_ = 0;  // So many of those are too old for any stream.
  RepeatFilter sent_;
};

}  // namespace mixcast::stream
