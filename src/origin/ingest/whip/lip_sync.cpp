#include "origin/ingest/whip/lip_sync.h"

#include <algorithm>

namespace mixcast::ingest::whip {
namespace {

constexpr Duration kShortestPause = 40ms;  // The reports mend a shorter one.
// Jitter often looks like a shorter one at first, and must not hold up the audio.
constexpr Duration kShortestHeldPause = 150ms;
constexpr Duration kTimeToCatchUp = 200ms;
constexpr std::size_t kRecentReports = 4;
constexpr Duration kUnnoticedSkew = 30ms;
// Reports that put the tracks further from where they arrive do not come from one clock.
constexpr Duration kMostSkew = 3s;

}  // namespace

void LipSync::note_packet(Track track, Instant now, Duration time) {
  const Duration lag = now.time_since_epoch() - time;
  if (track == Track::kVideo) {
    video_.lag = lag;
  } else {
    if (const Duration before = audio_.lag.value_or(lag); !holds_audio() && lag - before >= kShortestPause) {
      // Pauses that follow closely count as one.
      const Pause first = pause_.value_or(Pause{.audio_lag = before, .video_lag = video_lag_at_audio_});
      pause_ = Pause{.judged_at = now + kTimeToCatchUp,
                     .audio_lag = first.audio_lag,
                     .video_lag = first.video_lag,
                     .audio_rise = lag - first.audio_lag,
                     .video_rise = first.video_rise,
                     .holds_audio = lag - before >= kShortestHeldPause};
    }
    audio_.lag = lag;
    video_lag_at_audio_ = video_.lag;
  }
  if (!pause_) return;
  Pause& pause = *pause_;
  pause.audio_rise = std::min(pause.audio_rise, audio_.lag.value_or(lag) - pause.audio_lag);
  const Duration video_lag = video_.lag.value_or(lag);
  pause.video_rise = std::max(pause.video_rise, video_lag - pause.video_lag.value_or(video_lag));
}

void LipSync::note_report(Track track, Duration sender_time, Duration time) {
  std::deque<Duration>& offsets = (track == Track::kVideo ? video_ : audio_).offsets;
  offsets.push_back(sender_time - time);
  if (offsets.size() > kRecentReports) offsets.pop_front();
}

void LipSync::advance(Instant now) {
  if (pause_ && now >= pause_->judged_at) {
    const Pause pause = *pause_;
    pause_.reset();
    // A stall of the line, or of either host, makes the video late too.
    if (pause.audio_rise >= kShortestPause && pause.video_rise < pause.audio_rise / 2) {
      audio_.delay += pause.audio_rise;
      audio_.offsets.clear();
    }
  }
  if (!holds_audio()) follow_reports();
}

void LipSync::follow_reports() {
  if (video_.offsets.empty() || audio_.offsets.empty()) return;
  const auto audio = std::ranges::minmax(audio_.offsets);
  const auto video = std::ranges::minmax(video_.offsets);
  const Duration moved = audio_.delay - video_.delay;
  const bool all_agree =
      audio.min - video.max - moved > kUnnoticedSkew || audio.max - video.min - moved < -kUnnoticedSkew;
  const Duration wanted = audio.min - video.min;  // No report is stamped early.
  const Duration by_arrival = audio_.lag.value_or(0s) - video_.lag.value_or(0s);
  if (!all_agree || abs(wanted - by_arrival) >= kMostSkew) return;
  (wanted > moved ? audio_ : video_).delay += abs(wanted - moved);
  pause_.reset();  // It must not count twice.
}

}  // namespace mixcast::ingest::whip
