#pragma once

#include <string_view>
#include <vector>

#include "lab/record/facts.h"
#include "lab/record/histogram.h"

namespace mixcast::lab {

// What a fan would notice.
enum class Flaw : std::uint8_t { kSkip, kStall, kJump, kLate, kBlank };
inline constexpr std::array<std::string_view, 5> kFlawNames{"skip", "stall", "jump", "late", "blank"};
// What a viewer has lately been through.
enum class Episode : std::uint8_t { kJoining, kReturning, kNarrowed, kSteady };
inline constexpr std::array<std::string_view, 4> kEpisodeNames{"joining", "returning", "narrowed", "steady"};

// A bad piece of a viewer's time, by its first flaw.
struct BadPiece {
  Duration at{};
  int viewer = 0;
  int audience_class = 0;
  Duration length{};
  Flaw flaw = Flaw::kSkip;
  Episode episode = Episode::kSteady;

  auto operator<=>(const BadPiece&) const = default;
};

// How the show was for the audience, beyond what is promised: sums that do not depend on their order.
struct Experience {
  struct OfClass {
    Duration time{};
    Duration bad_time{};  // In pieces of up to a minute with a glitch, no picture, or a long delay.
    // The due time in each rung. At kWholeStream, that without a picture.
    std::array<Duration, kMaxRungs + 1> in_rung{};
  };

  explicit Experience(const RunFacts& facts) : classes(facts.classes.size()) {}
  void merge(const Experience& other);

  std::vector<OfClass> classes;
  std::vector<std::pair<Duration, Duration>>
      starts;  // When each unhindered joiner came, and how long it waited.
  int unhindered_retries = 0;
  std::vector<BadPiece> bad_pieces;

  Duration settled_time{};   // After each viewer's first 30 s,
  int settled_switches = 0;  // and the switches in that time.
  int switches = 0;          // All that are not excused,
  int glitchy_switches = 0;
  int steps_up = 0;
  int reversals = 0;
  Histogram step_down{10ms, 60s};
  Histogram step_up{100ms, 300s};
  // Of those that only upload limits, at the end: their uplink and their rung.
  std::vector<std::pair<Rate, Rung>> earnings;
};

}  // namespace mixcast::lab
