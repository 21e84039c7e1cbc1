#include "protocol/delivery/handover.h"

#include <algorithm>
#include <utility>

namespace mixcast::delivery {
namespace {

constexpr Duration kProven = 1000ms;  // For which the mesh has played before the edge is let go.
// A viewer that hears its neighbors is probably only waiting for the encoder, like everybody. They must not
// all ask at once.
constexpr Duration kLeastPatience = 1s;
constexpr Duration kPatienceSpread = 4s;
// A mesh that plays, but breaks off three times within this, gets the stream beside it for a while. That
// while doubles.
constexpr Duration kLossWindow = 20s;
constexpr Duration kLeastLoss = 30s;
constexpr Duration kMostLoss = 240s;

// A viewer tells its status ten times a second.
constexpr Duration kLongestMute = 500ms;
// After a longer step the page itself has stood still, and statuses may be waiting to be read.
constexpr Duration kLongestStep = 200ms;

}  // namespace

MeshStatus StatusWatch::review(Instant now, MeshStatus status) {
  const Duration step = std::min(now - std::exchange(reviewed_, now), kLongestStep);
  if (status.told == kNever) return status;
  mute_for_ = std::exchange(told_, status.told) == status.told ? mute_for_ + step : 0ms;
  if (mute_for_ > kLongestMute) {
    if (status.state == MeshStatus::State::kLive) status.state = MeshStatus::State::kNoVideo;
    // What it holds is out of reach.
    status.in_hand = 0ms;
    status.needs = 0;
    status.line_is_full = false;
  } else if (status.heard != kLongAgo) {
    status.heard += now - status.told;
  }
  return status;
}

Handover::Handover(Instant now, double luck)
    : patience_(kLeastPatience + from_ms(to_ms(kPatienceSpread) * luck)),
      down_(now),
      next_loss_(kLeastLoss) {}

void Handover::review(Instant now, const MeshStatus& mesh, const Facts& facts) {
  const bool is_live = mesh.state == MeshStatus::State::kLive;
  const bool is_lost = carries_ ? mesh.runs_dry(now) : mesh.is_cut_off(now);
  const bool fails = is_lost || facts.was_frozen || mesh.is_stuck || now < lossy_until_;
  if (is_live) live_ = now;
  if (mesh.is_stuck) stuck_ = now;
  if (!is_live || mesh.plays_streamed || fails) down_ = now;
  // After a fault the viewer goes on at once, but has no picture until a keyframe. An edge has the one
  // before. A viewer that was stuck proves itself even while no edge serves, or each flicker would cost the
  // edges two requests.
  const bool is_proven = now - down_ > (facts.is_served ? kProven : 0ms) && now - stuck_ > kProven;
  carries_ = carries_ || (is_proven && facts.mesh_suffices);
  if (fails || now - live_ > patience_) carries_ = false;
  if (!carries_) return;
  has_carried_ = true;
  carried_ = now;
}

void Handover::note_resumed(Instant now) {
  const bool is_third = now - breaks_[0] < kLossWindow;
  breaks_ = {breaks_[1], now};
  if (!is_third || now < lossy_until_) return;
  breaks_ = {kLongAgo, kLongAgo};
  lossy_until_ = now + next_loss_;
  next_loss_ = std::min(2 * next_loss_, kMostLoss);
}

}  // namespace mixcast::delivery
