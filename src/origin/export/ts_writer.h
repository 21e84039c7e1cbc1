#pragma once

#include "origin/export/splitter.h"

namespace mixcast {

// Packs a Splitter's units as MPEG-TS of one program, with its tables and its clock (PCR).
class TsWriter {
 public:
  // `survey` has read the whole stream, so that the first tables already list every track.
  // With `only`, the program has that one track.
  explicit TsWriter(const Splitter& survey, std::optional<int> only = std::nullopt);

  [[nodiscard]] Bytes pack(const Splitter::Unit& unit);

 private:
  void add_tables(Bytes& out);
  void add_clock(Bytes& out, std::int64_t time);

  const Splitter& survey_;
  Bytes pat_;
  Bytes pmt_;
  std::map<int, int> counters_;        // By PID.
  std::optional<std::int64_t> clock_;  // The latest PCR, in ticks.
};

}  // namespace mixcast
