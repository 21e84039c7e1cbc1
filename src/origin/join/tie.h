#pragma once

#include "media/skew.h"
#include "origin/join/pictures.h"

// Finds the same moment in two servers' inputs.
//
// Two shots are *tied* at an offset between their timestamps if their undamaged pictures agree there. A still
// or a loop agrees at many offsets, and so may a clip that is shown twice. So a tie is *proved* only if
//  - a picture or a frame of audio comes once in each, and the timestamps are equal, or the shots share 4 s
//    more than their births are apart; or
//  - most of what they share comes once in each, and lasts 2 s more than that, or four times as long; or
//  - the timestamps are equal, and the births within 0.5 s; or
//  - the births are as far apart as in an earlier proof, and the offset is the same or something comes once
//  in each.
namespace mixcast::joiner {

// Inputs whose births are that far apart can be tied with proof if they share this much.
constexpr Duration overlap_for_proof(Duration skew) { return skew + 4s; }

struct Tie {
  std::int64_t offset = 0;  // From a timestamp in the first shot to that of the same moment in the second.
  Duration skew{};          // How much later the second has dated what they share.
  bool proved = false;
  bool unique = false;            // Something that they share comes only once in each.
  bool equal_timestamps = false;  // And neither was made from RTMP.
  bool may_be_replay = false;     // One came only when the other was over, and may be a second showing.
  std::int64_t first_dts = 0;     // Of the pictures that they share, in the first shot.
  std::int64_t last_dts = 0;
  bool recurs = false;  // One of the inputs shows its shot again, timestamps and all.
};

// A shot among the other pictures of its input.
struct Side {
  Shot shot;
  std::span<const Picture> input;
  bool remuxed = false;
};

// Without proof it is the likeliest tie. There is none if they share no picture.
[[nodiscard]] std::optional<Tie> find_tie(const Side& one, const Side& other,
                                          const std::optional<Tie>& earlier = std::nullopt);

// Whether a tie without proof lies at another distance than those of `all` between the same two inputs that
// have it. With `doubts_replay`, one that may be a replay needs another at its distance.
[[nodiscard]] bool is_other_round(const Tie& tie, std::span<const Tie> all, bool doubts_replay = false);

// A replay and a late input leave the same bytes. Whether one of `all` shows that inputs were that far apart.
[[nodiscard]] bool is_borne_out(const Tie& tie, std::span<const Tie> all);

// Whether their pictures differ at that offset.
[[nodiscard]] bool contradict(Shot one, Shot other, std::int64_t offset);

// For shots that share no picture: the offset at which their timestamps are equal, unless the births or the
// pictures speak against one clock. It is zero, or as many wraps as only one of the two has seen.
[[nodiscard]] std::optional<std::int64_t> offset_on_one_clock(Shot one, Shot other);

}  // namespace mixcast::joiner
