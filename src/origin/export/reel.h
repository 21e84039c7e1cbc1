#pragma once

#include "origin/export/rung_choice.h"

namespace mixcast {

// The groups of pictures that make up one video track of an export.
class Reel {
 public:
  // A time in which another rung has pictures, and this one has none.
  struct Lack {
    EventTime from;
    Duration length{};
    bool is_hole = false;  // It is more than a few frames, or than an encoder takes to start.
  };
  enum class Where { kBehindOpening, kEverywhere };

  Reel(std::span<const PictureGroup> groups, const Lineups& lineups,
       const std::function<bool(const Lineups::Role&)>& is_own);

  // Of its own pictures, by their timestamps.
  [[nodiscard]] std::vector<Lack> lacks() const;
  // Pictures that are made anew take the place of all from then on, and before `until`.
  void cover(std::int64_t from, std::int64_t until);
  // Where it has no video, the next lower rung than that place stands in, or else the next higher.
  void add_stand_ins(std::size_t place, Where where);

  // The groups with which the earliest other rung begins before this one's first picture.
  [[nodiscard]] std::set<std::size_t> earlier_opening() const;

  [[nodiscard]] const std::set<std::size_t>& chosen() const { return chosen_; }

 private:
  [[nodiscard]] bool decodes(std::size_t group) const;
  [[nodiscard]] bool is_covered(std::int64_t first, std::int64_t last) const;
  [[nodiscard]] bool has_room_for(std::size_t group) const;

  std::span<const PictureGroup> groups_;
  const Lineups& lineups_;
  std::set<std::size_t> chosen_;
  std::map<std::int64_t, std::int64_t> covered_;  // From each end to its beginning.
};

}  // namespace mixcast
