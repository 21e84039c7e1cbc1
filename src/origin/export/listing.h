#pragma once

#include <set>
#include <string>
#include <vector>

#include "origin/archive/archive_reader.h"

namespace mixcast {

struct SegmentLines {
  std::vector<std::string> lines;
  Result<std::set<std::string>> holes;
};

// A line for each stored segment. A prune that overtakes the reading leaves a hole in it that the archive
// does not have, so it then reads anew.
SegmentLines take_listing(const Path& folder, const std::function<std::string(const Segment&)>& line_for);

}  // namespace mixcast
