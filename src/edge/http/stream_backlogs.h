#pragma once

#include <optional>
#include <vector>

#include "base/units.h"

namespace mixcast::stream {

// A new stream begins with seconds of video. Many at once would overflow an edge's line, and make its roots
// late, and with them everybody. So each waits its turn, and they go at the streams' share of the line
// (journal/one-line.md).
class Backlogs {
 public:
  using Id = std::uint64_t;
  // In the order in which they are served.
  enum class Need : std::uint8_t {
    kToGoOn,
    kFirstPicture,
    kBesideMesh,  // In a higher rung, for a page whose neighbors may yet bring the same.
  };

  struct Paces {
    Rate most;
    Rate beside_mesh;  // Repairs bring the same for less, so these leave them room.
    Rate live;         // What the streams take of either in any case.
  };

  // Until then, nothing waits.
  void set_paces(Instant now, const Paces& paces);
  // A greater need passes those that have not begun, but only for as long as they were promised at most.
  void add(Instant now, Id id, Need need, std::int64_t bytes);
  void remove(Id id);
  // For all that the streams send.
  void note_sent(Instant now, Id id, std::int64_t bytes);

  // Whose turn it is, if the line has time.
  [[nodiscard]] std::optional<Id> next(Instant now) const;
  // Live video goes before any backlog, but it too must not overflow the line.
  [[nodiscard]] bool has_time_for_live(Instant now) const;
  // Until a new one would begin.
  [[nodiscard]] Duration wait(Instant now, Need need) const;
  // A page that would wait for longer is better off at another edge.
  [[nodiscard]] static Duration longest_wait(Need need);

 private:
  struct Waiting {
    Id id = 0;
    Need need{};
    std::int64_t bytes = 0;
    Instant yields_until;
  };

  [[nodiscard]] std::vector<Waiting>::const_iterator place_for(Instant now, Need need) const;
  [[nodiscard]] Rate pace_of(Need need) const;
  [[nodiscard]] Rate pace() const {
    return pace_of(waiting_.empty() ? Need::kToGoOn : waiting_.front().need);
  }
  [[nodiscard]] std::int64_t unsent(Instant now) const;

  std::vector<Waiting> waiting_;  // In their turns.
  std::optional<Paces> paces_;
  std::int64_t unsent_ = 0;  // Of what has been handed on, if it left at pace().
  Instant counted_ = kLongAgo;
};

}  // namespace mixcast::stream
