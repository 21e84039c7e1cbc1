#pragma once

#include "origin/join/moments.h"

namespace mixcast::joiner {

// Ties the takes' shots together. A *scene* is all shots that ties connect, so it has one axis of time.
class Scenes {
 public:
  // The takes must outlive it.
  explicit Scenes(const Takes& takes);

  // Each scene's moments, in order. Some are empty.
  [[nodiscard]] const std::vector<std::vector<Moment>>& all() const { return moments_; }
  [[nodiscard]] const std::vector<Strip*>& strips_in(std::size_t scene) const { return members_[scene]; }
  [[nodiscard]] const Strip& strip_of(const Picture& picture) const {
    return *strips_by_end_.upper_bound(&picture)->second;
  }
  // Where a successor has published pictures again though its splice says otherwise, and where a second
  // showing may have been taken for a late input.
  [[nodiscard]] const std::vector<Guess>& guesses() const { return guesses_; }
  // Nothing shows that two servers have stamped one picture differently.
  [[nodiscard]] bool share_timestamps() const { return share_timestamps_; }
  // The most by which the births of two tied shots differ, up to kMostSkew.
  [[nodiscard]] Duration skew() const { return skew_; }

 private:
  struct Link {
    enum class Ground { kContent, kSplice, kLikeness };

    Ground ground = Ground::kLikeness;
    Duration skew{};
    const Strip* one = nullptr;
    const Strip* other = nullptr;
    std::int64_t offset = 0;
  };

  // Between two takes.
  struct Ties {
    std::vector<Tie> all;
    std::vector<std::pair<const Strip*, const Strip*>> strips;
    std::optional<Tie> proved;  // The latest.
  };
  using TiesByTakes = std::map<std::pair<const Log*, const Log*>, Ties>;

  [[nodiscard]] TiesByTakes find_ties();
  void add_strip(const Take& take, Shot shot);
  void link_by_content(std::vector<Link>& links);
  void link_by_splices(std::vector<Link>& links);
  [[nodiscard]] bool is_ruled_out(const Strip& one, const Strip& other, const Tie& tie) const;
  [[nodiscard]] bool were_published_in_turn(const Strip& one, const Strip& other, std::int64_t offset) const;
  void note_repeat(const Strip& later, const Tie& tie);
  void doubt(const Strip& second, const Tie& tie);
  void unite(const Link& link);

  const Takes& takes_;
  std::deque<Strip> strips_;
  std::map<const Picture*, Strip*> strips_by_end_;
  std::vector<std::vector<Strip*>> members_;
  std::vector<std::vector<Moment>> moments_;
  std::vector<Guess> guesses_;
  bool share_timestamps_ = true;
  Duration skew_{};
};

}  // namespace mixcast::joiner
