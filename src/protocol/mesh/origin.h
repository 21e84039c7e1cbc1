#pragma once

#include <map>

#include "base/node.h"
#include "base/segment.h"
#include "media/chunker.h"
#include "protocol/mesh/ladder/steering.h"
#include "protocol/mesh/origin_swarm.h"
#include "protocol/tracking/announcer/announcer.h"

namespace mixcast {

struct OriginConfig {
  AnnouncerConfig event;
  Rate uplink;
  std::vector<Address> relays;  // Served first, from any port.
  bool omit_media = false;      // For simulations: segments are manifests that stand for their media.
  std::function<void(const Body&)>
      on_signed;  // Optional. With each segment that is pushed, unless there is a ladder. It must not block.
  std::vector<std::string> rung_names;  // For the driver: of the input's programs, if they are a ladder.
};

struct OriginStats {
  std::uint64_t published = 0;
  std::uint64_t coded_sent = 0;
  std::uint64_t bytes_sent = 0;  // Whole IP packets.
  std::uint64_t dropped = 0;     // Malformed, replayed and forged datagrams.
  int neighbors = 0;
  Rate stream_rate;
  std::optional<AudienceSummary> audience;  // As the tracker that knows the most viewers sees it.
  std::optional<Address> rival;             // Of another origin with this key.
  std::vector<Address> silent_trackers;
};

// The driver takes each cut through number(), makes the segment durable, and only then calls publish().
class Origin final : public Node {
 public:
  Origin(Instant now, const Crypto& crypto, OriginConfig config, const Seed& seed);

  // Whether a safe first number is known.
  [[nodiscard]] bool ready() const { return announcer_.first_segment().has_value(); }
  // Numbers must not run ahead of the event clock's milliseconds, however fast the input comes (see
  // SegmentId).
  [[nodiscard]] Instant next_number_at() const;
  // Before the publish() of the first switch point that has these rungs. It must not get shorter.
  void set_ladder(Instant now, const Ladder& ladder);
  // Only when ready().
  [[nodiscard]] Segment number(Cut cut);
  // In the order of their numbers. What is too old to play is only for the archive.
  // In a ladder, `versions` has one for each rung.
  std::optional<Dealing> publish(Instant now, const Segment& segment, std::span<const Version> versions = {});
  // A partner's newest. A standby learns the stream's rate from it. A retired origin also pushes it, so that
  // its roots can move to the successor without a gap.
  void follow(Instant now, const Segment& segment);
  // How a partner has pushed that segment. HLS chunks keep its numbers after a takeover.
  void follow(SegmentId id, const Dealing& dealing) {
    if (dealing.chunk && !ready()) chunker_.align(id, *dealing.chunk);
  }
  // In a ladder: the encoded PieceNotes for its partners, and one from a partner.
  [[nodiscard]] std::vector<Bytes> take_piece_notes();
  void handle_piece_note(Instant now, ByteView encoded);
  // For a lone origin that restarts. HLS chunks are numbered on from there.
  void resume_chunks(const ChunkMark& last) { chunker_.resume(last); }
  // For one that is elected. See Announcer.
  void appoint(Instant now, const Appointment& appointment) { announcer_.appoint(now, appointment); }
  void note_moment(Instant now, EventTime time) { announcer_.note_moment(now, time); }
  void leap(Instant now) { announcer_.leap(now); }
  // Its segments' births go on from its predecessor's last.
  void date_after(EventTime born) { last_born_ = std::max(last_born_, born); }
  // For one whose predecessor has failed. Nothing is pushed before the first keyframe born after `birth`,
  // nor, until `patience_ends`, before every lane has a root.
  void start_afresh(Instant birth, Instant patience_ends);
  // Instead, for one whose stream goes on from its predecessor's last frame.
  void go_on(Instant now) {
    for (const auto& swarm : swarms_) swarm->expect_roots(now);
  }
  // The highest that a successor must not use.
  [[nodiscard]] SegmentId last_number() const {
    return std::max(last_number_, announcer_.first_segment().value_or(0));
  }
  // After the last publish(): another has been elected. This one serves on while it sends its neighbors
  // there.
  void retire(Instant now);
  // After the last publish(). The origin serves what viewers still need, and is then finished().
  // Tells the trackers, so that a later run on an old disk can learn what it lacks.
  void tell_trackers(SegmentId published) { announcer_.note_published(published); }
  void end_event(Instant now);

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override;
  void set_wall_clock(Instant now, EventTime time) { announcer_.set_wall_clock(now, time); }
  void note_overhead(Instant now, std::size_t bytes) override {
    swarms_.front()->exchange().note_overhead(now, bytes);
  }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool finished() const override { return finished_; }

  [[nodiscard]] std::optional<std::string> poll_warning();
  [[nodiscard]] OriginStats stats() const;
  [[nodiscard]] std::optional<Duration> fixed_delay() const { return fixed_delay_; }
  [[nodiscard]] bool has_neighbors() const {
    return std::ranges::any_of(swarms_, [](const auto& swarm) { return swarm->neighbors().size() > 0; });
  }
  [[nodiscard]] Instant neighbor_heard() const { return table_->heard; }
  // So much of the uplink carries HTTP streams, and the mesh books only the rest.
  void set_aside(Rate rate);
  void set_revoked_edges(std::vector<std::uint64_t> tags) { announcer_.set_revoked_edges(std::move(tags)); }
  [[nodiscard]] const Announcer& announcer() const { return announcer_; }

 private:
  [[nodiscard]] SegmentId next_number() const;
  [[nodiscard]] bool has_ladder() const { return !ladder_.empty(); }
  [[nodiscard]] const Egress& egress() const { return *exchange_config_.egress; }
  // The first, if there is none in that rung.
  [[nodiscard]] OriginSwarm& swarm_for(std::optional<Rung> rung) const;
  [[nodiscard]] OriginSwarm::Context context(Instant now, Duration waited = {}) const;
  void add_swarm(Rung rung);
  void measure(const Segment& segment, std::span<const Version> versions);
  void steer(Instant now);
  [[nodiscard]] Duration oldest_pushed() const;
  [[nodiscard]] bool awaits_roots(Instant now) const;
  void knock_at_roots(Instant now);

  std::function<void(const Body&)> on_signed_;
  EventKey key_;
  Channel channel_;
  std::optional<Duration> fixed_delay_;
  Duration delay_;
  Seed seed_;
  std::shared_ptr<LinkTable> table_;
  ExchangeConfig exchange_config_;
  std::vector<std::unique_ptr<OriginSwarm>> swarms_;  // One for each rung, or one for the whole stream.
  std::size_t turn_ = 0;                              // They send in turn.
  Ladder ladder_;
  Steering steering_;
  Chunker chunker_;
  Announcer announcer_;

  SegmentId last_number_ = 0;
  EventTime last_born_;
  std::map<SegmentId, Duration> waited_;  // Of those that are not published yet, and are dated too young.
  std::optional<EventTime> withheld_until_;
  Instant await_roots_until_ = kLongAgo;
  std::uint64_t published_ = 0;
  double mesh_share_ = 1;
  Rate known_uplink_;  // As the organizer said, or was last warned.

  Instant next_tick_;
  Instant next_steering_ = kLongAgo;
  Instant next_knock_ = kNever;
  Instant stop_at_ = kNever;
  bool stopping_ = false;
  bool finished_ = false;
};

}  // namespace mixcast
