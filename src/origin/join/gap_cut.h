#pragma once

#include "origin/join/seam_track.h"

// Where both inputs have a gap, each may have more than the other on either side of it. A cut at any one
// place that they share would lose some of that. Timestamps may begin anew in the gap, so only bytes are
// compared.
namespace mixcast::joiner {

// Whether that track's first PES packet behind the seam is its first, or follows a gap.
[[nodiscard]] bool resumes_at_seam(int pid, Surroundings input);

// Whether that track stops at the seam in the old input, and resumes there with other bytes in the new one.
// Of two long gaps, the surroundings show no more than that.
[[nodiscard]] bool only_meets(int pid, Surroundings old_input, Surroundings new_input);

// Keeps all that either input has before the gap and behind it. Nothing if there is no such gap near the
// seam, or if their bytes do not show how the two lie to each other.
[[nodiscard]] std::optional<AudioCut> cut_at_gap(SeamTrack& old, SeamTrack& next, std::int64_t offset);

}  // namespace mixcast::joiner
