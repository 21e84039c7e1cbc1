#pragma once

#include <deque>
#include <map>

#include "edge/http/stream_frames.h"

namespace mixcast {
class Body;
}

namespace mixcast::stream {

// The last seconds' segments as frames. A server verifies them in any order, and this puts them in line.
class Window {
 public:
  struct Entry {
    SegmentId id = 0;
    EventTime born;
    Instant added;
    bool keyframe = false;
    bool resumes = false;
    Frame frame;
  };

  void add(Instant now, const Body& body);
  // Those whose turn has come since the last call.
  [[nodiscard]] std::vector<Entry> release(Instant now);
  // Where a new stream begins. Nothing if it has to wait for the next keyframe.
  [[nodiscard]] std::optional<SegmentId> start(EventTime time, std::optional<SegmentId> wanted) const;
  [[nodiscard]] const std::deque<Entry>& released() const { return released_; }

 private:
  [[nodiscard]] bool is_due(Instant now, const Entry& entry) const;

  std::map<SegmentId, Entry> waiting_;
  std::deque<Entry> released_;
};

}  // namespace mixcast::stream
