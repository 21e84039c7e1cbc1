#pragma once

#include <deque>
#include "protocol/mesh/ladder/packer.h"
#include "protocol/mesh/ladder/piece_note.h"
#include "protocol/mesh/supply/exchange.h"
#include "protocol/mesh/supply/origin_policy.h"
#include "protocol/mesh/supply/surplus.h"

namespace mixcast {

// The origin's part in the mesh of one rung: it deals, signs and seals that rung's stream, and serves its
// roots.
class OriginSwarm {
 public:
  struct Context {
    EventTime clock;
    SegmentId run = 0;  // The first number of the origin's present run.
    std::optional<AudienceSummary> audience;
    Duration waited{};  // By how much the segment is older than its birth says.
  };

  OriginSwarm(const Channel& channel, const EventKey& key, std::shared_ptr<LinkTable> table,
              const ExchangeConfig& config, const Seed& seed, std::function<void(const Body&)> on_signed);

  // For every segment, pushed or not: what this rung has of it.
  void measure(EventTime born, std::size_t size);
  // For every segment in which any rung has video.
  void note_video(EventTime born, bool is_own);
  // For a standby, which books its uplink by the rate that it has measured.
  void expect_stream() { store_.hear_pace(stream_rate_, store_.interval()); }
  void recall_rate();
  void expect_roots(Instant now) { policy_.expect_roots(now); }

  // Without a ladder.
  Dealing publish(Instant now, const Segment& segment, const Context& context);
  void spread(Instant now, EventTime clock, const Segment& segment, const Dealing& dealing);
  // In a ladder. The version leaves with its piece.
  void publish(Instant now, const Segment& segment, const Version& version, const Context& context);
  void push_pieces(Instant now, Context context);
  void flush(Instant now, const Context& context);
  void end(Instant now, Segment marker, const Context& context);
  // A partner's note, for a standby and for a retired origin.
  void stand_by(PieceNote note);
  void pass_on(Instant now, EventTime clock, const PieceNote& note);
  [[nodiscard]] std::vector<PieceNote> take_notes() { return std::exchange(notes_, {}); }

  void handle_datagram(Instant now, const Datagram& datagram);
  void tick(Instant now);

  [[nodiscard]] Rung rung() const { return channel_.rung; }
  [[nodiscard]] Rate stream_rate() const { return stream_rate_; }
  // Before this, the rate may be a third too high.
  [[nodiscard]] bool rate_settled() const { return rate_known_; }
  // Whether its video comes whenever the other rungs' does. If all stop, they still carry the audio.
  [[nodiscard]] bool live() const;
  // In every lane.
  [[nodiscard]] bool has_roots() const;
  [[nodiscard]] const Neighborhood& neighbors() const { return neighbors_; }
  [[nodiscard]] Exchange& exchange() { return exchange_; }

 private:
  [[nodiscard]] SegmentId next_serial(SegmentId number, const Context& context) const;
  [[nodiscard]] Dealing deal(Instant now, const Segment& segment, const Context& context);
  [[nodiscard]] Rate measure_rate(const Segment& segment);
  void push(Instant now, EventTime clock, Body body);
  void note_piece(Instant now, const Segment& piece);
  void part_with_idlers(Instant now);

  const EventKey& key_;
  Channel channel_;
  Neighborhood neighbors_;
  Store store_;
  OriginPolicy policy_{neighbors_};
  Exchange exchange_;
  Packer packer_;
  std::function<void(const Body&)> on_signed_;

  SegmentId last_spread_ = 0;
  PieceNote newest_;  // Our own, or before the first of those a partner's.
  std::vector<PieceNote> notes_;
  Instant sends_pieces_until_ = kLongAgo;
  Duration waited_{};  // The most of any version in the packer.
  wire::Lane next_lane_ = 0;
  std::deque<std::pair<EventTime, std::size_t>> recent_sizes_;
  Rate stream_rate_;
  Burst burst_;
  EventTime last_dealt_;
  std::optional<EventTime> last_video_;
  Surplus surplus_;
  Instant next_parting_ = kLongAgo;
  bool small_rows_ = false;
  bool rate_known_ = false;
  Duration lacked_video_{};  // What other rungs have had since its own.
};

}  // namespace mixcast
