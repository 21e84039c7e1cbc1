#pragma once

#include <optional>

#include "base/units.h"
#include "media/ts_packet.h"
#include "media/video_finder.h"

namespace mixcast {

// Input ages from when its source was due to write it, which its reader cannot see. While the reader keeps
// looking, that is when it is read. After a time without a look, a pause for one, input has piled up in the
// pipe and in the source behind it. It is then dated by the stream's own pace, a frame after a frame, until
// the dates have caught up with the clock.
//
// They never do if the source dropped input meanwhile. So a backlog also ends when input has kept coming for
// a while without gaining on the clock. Until then such input is dated too early: better skipped than old.
class InputDater {
 public:
  explicit InputDater(Instant now) : last_look_(now) {}

  // Before each read, and at next_look() even if there is nothing to read.
  void look(Instant now, bool found);
  // The birth of the next packet, which is never later than `read`.
  Instant date(Instant read, const TsPacket& packet);

  [[nodiscard]] Instant next_look() const;

 private:
  struct Backlog {
    Instant born;  // Of the latest frame.
    Duration least_lag = Duration::max();
    Duration without_gain{};
  };

  void handle_frame(std::optional<std::int64_t> dts);
  void measure_pace(Duration gap);
  [[nodiscard]] Duration frame_time(std::optional<std::int64_t> dts) const;

  VideoFinder video_;
  Instant last_look_;
  Instant last_found_ = kLongAgo;
  Instant last_frame_ = kLongAgo;
  std::optional<std::int64_t> last_dts_;
  // The recent pace, for frames without a usable timestamp.
  Duration paced_time_{};
  int paced_frames_ = 0;
  std::optional<Backlog> backlog_;
};

}  // namespace mixcast
