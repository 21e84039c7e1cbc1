#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "lab/record/histogram.h"
#include "lab/record/publications.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast::lab {

// What many clients have seen, in a size that does not grow with their number.
class CrowdTally {
 public:
  // Of one client.
  struct Progress {
    Instant clicked;
    Instant played = kNever;
    bool was_refused = false;
    bool has_stalled = false;
  };

  [[nodiscard]] Progress add_client(Instant now);
  void note(Instant now, Progress& client, const ViewerEvent& event, const Ladder& ladder);
  // When it leaves before the event's end.
  void note_leaving(Instant now, Progress& client) { check_stall(now, client); }
  void merge(const CrowdTally& other);

  [[nodiscard]] nlohmann::ordered_json summary() const;
  // Those that differ from the `published` lines among an origin's events, or have none.
  [[nodiscard]] std::int64_t inexact_segments(std::istream& origins_events) const;

 private:
  struct Plays {
    std::string sha256;
    std::int64_t count = 0;
  };

  void check_stall(Instant now, Progress& client);

  std::int64_t clients_ = 0;
  std::int64_t refused_ = 0;
  std::int64_t stalled_ = 0;
  std::int64_t skips_ = 0;
  std::int64_t bytes_ = 0;
  Histogram starts_{10ms, 60s};
  Histogram ages_{10ms, 10s};
  std::map<std::tuple<SegmentId, std::string, Fingerprint>, Plays> plays_;  // With the rung's name.
};

}  // namespace mixcast::lab
