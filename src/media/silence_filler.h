#pragma once

#include "media/silence.h"
#include "media/stream_reader.h"

namespace mixcast {

// HLS players wait for every track that the PMT lists, so audio that stops would stop their picture too. This
// puts silent frames into each AAC or MPEG audio track of the main program while pictures come without it. It
// also leaves out packets that were sent twice, which those players take for damage, and audio that would go
// back in time: what silence has replaced, and what a new encoder sends before its first picture. Any other
// stream passes unchanged.
class SilenceFiller {
 public:
  // Each segment, in order.
  [[nodiscard]] Bytes pass(ByteView media);
  // Segments are missing before the next.
  void skip();

 private:
  struct Track {
    int type = 0;
    Silence silence;  // Like its latest frame.
    std::optional<std::int64_t> next_pts;
    std::optional<std::int64_t> quiet_since;  // The DTS of the first picture after its latest packet.
    bool has_sounded = false;                 // next_pts goes on from a frame of its own.
    bool filling = false;
    bool dropping = false;  // Its current PES packet.
    int strays =
        0;  // PES packets in a row whose timestamps have jumped, while those of the pictures have not.
    int counter = 0;               // Of the next packet to go out.
    bool is_out_of_count = false;  // Packets have been added or left out since its last own.
  };

  [[nodiscard]] Track& track_of(const ElementaryStream& stream);
  void note_picture(const AccessUnit& picture, Bytes& out);
  [[nodiscard]] bool drops(Track& track, std::int64_t pts) const;
  void pass_audio(const TsPacket& packet, const PacketReading& reading, Bytes& out);
  void fill(int pid, std::int64_t until, Bytes& out);

  StreamReader reader_;
  std::map<int, Track> tracks_;  // By PID.
};

}  // namespace mixcast
