#pragma once

#include "lab/record/decode_ages.h"
#include "lab/record/experience.h"
#include "lab/record/facts.h"
#include "lab/record/traffic.h"
#include "lab/record/violations.h"

namespace mixcast::lab {

enum class Count {
  kJoined,
  kGone,
  kFaultsBegun,  // Pauses and cuts.
  kFaultsEnded,
  kDue,  // These three go by the segment's birth.
  kOnTime,
  kGlitches,
  kLostUs,  // These four go by the stretch's end.
  kSpannedUs,
  kLongStretches,
  kCleanStretches,
  kWindows,  // Of an overload.
  kWholeWindows,
  kPatchyWindows,
  kSkips,  // Reports, not segments.
  kRetries,
  kBytesPlayed,
  kBytesLeftToPlay,  // When a simulation ended.
  kJoiners,          // Honest ones, and those of them told to retry before they played,
  kJoinersRetried,
  kJoinersRetriedInCalm,  // ... outside overload and outages.
  kCodedReceived,         // From here on, by the viewers' own statistics.
  kCodedRedundant,
  kCodedRepairs,
  kBytesSent,
  kControlBytes,
  kDropped,
  kPoisoned,
  kBanned,
  kHonestBanned,
  kPresentUs,    // The time that viewers were there,
  kUplinkBytes,  // and what the honest among them could have sent in it.
  kLongWaiters,
  kPartial,  // From here on, see MeshRules.
  kOverbooked,
  kUnderrated,
  kLaneRoots,  // These two have a count for each lane.
  kLaneDependents = kLaneRoots + 6,
  kEnd = kLaneDependents + 6,
};

class Counts {
 public:
  std::int64_t& operator[](Count count) { return values_[static_cast<std::size_t>(count)]; }
  std::int64_t operator[](Count count) const { return values_[static_cast<std::size_t>(count)]; }
  void merge(const Counts& other) {
    for (std::size_t i = 0; i < values_.size(); ++i) values_[i] += other.values_[i];
  }

 private:
  std::array<std::int64_t, static_cast<std::size_t>(Count::kEnd)> values_{};
};

// The stretch of 30 s or more that did worst by some measure. Higher is worse.
struct WorstStretch {
  double badness = -1;
  int viewer = 0;
  Duration from{};
  Duration to{};

  auto operator<=>(const WorstStretch&) const = default;
};

// What one thread has learnt about a run. It holds only whole sums and extremes, so the merged result does
// not depend on which thread saw what.
struct alignas(64) Tally {
  explicit Tally(const RunFacts& facts);

  // Times outside the run fall into its first or last second.
  Counts& second(Duration at) { return seconds[std::clamp<std::int64_t>(at / 1s, 0, seconds.size() - 1)]; }
  [[nodiscard]] Counts total() const;
  void merge(const Tally& other);

  Traffic traffic;
  Violations violations;
  std::vector<Counts> seconds;
  DecodeAges decode;             // Of due segments, less the joiners' backlog.
  Histogram play{1ms, kMaxAge};  // Of the same.
  Histogram backlog_decode{1ms, kMaxAge};
  Histogram backlog_wait{1ms, kMaxAge};  // From the joiner's first played segment to `decoded`.
  Histogram start{1ms, 60s};
  Histogram first_play{1ms, 60s};
  Histogram schedule{1us, 100ms};
  // How long the line takes for what a viewer believes that it can send in a second.
  Histogram uplink_estimate{1ms, 4s};
  Duration play_age_max{};
  WorstStretch most_missed;     // The share not played on time.
  WorstStretch slowest_decode;  // The 99th percentile of decode age, in ms.
  WorstStretch most_lost;       // Time, in ms.
  Experience experience;
};

}  // namespace mixcast::lab
