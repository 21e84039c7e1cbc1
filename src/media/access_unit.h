#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"

namespace mixcast {

// Counts the TS packets that one StreamReader has been given, from 0.
using PacketIndex = std::int64_t;

// The part of an access unit that one TS packet carries.
struct Fragment {
  PacketIndex packet = 0;
  PacketIndex pes_packet = 0;  // The TS packet in which this fragment's PES packet begins.
  std::uint8_t offset = 0;     // From the TS packet's sync byte.
  std::uint8_t size = 0;
  bool begins_pes = false;  // These are the first bytes after the PES header.
};

// One picture of H.264 or HEVC, or one frame of AAC or Opus, however the muxer has packed it. In any other
// track it is the payload of one PES packet, or one section.
struct AccessUnit {
  int pid = 0;
  // As carried: with start codes, the ADTS header, or Opus's control header.
  Bytes bytes;
  // In order, and never empty. A section has one, of no size, for the packet in which it begins.
  std::vector<Fragment> fragments;

  // In ticks of 90 kHz, of 33 bits. Unless `stamped`, they are counted on from the track's unit before.
  std::int64_t pts = 0;
  std::int64_t dts = 0;
  bool stamped = false;
  // Exact for AAC and Opus. For pictures and other audio it is the track's recent step, and for data 0.
  std::int64_t duration = 0;
  std::int64_t time = 0;  // The DTS on the StreamTimeline.
  bool jumps = false;     // The track's timestamps begin anew here, and `time` bridges that.

  // A picture at which playback can begin: it is `flagged`, or `idr`, or a recovery point.
  bool keyframe = false;
  bool flagged = false;    // By random_access_indicator, which muxers need not set.
  bool idr = false;        // In HEVC, any IRAP picture.
  bool has_slice = false;  // It is H.264 or HEVC, and a coded slice was found.
  // It has a slice, and the parameter sets that this refers to are not all in the unit itself.
  bool lacks_parameter_sets = false;
  bool undecodable = false;  // They have not come earlier either.

  bool damaged = false;  // TS packets are missing inside it or at its end, or it was cut short.

  [[nodiscard]] PacketIndex first_packet() const { return fragments.front().packet; }
  [[nodiscard]] PacketIndex last_packet() const { return fragments.back().packet; }
  // From where a demuxer has to read to get it.
  [[nodiscard]] PacketIndex pes_packet() const { return fragments.front().pes_packet; }
  [[nodiscard]] bool begins_pes() const { return fragments.front().begins_pes; }
};

}  // namespace mixcast
