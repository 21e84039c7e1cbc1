#pragma once

#include "protocol/mesh/neighbors/neighborhood.h"
#include "protocol/tracking/statement.h"

namespace mixcast {

// A host's side of the trackers' Ledger: it counts what each neighbor takes, writes the statements, and keeps
// the verdicts. A verdict stands until the next, so an outage of the trackers changes nobody's standing.
class Books {
 public:
  struct Record {
    NeighborId neighbor;
    PeerId peer{};
    Duration taken{};         // Of the stream, since it was last listed.
    std::uint8_t served = 0;  // Lanes.
    Instant listed = kLongAgo;
    Instant inquire_at = kNever;  // When to list it out of turn.
    std::optional<tracking::Verdict> verdict;
    Instant asked = kLongAgo;              // When the statement left that the verdict answers.
    std::array<std::uint16_t, 2> ports{};  // The last two at which trackers have seen it.
  };

  explicit Books(int max_links) : records_(max_links) {}

  [[nodiscard]] const Record& record(const Neighbor& neighbor) { return open(neighbor); }
  // `share` is the length of stream that the packet amounts to.
  void note_pushed(const Neighbor& to, Duration share) { open(to).taken += share; }
  // Asks about the neighbor at that time, without waiting for its turn.
  void inquire(const Neighbor& neighbor, Instant at);

  // `pace` shortens the period that the trackers ask for.
  [[nodiscard]] std::optional<tracking::Statement> poll_statement(Instant now,
                                                                  std::span<const Neighbor* const> neighbors,
                                                                  const tracking::Sources& sources, int pace);
  void handle_verdicts(Instant now, const tracking::Verdicts& verdicts);

  // On ourselves.
  [[nodiscard]] const tracking::Verdict& own() const { return own_; }
  [[nodiscard]] Duration period() const { return period_; }
  [[nodiscard]] Instant answered() const { return answered_; }

 private:
  struct Sent {
    int serial = -1;
    Instant at;
    std::vector<NeighborId> listed;
    bool answered = false;
  };
  struct Overdrawn {
    PeerId peer{};
    tracking::Verdict verdict;
  };

  void remember(const Record& record);
  void begin_round(Instant now, std::span<const Neighbor* const> neighbors);
  static bool list(Instant now, Record& record, tracking::Statement& statement, Sent& sent);
  Record& open(const Neighbor& neighbor);
  void close(Record& record);
  [[nodiscard]] bool renamed(const tracking::Sources& sources) const;

  std::vector<Record> records_;  // By link.
  std::vector<Record> closed_;   // Of links that have ended: leaving must not wipe the slate.
  // Nor must coming back, or a taker would get a first helping on each new link. The oldest is first.
  std::vector<Overdrawn> overdrawn_;
  std::array<Sent, 8> sent_;
  tracking::Sources named_;
  tracking::Verdict own_;
  int serial_ = 0;
  Duration period_ = 2s;
  Instant round_ = kLongAgo;  // When all last fell due.
  Instant stated_ = kLongAgo;
  Instant answered_ = kLongAgo;
  Instant next_inquiry_ = kNever;
  bool in_round_ = false;  // Some are still to be listed.
};

}  // namespace mixcast
