#pragma once

#include <functional>

#include "base/ladder.h"
#include "origin/export/splitter.h"

namespace mixcast {

// The rungs' names at that time, for a ladder that has no label (media/rung_label.h).
using RungNamer = std::function<std::vector<std::string>(EventTime)>;

// The rungs at one moment. A stream with one quality has one.
struct Lineup {
  Ladder rungs;
  std::vector<std::string> names;  // As they were given. There may be more or fewer than rungs.
  bool is_transcoded = false;
  bool is_received = false;  // From a packager.
  bool is_labelled = false;  // Then a name keeps its track, whatever the heights.

  bool operator==(const Lineup&) const = default;
};

// Whose pictures each group has, through all changes of encoders, sizes and names.
struct Lineups {
  struct Role {
    std::size_t lineup = 0;
    std::optional<std::size_t> place;   // In that, if it is a rung.
    std::optional<std::size_t> camera;  // Among the main program's further videos that are no rungs.
  };

  std::vector<Lineup> all;  // In the order of time.
  std::vector<Role> roles;  // By group.

  Lineups(std::span<const PictureGroup> groups, const RungNamer& namer);

  [[nodiscard]] bool has_ladder() const;
};

}  // namespace mixcast
