#pragma once

#include "origin/join/side_units.h"

namespace mixcast::joiner {

// What a parallel take has between two units that follow each other in the export.
struct Patch {
  using Unit = SideUnits::Unit;

  // Units that lie next to one which both have.
  struct Part {
    std::span<const Unit> units;
    std::int64_t shift = 0;  // From their timestamps to the export's.
  };

  const Unit* last = nullptr;  // Either is null where the track begins or ends.
  const Unit* next = nullptr;
  Part after_last;
  Part before_next;
};

// One track in some seconds of a stream.
struct TrackView {
  const SideUnits& stream;
  const SideUnits::Track& track;
  bool has_beginning = false;  // Of the whole stream.
  bool has_end = false;
};

// The export's units that come a second time, after a later one, or torn, where the parallel has them once
// and whole.
[[nodiscard]] std::vector<const SideUnits::Unit*> find_strays(const TrackView& exported,
                                                              const TrackView& parallel);
[[nodiscard]] std::vector<Patch> find_patches(const TrackView& exported, const TrackView& parallel);

}  // namespace mixcast::joiner
