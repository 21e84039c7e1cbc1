#pragma once

#include <span>

#include "protocol/tracking/level.h"

namespace mixcast {

// Shares out a shard's uplink (journal/lending.md). Its *dependents* come first: captive viewers, and those
// who stay on the HTTP stream. They get the *lent rung*, which is the highest that all of them can have.
// Joiners' streams come next. What is left goes as *loans* to viewers whom the mesh could serve, and does not
// yet.
class Lending {
 public:
  // Of one rung. The counts are of whole streams.
  struct Load {
    Rate stream;  // With the overhead of its lanes.
    double roots = 0;
    double captives = 0;
    double loans = 0;
    int waiting_captives = 0;  // They have no lane yet.
  };
  struct Line {
    Rate capacity;
    Rate streams;               // What HTTP takes of it.
    double stream_viewers = 0;  // Those who stay there.
    int captives = 0;           // All in the shard, with those whom open viewers serve.
    int viewers = 0;
  };
  using Loads = std::array<Load, kMaxRungs + 1>;

  void update(Instant now, const Level& level, const Line& line, const Loads& loads);

  [[nodiscard]] Rung lent_rung() const { return lent_; }
  // The highest whose roots the edge can afford.
  [[nodiscard]] Rung top_rung() const { return top_; }
  [[nodiscard]] Rung lowest_rung() const { return lowest_; }
  // What roots, captive viewers and borrowers of the lowest rung take.
  [[nodiscard]] Rate committed() const { return committed_; }
  // What can be lent for good.
  [[nodiscard]] Rate credit() const { return credit_; }
  // For how many more dependents the uplink has room, at the lowest rung.
  [[nodiscard]] double room() const { return room_; }
  // Whether it has more of them than it would give lanes to.
  [[nodiscard]] bool is_full() const { return full_; }
  // How many streams of that rung may be booked.
  [[nodiscard]] double allowance(Rung rung, const Loads& loads) const;
  // Whether it makes new loans.
  [[nodiscard]] bool lends(const Loads& loads) const;
  // Whether it has lanes for a viewer that has no picture yet.
  [[nodiscard]] bool takes_joiners(const Loads& loads) const;

 private:
  void choose_top(const Level& level, double dependents, const Loads& loads);
  [[nodiscard]] double free_kbps(double share, const Loads& loads) const;

  Line line_;
  Rung top_ = kWholeStream;
  Rung lent_ = kWholeStream;
  Rung lowest_ = kWholeStream;
  Instant needed_ = kLongAgo;  // When no higher rung last fitted.
  Instant changed_ = kLongAgo;
  Rate committed_;
  Rate credit_;
  double room_ = 0;
  bool full_ = false;
};

// How many roots each lane is worth, in a rung under the top that so many take. It lives on carriers, whose
// trees are deep, and the loans that would flatten them end just when the edge is full.
[[nodiscard]] int roots_of_lower_rung(int takers, const Lending::Load& load, Rate uplink);

}  // namespace mixcast
