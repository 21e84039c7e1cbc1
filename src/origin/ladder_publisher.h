#pragma once

#include "host/event_log.h"
#include "media/ladder_splitter.h"
#include "protocol/mesh/origin.h"

namespace mixcast {

// The last step of a durable segment: its `published` line, and then the mesh. If the input is a ladder, this
// is where it is split into rungs, so nothing before it knows of them.
class LadderPublisher {
 public:
  LadderPublisher(EventLog& events, std::vector<std::string> rung_names)
      : events_(events), splitter_(rung_names), scout_(std::move(rung_names)) {}

  // Of the input. From these a standby knows the ladder before it takes over, which may be between keyframes.
  void preview(Instant now, const Cut& cut);
  // A segment that may be a switch point waits for the next ones. Only a stream of one program has a Dealing.
  std::optional<Dealing> publish(Instant now, Origin& origin, const Segment& segment, std::string sha256);
  // Publishes what has waited long enough. Call it on every turn.
  std::optional<Dealing> advance(Instant now, Origin& origin) { return release(now, now, origin); }
  // Publishes all that waits. Call it before the origin ends the event, retires, or is replaced.
  void flush(Instant now, Origin& origin) { release(now, kNever, origin); }

  [[nodiscard]] bool idle() const { return hashes_.empty(); }
  [[nodiscard]] std::optional<std::string> poll_warning() { return splitter_.poll_warning(); }

 private:
  std::optional<Dealing> release(Instant now, Instant until, Origin& origin);

  EventLog& events_;
  LadderSplitter splitter_;
  LadderSplitter scout_;
  SegmentId previews_ = 0;
  Instant published_ = kLongAgo;
  std::deque<std::string> hashes_;  // Of those that wait.
  Ladder ladder_;
};

}  // namespace mixcast
