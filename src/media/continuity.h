#pragma once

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

}  // namespace mixcast
