#pragma once

#include <map>

#include "media/ts_packet.h"

namespace mixcast {

// Each rung's video has a continuity counter of its own, and players take its jump at a switch for damage.
// This renumbers the packets so that they count on. Any other gap stays.
class CounterJoiner {
 public:
  // Before the first segment of another rung.
  void note_switch() {
    for (auto& [pid, track] : tracks_) track.joins = true;
  }

  void renumber(ByteSpan media) {
    for (; media.size() >= kTsPacketBytes && media[0] == kTsSyncByte; media = media.subspan(kTsPacketBytes)) {
      const TsPacket packet{media.first(kTsPacketBytes)};
      Track& track = tracks_[packet.pid()];
      if (std::exchange(track.joins, false))
        track.shift = track.last + (packet.payload().empty() ? 0 : 1) - packet.counter();
      track.last = (packet.counter() + track.shift) & 15;
      media[3] = (media[3] & 0xf0) | track.last;
    }
  }

 private:
  struct Track {
    int last = 0;
    int shift = 0;
    bool joins = false;
  };

  std::map<int, Track> tracks_;  // By PID.
};

}  // namespace mixcast
