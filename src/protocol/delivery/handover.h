#pragma once

#include <array>

#include "base/rung.h"
#include "base/segment.h"
#include "base/units.h"

namespace mixcast::delivery {

// For the page to hear of a hole, and for a stream to fill it.
inline constexpr Duration kOpening = 900ms;

// What the page's viewer last said of itself. By default there is none.
struct MeshStatus {
  // web/stream/rules.js has these in the same order.
  enum class State : std::uint8_t { kNoVideo, kLive, kRefused, kEnded, kBadLink };

  State state = State::kNoVideo;
  Instant heard = kLongAgo;     // From any host.
  Rung ceiling = kWholeStream;  // The highest rung that its wish and the downlink allow.
  bool connected = false;
  bool has_neighbors = false;
  // As viewer/wasm/stream_backing.h and edge_watch.h judge them.
  bool plays_streamed = false;
  bool is_stuck = false;
  bool line_is_full = false;
  bool edge_is_lost = false;
  Duration in_hand{};   // For which it can play on.
  SegmentId needs = 0;  // From where a stream is to go on, since it holds all before. 0 if it holds nothing.
  Instant told = kNever;  // When the page got this status. All else is as of then. Never, without a viewer.

  // Neighbors speak several times a second, with or without video.
  [[nodiscard]] bool is_cut_off(Instant now) const { return now - heard > 500ms || edge_is_lost; }
  // Most silences are hiccups of the page's own line, and end by themselves while the viewer still plays.
  [[nodiscard]] bool runs_dry(Instant now) const {
    return edge_is_lost || (is_cut_off(now) && in_hand < kOpening);
  }
  // Whether it can be trusted to bring the rest of a keyframe interval.
  [[nodiscard]] bool is_sound(Instant now) const { return !is_cut_off(now) && !is_stuck && !plays_streamed; }
};

// A viewer that has hung says nothing, so its last status would stand for ever.
class StatusWatch {
 public:
  // Ten times a second. Returns what that status is worth by now.
  [[nodiscard]] MeshStatus review(Instant now, MeshStatus status);

 private:
  Instant reviewed_ = kLongAgo;
  Instant told_ = kNever;
  Duration mute_for_{};  // While the page itself ran.
};

// Decides whether the mesh carries the video alone, so that the HTTP stream can be closed.
class Handover {
 public:
  struct Facts {
    bool is_served = false;  // By an edge.
    bool was_frozen = false;
    bool mesh_suffices = false;
  };

  // `luck` is from 0 to 1.
  Handover(Instant now, double luck);

  // Ten times a second.
  void review(Instant now, const MeshStatus& mesh, const Facts& facts);
  // The viewer has played again after a break.
  void note_resumed(Instant now);
  void note_viewer_left() { has_carried_ = false; }

  [[nodiscard]] bool carries() const { return carries_; }
  // Whether this viewer ever did.
  [[nodiscard]] bool has_carried() const { return has_carried_; }
  [[nodiscard]] Instant carried_at() const { return carried_; }
  [[nodiscard]] Instant live_at() const { return live_; }

 private:
  Duration patience_;
  Instant down_;
  Instant stuck_ = kLongAgo;
  Instant live_ = kLongAgo;
  Instant carried_ = kLongAgo;
  std::array<Instant, 2> breaks_{kLongAgo, kLongAgo};  // The last two, the older first.
  Instant lossy_until_ = kLongAgo;
  Duration next_loss_;
  bool carries_ = false;
  bool has_carried_ = false;
};

}  // namespace mixcast::delivery
