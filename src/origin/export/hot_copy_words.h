#pragma once

#include <string>

#include "origin/archive/hot_copy.h"
#include "origin/export/excerpt.h"

namespace mixcast {

// The holes that hot copies leave in an export, in the organizer's words.
[[nodiscard]] inline std::set<std::string> name_hot_copies(const Path& folder, std::span<const Clip> playlist,
                                                           const Catalog& catalog) {
  const auto ends = ends_of_hot_copies(folder, playlist, catalog);
  if (!ends) return {ends.error()};
  std::set<std::string> named;
  for (const EventTime end : *ends)
    named.insert(fmt::format(
        "this folder was copied from a server that had not stopped, whose own may have more after {}",
        to_local_time(end)));
  return named;
}

}  // namespace mixcast
