#pragma once

#include "origin/join/takes.h"
#include "origin/join/tie.h"

namespace mixcast::joiner {

// A shot in its scene.
struct Strip {
  const Take* take = nullptr;
  Shot shot;
  std::int64_t longest_step = 0;
  std::size_t scene = 0;
  std::int64_t shift = 0;  // From its timestamps to the scene's time.
  std::size_t proof = 0;   // Equal in strips that proved ties connect.

  [[nodiscard]] Side side() const { return {shot, take->pictures, take->remuxed}; }
};

// One take's copy of a picture.
struct Version {
  const Strip* strip = nullptr;
  const Picture* picture = nullptr;

  [[nodiscard]] const Take& take() const { return *strip->take; }
  [[nodiscard]] const Piece& piece() const { return take().piece_at(picture->video_begin); }
  [[nodiscard]] bool published() const { return piece().log->published(); }
  // The higher, the more it is the elected one: a later run's, then an earlier run's, and then a spare's.
  [[nodiscard]] SegmentId rank() const;
};

// One picture of the show.
struct Moment {
  std::int64_t time = 0;          // In its scene, in ticks.
  std::vector<Version> versions;  // The best comes first.
  bool goes_on = false;           // No frame is missing between it and the scene's next.

  [[nodiscard]] const Version& best() const { return versions.front(); }
  [[nodiscard]] const Version& elected() const {
    return *std::ranges::max_element(versions, {}, &Version::rank);
  }
  [[nodiscard]] std::size_t scene() const { return best().strip->scene; }
  [[nodiscard]] Duration born() const { return elected().picture->born; }
};

// The moments of one scene, in order. Each has the elected version, unless a take that is tied to it with
// proof has a better one.
[[nodiscard]] std::vector<Moment> moments_of(std::span<Strip* const> strips);

}  // namespace mixcast::joiner
