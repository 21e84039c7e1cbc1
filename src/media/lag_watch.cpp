#include "media/lag_watch.h"

#include <algorithm>
#include <utility>

#include "media/ts_packet.h"

namespace mixcast {
namespace {

constexpr Duration kMostInnocentLag = 1500ms;
constexpr Duration kLagOfASlowSource = 500ms;  // Is left unforgiven, so that it does not seem to keep pace.
constexpr Duration kJitter = 30ms;
constexpr Duration kProof = 3s;  // For which the lag must stand still, or the timestamps keep pace.
constexpr int kReturns = 2;      // To one floor, each at least this long after the last.
constexpr Duration kReturnSpacing = 400ms;
constexpr Duration kDeepestSwing = 4s;   // Between two returns.
constexpr Duration kLongestSwing = 12s;  // A longer one is no keyframe's, but a queue that fills and drains.
// A line that is recovering can carry just the stream's rate for seconds.
constexpr Duration kLongestProof = 20s;
constexpr Duration kGain = 100ms;
constexpr std::size_t kRecentFrames = 4096;
constexpr int kMostFramesWithoutTime = 50;
constexpr int kTimePerDrift = 5000;  // Two crystals differ by at most 200 ppm.

}  // namespace

bool LagWatch::handle_frame(Instant now, std::optional<std::int64_t> dts, Instant born, Queue queue) {
  const Duration step{dts && dts_ ? ticks_between(*dts_, *dts) * 1'000'000 / kTsTicksPerSecond : 0};
  frames_without_time_ = step == 0s ? frames_without_time_ + 1 : 0;
  if (!dts_ || step < -1s || frames_without_time_ > kMostFramesWithoutTime) {
    *this = {};
    dts_ = dts;
    began_ = due_ = born_ = now;
    recent_.push_back({now, 0s});
    return false;
  }
  if (step == 0s) return false;
  dts_ = dts;
  due_ += step;
  forgiven_ = std::max<Duration>(forgiven_ - step / kTimePerDrift, 0s);
  // Only this frame shows whether the one before was at a floor.
  const bool forgiven =
      now - due_ >= recent_.back().lag && recent_.back().lag > 0s &&
      (stands_still(now, queue) || (queue != Queue::kCertain && resumes_its_batches(now - due_)));
  const bool is_live_again = forgiven && behind_ && recent_.back().lag > kGain;
  if (forgiven) forgive(recent_.back().lag);
  if (due_ >= now) forgive(now - due_);

  const Duration lag = now - due_;
  if (const Duration pause = lag - recent_.back().lag; pause > longest_pause_) {
    longest_pause_ = pause;
    after_pause_ = lag;
    has_gained_ = false;
  }
  has_gained_ = has_gained_ || lag < after_pause_ - kGain;
  recent_.push_back({now, lag});
  if (recent_.size() > kRecentFrames) recent_.pop_front();

  behind_ = believed_ && (lag > kMostInnocentLag || (behind_ && born_ + step < now));
  born_ = behind_ ? std::min(born, born_ + step) : born;
  return is_live_again;
}

void LagWatch::suggest_live() {
  if (behind_ && !has_gained_ && after_pause_ - longest_pause_ < kMostInnocentLag &&
      recent_.back().lag < after_pause_ + kGain)
    forgive(after_pause_);
}

void LagWatch::declare_live() {
  if (behind_) forgive(std::max<Duration>(recent_.back().lag - kLagOfASlowSource, 0s));
}

bool LagWatch::keeps_pace() const { return recent_.empty() || recent_.back().lag <= kJitter; }

std::optional<Instant> LagWatch::latest_birth() const {
  return behind_ ? std::optional{born_} : std::nullopt;
}

// The older the video would be, the more proof it takes, unless one pause explains the lag. On a busy line,
// what looks like a short pause is a keyframe's passage.
bool LagWatch::stands_still(Instant now, Queue queue) const {
  const Sample& floor = recent_.back();
  const bool only_paused = (behind_ || queue == Queue::kUnknown) && floor.lag <= longest_pause_ + kGain &&
                           after_pause_ - longest_pause_ < kMostInnocentLag && longest_pause_ > kGain;
  const Duration usual_proof =
      only_paused ? 0s
                  : std::clamp(floor.lag, queue == Queue::kLikely ? kLongestProof : kProof, kLongestProof);
  const Duration proof = queue == Queue::kCertain ? kLongestProof : usual_proof;
  Instant returned = floor.at;
  int returns = 0;
  for (auto later = recent_.rbegin(), each = later + 1; each != recent_.rend(); ++later, ++each) {
    const Duration above = each->lag - floor.lag;
    if (above < -kJitter || above > kDeepestSwing || returned - each->at > kLongestSwing) return false;
    if (above > kJitter || each->lag > later->lag || returned - each->at < kReturnSpacing) continue;
    returned = each->at;
    if (++returns >= kReturns && now - returned >= proof) return true;
  }
  return false;
}

// After a pause it has written one batch of the usual length, and has then been idle for the usual time.
bool LagWatch::resumes_its_batches(Duration lag) const {
  return behind_ && batch_pause_ >= kReturnSpacing && after_pause_ - longest_pause_ <= kGain &&
         abs(lag - after_pause_) <= kGain && abs(lag - recent_.back().lag - batch_pause_) <= kGain;
}

void LagWatch::forgive(Duration lag) {
  if (longest_pause_ > 0s && lag <= kGain) batch_pause_ = longest_pause_;
  due_ += lag;
  const Duration paused =
      longest_pause_ > kMostInnocentLag ? std::clamp<Duration>(lag, 0s, longest_pause_) : 0s;
  forgiven_ = std::max<Duration>(forgiven_ + lag - paused, 0s);
  born_ = std::max(born_, recent_.back().at - recent_.back().lag + lag);
  for (Sample& each : recent_) each.lag -= lag;
  longest_pause_ = 0s;
  believed_ = believed_ || recent_.back().at - began_ >= kProof;
  behind_ = false;
}

}  // namespace mixcast
