#pragma once

#include <vector>

#include "media/continuity.h"
#include "media/stream_reader.h"

namespace mixcast::ingest {

// Brings together the keyframes with which several programs show one moment, so that a viewer can change
// between them there. With B-frames, or different frame rates, a muxer puts other pictures between them.
//
// A program's video is held from its keyframe until each other program has begun one too, or has passed that
// moment without one. Then come the tables, and the programs in their order. Each PID keeps its own order,
// and a stream with one video program passes byte for byte. Keyframes must have the random access flag.
class KeyframeAligner {
 public:
  // Both take and return whole TS packets.
  [[nodiscard]] Bytes pass(ByteView packets);
  [[nodiscard]] Bytes flush();

 private:
  struct Video {
    int pid = 0;
    std::optional<std::int64_t> dts;  // Of its latest picture.
    Bytes held;
  };

  void add(const TsPacket& packet, Bytes& out);
  void follow_tables(Bytes& out);
  void follow_gap(std::int64_t from, std::int64_t to);
  [[nodiscard]] bool awaits(const Video& video) const;
  void release(Bytes& out);

  StreamReader reader_;
  Continuity continuity_;
  bool has_loss_ = false;  // Since the latest picture began.
  std::vector<Video> videos_;
  bool holds_tables_ = false;
  bool tables_are_news_ = false;        // Those held have changed in mid-stream.
  Bytes tables_;                        // They wait for the next picture, which may be a keyframe.
  std::optional<std::int64_t> moment_;  // The PTS of the first keyframe that is held.
  std::int64_t latest_dts_ = 0;         // Of any program.
  std::size_t held_bytes_ = 0;          // Of video.
};

}  // namespace mixcast::ingest
