#pragma once

#include <functional>
#include <vector>

#include "media/cutter.h"
#include "media/log_place.h"

// What the log of the input (log_place.h) adds to the origin's stream.
namespace mixcast {

class LogRest {
 public:
  // `head` is the log's beginning, in which the place is sought.
  LogRest(const StreamEnd& end, ByteView head);

  // It takes the whole log, in parts of whole packets, and gives the packets and marks that follow that end.
  // Nothing if the log has not got so far. One that begins beyond it is all new, behind the mark of a loss.
  [[nodiscard]] Bytes pass(ByteView part);

 private:
  ProgramTables ladder_;
  ProgramTables tables_;
  LogPlace from_;  // In the next part.
  Bytes opening_;
  bool has_ended_ = false;
};

// Cuts that rest as the origin would have. Births go on from `end.reached`, at the pace of the timestamps.
class RestCutter {
 public:
  // `keeps_lone_sound`: also if no keyframe follows it.
  RestCutter(const StreamEnd& end, bool keeps_lone_sound);

  [[nodiscard]] std::vector<Cut> add(ByteView rest, bool is_last);
  // The births at which it has met the mark of a loss since the last call.
  [[nodiscard]] std::vector<Instant> take_losses() { return std::exchange(losses_, {}); }
  [[nodiscard]] Instant reached() const { return born_; }

 private:
  [[nodiscard]] Duration step_to(const TsPacket& packet);

  Cutter cutter_;
  Instant born_;
  bool keeps_lone_sound_;
  bool has_begun_;         // With its early sound.
  bool has_picture_;       // Until then, its sound sets the pace.
  int pid_ = kPatPid;      // Whose frames do, once one has come.
  std::int64_t time_ = 0;  // Of the last of those.
  std::vector<Instant> losses_;
};

// The origin's side of a replay, with which a new mixcast-ingest begins: it passes on only what is new.
class ReplayFilter {
 public:
  // For each packet and mark that is read. It calls `take` for it, unless it is part of a replay, and at the
  // end of one for all that is new in that.
  void add(const TsPacket& packet, const std::function<void(const TsPacket&)>& take);

 private:
  void remember(const TsPacket& packet);

  Bytes recent_;
  Instant reached_ = kLongAgo;  // Plain stdin has no marks, and so no replay.
  std::optional<Bytes> replay_;
};

}  // namespace mixcast
