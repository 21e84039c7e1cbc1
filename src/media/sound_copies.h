#pragma once

#include <map>

#include "media/ts_packet.h"

namespace mixcast {

// Where each program has a copy of the same sound, viewers' tables list only one. While that is away, this
// lets another stand in under its PID.
class SoundCopies {
 public:
  // From each copy's PID to that of the listed track.
  void follow(const std::map<int, int>& originals);
  // For every packet. Returns the PID under which viewers get it.
  [[nodiscard]] int route(const TsPacket& packet);

 private:
  struct Track {
    std::optional<std::int64_t> dts;
    std::int64_t step = 0;        // To that, in ticks.
    std::int64_t alone = 0;       // For how long a copy has gone on without the track that is heard.
    std::optional<int> stand_in;  // Of a listed track.
  };

  std::map<int, int> originals_;
  std::map<int, Track> tracks_;  // By PID.
};

}  // namespace mixcast
