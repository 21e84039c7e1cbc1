#include "origin/export/listing.h"

#include "origin/archive/notes.h"
#include "origin/export/recording.h"

namespace mixcast {

SegmentLines take_listing(const Path& folder, const std::function<std::string(const Segment&)>& line_for) {
  constexpr int kMostReadings = 4;
  const auto pruned = [&] { return read_notes(folder).map([](const Notes& notes) { return notes.pruned; }); };
  for (int reading = 1;; ++reading) {
    const auto before = pruned();
    SegmentLines listing;
    listing.holes = list_segments(folder, [&](const Segment& segment) {
      listing.lines.push_back(line_for(segment));
      return Result<>{};
    });
    const bool is_whole = listing.holes && listing.holes->empty();
    if (is_whole || reading == kMostReadings || pruned() == before) return listing;
  }
}

}  // namespace mixcast
