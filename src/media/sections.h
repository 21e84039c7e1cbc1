#pragma once

#include "media/access_unit.h"
#include "media/continuity.h"

namespace mixcast {

struct Section {
  Bytes bytes;  // From its table id to its CRC.
  PacketIndex first_packet = 0;
};

// Joins the sections of one PID, which may span TS packets or share one.
class SectionReader {
 public:
  // Those that end in this packet. Their CRCs are not checked.
  [[nodiscard]] std::vector<Section> add(const TsPacket& packet, PacketIndex index = 0);

 private:
  // Returns what lies beyond the open section.
  ByteView fill(ByteView bytes, std::vector<Section>& finished);

  Repeats repeats_;
  std::optional<Section> open_;
};

// The TS packets that carry one section. `counter` is the first one's continuity counter, and is advanced.
[[nodiscard]] Bytes section_packets(int pid, ByteView section, int& counter);

}  // namespace mixcast
