#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "lab/record/facts.h"
#include "lab/record/histogram.h"
#include "lab/record/publications.h"
#include "protocol/wire/messages.h"

namespace mixcast::lab {

// Nothing older may be played, and a segment that was never decoded counts as this old.
inline constexpr Duration kMaxAge = 6s;

// Where a due segment fell in its stretch: born within 3 s of its beginning, or later.
enum class Phase { kJoining, kRecovering, kSettled };
inline constexpr std::array<std::string_view, 3> kPhaseNames{"joining", "recovering", "settled"};

// By wire::Holdup.
inline constexpr std::array<std::string_view, 5> kHoldupNames{"queues", "loss", "rank", "repair", "backlog"};

// The age at which due segments were decoded, cut in the ways that help to find what is slow.
struct DecodeAges {
  // Sums over the segments of one age.
  struct Parts {
    std::int64_t count = 0;
    Duration filling{};
    Duration disk{};    // From its last byte until it was durable.
    Duration flight{};  // What the way through the mesh takes when all is well.
    std::array<Duration, kHoldupNames.size()> held_up{};

    void merge(const Parts& other);
  };

  struct Sample {
    Duration age{};
    Duration flight{};
    wire::Holdup holdup{};
  };

  explicit DecodeAges(const RunFacts& facts);

  void add(const Sample& sample, const Publication& segment, const ViewerFacts& viewer, Phase phase);
  void merge(const DecodeAges& other);
  [[nodiscard]] Histogram all() const;
  [[nodiscard]] Parts parts_from(Duration least) const;

  std::vector<Histogram> by_keyframe;  // Others, then keyframes.
  std::vector<Histogram> by_phase;
  std::vector<Histogram> by_region;
  std::vector<Histogram> by_class;
  std::vector<Histogram> by_second;  // Of birth.
  std::vector<Parts> parts_by_ms;
};

}  // namespace mixcast::lab
