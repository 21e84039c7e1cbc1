#pragma once

#include <deque>
#include <map>

#include "media/stream_reader.h"

namespace mixcast::ingest {

// Puts the newest parameter sets into each keyframe of H.264 or HEVC that lacks them, so that a viewer can
// start there. A stream that needs none passes byte for byte. Packets wait only from the beginning of a
// picture to its first slice, which as a rule are in the same packet.
class ParameterSetRepeater {
 public:
  // Both take and return whole TS packets.
  [[nodiscard]] Bytes pass(ByteView packets);
  [[nodiscard]] Bytes flush();
  [[nodiscard]] bool has_added() const { return has_added_; }

 private:
  struct Held {
    PacketIndex index = 0;
    Bytes bytes;  // One packet, or more once it has the sets.
    std::size_t elementary_from = 0;
    std::size_t elementary_to = 0;
    bool is_repeat = false;  // A packet may be sent twice.

    [[nodiscard]] TsPacket packet() const { return TsPacket{ByteView{bytes}.first(kTsPacketBytes)}; }
  };
  // One byte of a held packet.
  struct Place {
    Held* held = nullptr;
    std::size_t offset = 0;

    [[nodiscard]] std::uint8_t& byte() const { return held->bytes[offset]; }
  };
  struct Track {
    int added_packets = 0;  // Modulo 16: its continuity counters are moved on by as many.
    Repeats repeats;
    bool is_changed = false;        // Its repeats are left out, since they need no longer be alike.
    bool pes_is_unbounded = false;  // The latest that was released states no length.
  };

  void complete(const AccessUnit& keyframe);
  std::optional<Place> place_for_sets(const AccessUnit& keyframe);
  bool lengthen_pes(const Held& inside, std::size_t added);
  void release(PacketIndex until, Bytes& out);

  StreamReader reader_;
  std::deque<Held> held_;
  std::map<int, Track> tracks_;  // By PID.
  bool has_added_ = false;
};

}  // namespace mixcast::ingest
