#pragma once

#include <set>
#include <vector>

#include "media/ts_packet.h"

// A muxer gathers as much audio in a PES packet as it likes, and writes that among the pictures when it
// likes. So two muxers are not equally far with the audio at one picture, and each track needs a cut of its
// own. The cut lies where the new input begins a PES packet, and the old input's last one is shortened to
// meet it. That needs no new timestamp, and so no knowledge of the codec.
namespace mixcast::joiner {

// Some seconds of one input around a seam.
struct Surroundings {
  ByteView before;
  ByteView after;
};

struct AudioCut {
  enum class Verdict {
    kExact,
    kLostInBoth,  // Nothing repeats, but neither input has the audio at the seam.
    kUnproved,
  };

  Verdict verdict = Verdict::kExact;
  // How to get there from a stream that is cut at the seam. Only TS packets with payload count.
  std::size_t dropped = 0;   // The old input's last ones before the seam go,
  Bytes old_rest;            // then come these of the old input,
  Bytes new_lead;            // and these that the new input has before the seam.
  std::size_t skipped = 0;   // The new input's first ones after the seam go too.
  bool lead_is_new = false;  // It has audio beyond the old input's, and neither has lost packets there.
};

// The PIDs that carry PES packets, but no video.
[[nodiscard]] std::set<int> audio_pids(ByteView media);

// `offset` leads from the old input's timestamps to the new one's. So many of the old input's packets before
// the seam are `written`. That is negative if an earlier cut has it begin only after the seam.
// A seam is `at_gap` if the new input's pictures resume there.
[[nodiscard]] AudioCut cut_audio(int pid, Surroundings old_input, Surroundings new_input, std::int64_t offset,
                                 std::int64_t written = INT32_MAX, bool at_gap = false);

// That packet with a payload that is no longer than its own, and stuffing for the rest.
[[nodiscard]] Bytes with_payload(const TsPacket& packet, ByteView payload);

}  // namespace mixcast::joiner
