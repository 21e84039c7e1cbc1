#pragma once

#include <deque>
#include <optional>

#include "base/units.h"

namespace mixcast::ingest::whip {

// Keeps a publisher's sound beside its picture. Each track has its own RTP clock, to whose time this adds a
// delay. Delays only grow, so the track that is early waits, and neither is ever cut.
//
// Sender reports relate both clocks to the sender's. Some senders stamp a report late, so a track moves only
// if every recent report says that it is early. A browser's audio clock stands while it has no microphone,
// and the next report may be seconds away, so audio that resumes is placed by its arrival.
class LipSync {
 public:
  enum class Track : std::uint8_t { kVideo, kAudio };

  // `time` is by the track's own clock.
  void note_packet(Track track, Instant now, Duration time);
  // The sender's clock showed `sender_time` at `time`.
  void note_report(Track track, Duration sender_time, Duration time);
  void advance(Instant now);

  // Audio has come late. It must wait until it shows whether it was held up, or its clock has stood.
  [[nodiscard]] bool holds_audio() const { return pause_ && pause_->holds_audio; }
  [[nodiscard]] Duration delay(Track track) const { return (track == Track::kVideo ? video_ : audio_).delay; }

 private:
  struct Clock {
    Duration delay{};
    std::optional<Duration> lag;   // The latest packet's arrival less its time.
    std::deque<Duration> offsets;  // The sender's time less the track's, by the latest reports.
  };
  struct Pause {
    Instant judged_at;
    Duration audio_lag{};  // Before the pause.
    std::optional<Duration> video_lag;
    Duration audio_rise{};  // The least since the pause.
    Duration video_rise{};  // The most since the pause.
    bool holds_audio = false;
  };

  void follow_reports();

  Clock video_;
  Clock audio_;
  std::optional<Duration> video_lag_at_audio_;  // When the latest audio came.
  std::optional<Pause> pause_;
};

}  // namespace mixcast::ingest::whip
