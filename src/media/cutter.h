#pragma once

#include <deque>
#include <optional>

#include "base/segment.h"
#include "media/ts_packet.h"
#include "media/video_finder.h"

namespace mixcast {

// Cuts TS packets into segments, from the first keyframe on, and leaves none out.
//
// A segment ages while it waits here, so it is cut as soon as the input goes quiet: an encoder writes a frame
// at a time, and a segment is then one frame. Each segment also costs a signature, a sync and a manifest, so
// a source that trickles is cut no more than 40 times a second. A keyframe and a full segment always cut.
class Cutter {
 public:
  // `born` is earlier than `now` for input that had to wait.
  void handle_packet(Instant now, Instant born, const TsPacket& packet);
  // There is input that the caller holds back. The tables go on waiting, since it may begin with their
  // keyframe.
  void expect_more(Instant now) { tables_since_ = now; }
  // Call it only after handing over all the input there is, or after expect_more().
  void handle_wakeup(Instant now);
  void handle_end();

  [[nodiscard]] std::optional<Cut> poll_cut();
  [[nodiscard]] Instant next_wakeup() const;
  [[nodiscard]] const Program& program() const { return video_.program(); }
  [[nodiscard]] bool saw_keyframe() const { return saw_keyframe_; }

 private:
  void add_video(Instant now, Instant born, const TsPacket& packet);
  void add_tables(Instant now, Instant born, const TsPacket& packet);
  void begin_keyframe();
  void limit_media_time(Instant born, const TsPacket& packet);
  void release_tables();
  void append(Instant born, ByteView packets);
  void cut();

  VideoFinder video_;
  Cut open_;
  std::optional<Instant> open_video_since_;
  std::optional<std::int64_t> open_dts_;
  // The latest PAT and what has followed it, held back until the next video shows whether they lead a
  // keyframe.
  Cut tables_;
  Instant tables_since_;  // They wait from then, however old they are.
  std::deque<Cut> cuts_;
  bool saw_keyframe_ = false;
  Instant last_input_ = kLongAgo;
  Instant next_cut_allowed_ = kLongAgo;
};

}  // namespace mixcast
