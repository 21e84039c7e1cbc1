#pragma once

#include "media/program.h"

namespace mixcast {

// A player can start only where the PAT and the PMTs come before a keyframe. Some encoders send them on a
// timer instead, so whoever starts a player remembers the latest, and sends those first.
class LatestTables {
 public:
  // Each segment, in order.
  void observe(ByteView media);
  // What to send before `media` so that it has its tables. Nothing if it has them, or if none have come yet.
  [[nodiscard]] Bytes lacked_by(ByteView media) const;
  [[nodiscard]] const ProgramTables& tables() const { return tables_; }

 private:
  ProgramTables tables_;
  std::map<int, int> counters_;  // Of the latest packet on each of the tables' PIDs.
};

}  // namespace mixcast
