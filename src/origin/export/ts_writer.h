#pragma once

#include "origin/export/remux.h"

namespace mixcast {

// Packs units as MPEG-TS of one program, with its tables and its clock (PCR).
class TsWriter {
 public:
  // The program has those of the tracks, and the first one's units move its clock.
  TsWriter(const Remux& remux, std::vector<std::size_t> tracks);
  // With all.
  explicit TsWriter(const Remux& remux);

  // Lists the codec of that coming unit, and the channels of Opus, from now on.
  void announce(const Remux::Unit& unit);
  // Empty for a unit of another track.
  [[nodiscard]] Bytes pack(const Remux::Unit& unit);

 private:
  void add_tables(Bytes& out);
  void add_clock(Bytes& out, std::int64_t time);

  const Remux& remux_;
  std::vector<std::size_t> tracks_;
  std::vector<ElementaryStream> streams_;  // Of those.
  int version_ = 0;                        // Of the PMT.
  bool tables_are_due_ = true;
  std::map<int, int> counters_;        // By PID.
  std::optional<std::int64_t> clock_;  // The latest PCR, in ticks.
};

}  // namespace mixcast
