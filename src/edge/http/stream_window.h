#pragma once

#include <deque>
#include <map>

#include "edge/http/stream_frames.h"
#include "protocol/mesh/playback/repeat_filter.h"

namespace mixcast::stream {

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
  // Whether a stream can go on from that segment.
  [[nodiscard]] bool reaches_back_to(SegmentId id) const {
    return !released_.empty() && id >= released_.front().id;
  }
  // Where a joiner looks for its first keyframe.
  [[nodiscard]] SegmentId start(EventTime time, Duration most_age = Duration::min()) const;
  // The first entry with that segment or a later one, and the first keyframe from there on. Null if none has
  // come.
  [[nodiscard]] const Entry* find(SegmentId id) const;
  [[nodiscard]] const Entry* find_keyframe(SegmentId id) const;

 private:
  [[nodiscard]] bool is_due(Instant now, SegmentId serial, const Entry& entry) const;

  std::map<SegmentId, Entry> waiting_;  // By serial.
  std::optional<SegmentId> last_serial_;
  std::deque<Entry> released_;
  RepeatFilter sent_;
};

}  // namespace mixcast::stream
