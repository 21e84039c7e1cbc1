#pragma once

#include "origin/join/scenes.h"

namespace mixcast::joiner {

// Tells which of two scenes' moments came first. No tie connects them, so it goes by the first of these that
// knows: one take that has both, their numbers, timestamps that all servers got alike, and their births.
class Order {
 public:
  struct Answer {
    bool before = false;
    bool certain = true;
  };

  Order(const Takes& takes, const Scenes& scenes) : takes_(takes), scenes_(scenes) {}

  [[nodiscard]] Answer compare(const Moment& one, const Moment& other);
  // In ticks, if the timestamps tell.
  [[nodiscard]] std::optional<std::int64_t> step(const Moment& from, const Moment& to);
  // The moments of all scenes. Those that ran at the same time are interleaved.
  [[nodiscard]] std::vector<const Moment*> merge();

 private:
  // Whether one take goes from a scene to another, and what its timestamps do there.
  enum class Lead { kNone, kGoesOn, kStepsBack };

  [[nodiscard]] bool precedes(const Moment& first, const Moment& second) const;
  [[nodiscard]] bool may_precede(std::size_t scene, std::size_t other) const;
  [[nodiscard]] bool leaves_room(const Strip& first, const Strip& second) const;
  [[nodiscard]] Lead lead_from(std::size_t scene, std::size_t other);

  const Takes& takes_;
  const Scenes& scenes_;
  std::map<std::pair<std::size_t, std::size_t>, Lead> leads_;
  std::map<std::pair<const Strip*, const Strip*>, std::optional<std::int64_t>> offsets_;
};

}  // namespace mixcast::joiner
