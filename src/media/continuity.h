#pragma once

#include <array>
#include <map>
#include <utility>

#include "media/ts_packet.h"

namespace mixcast {

// Finds where TS packets are missing, by the counter of four bits that each PID's packets carry. An encoder
// that begins anew looks the same. A loss of 15 or 16 packets in a row on one PID does not show, since a
// packet may be sent twice.
class Continuity {
 public:
  // Whether packets of its PID are missing just before this one.
  [[nodiscard]] bool follows_gap(const TsPacket& packet) {
    if (packet.pid() == kNullPid || packet.payload().empty()) return false;
    const auto [last, is_first] = counters_.try_emplace(packet.pid());
    const int step = (packet.counter() - std::exchange(last->second, packet.counter())) & 15;
    return !is_first && step > 1 && !packet.announces_break();
  }

 private:
  static constexpr int kNullPid = 0x1fff;

  std::map<int, int> counters_;
};

// A muxer may send a packet twice in a row on one PID. The second adds nothing.
class Repeats {
 public:
  [[nodiscard]] bool is_repeat(const TsPacket& packet) {
    const TsPacket last{last_};
    const bool same = packet.counter() == last.counter() && packet.random_access() == last.random_access() &&
                      std::ranges::equal(packet.payload(), last.payload());
    copy_bytes(packet.bytes(), last_);
    return same;
  }

 private:
  std::array<std::uint8_t, kTsPacketBytes> last_{};
};

}  // namespace mixcast
