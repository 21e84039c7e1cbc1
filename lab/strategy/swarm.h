#pragma once

#include <list>

#include "lab/strategy/policy.h"
#include "protocol/mesh/segments/store.h"
#include "protocol/mesh/uplink/uplink.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast::lab {

// Packets that are owed: one for each slot.
struct Job {
  Mate* to = nullptr;
  SegmentId segment = 0;
  std::uint64_t slots = 1;
  Instant turn;  // The earliest goes first.
  Instant expires;
  Note::Kind tag = Note::kPushed;
  bool plain = false;  // Slots are blocks, sent uncoded.
};

// What all rivals share, origin and viewer alike: neighbors, segments, and a paced uplink that works off
// jobs. Rivals meet only honest hosts, so they spend nothing on defence.
class Swarm {
 public:
  Swarm(const Channel& channel, const Strategy& strategy, std::optional<Rate> origin_uplink,
        const Seed& seed);

  void handle_datagram(Instant now, const Datagram& datagram, std::optional<EventTime> clock);
  void tick(Instant now, Duration delay);
  // The segment has been verified, or signed.
  void note_complete(Instant now, const HeldSegment& segment);
  void part(Instant now, Mate& mate);
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  void note_sent(Instant now, const Transmit& transmit);
  [[nodiscard]] bool cut_off(Instant now) const { return now - heard_ > 1s; }
  [[nodiscard]] Instant next_push() const {
    return jobs.empty() && !uplink.estimator().wants_load() ? kNever : uplink.resume_at();
  }

  [[nodiscard]] Rate stream_rate() const {
    return store.stream_rate() > Rate{} ? store.stream_rate() : Rate::kbps(2500);
  }
  // What an uplink has left for coded packets.
  [[nodiscard]] static Rate usable(Rate uplink) {
    return Rate::kbps(std::max(uplink.to_kbps() * 0.95 - 150, 100.0));
  }

  const Channel channel;
  const bool is_origin;
  Random random;
  Links links;
  Uplink uplink;
  Store store;
  std::list<Mate> mates;
  std::vector<Job> jobs;
  SegmentId floor = wire::kNoEnd;             // Nothing before this is wanted.
  std::vector<const HeldSegment*> completed;  // For the owner to take.
  std::vector<Contact> lost;                  // Likewise: neighbors that fell silent.
  ViewerStats stats;
  std::unique_ptr<Policy> policy;

 private:
  void open(Instant now, const LinkOpened& link);
  void forget(Mate& mate);
  void handle_message(Instant now, Mate& from, const wire::Message& message);
  void handle_note(Instant now, Instant arrived, Mate& from, const Note& note);
  void handle_coded(Instant now, Mate& from, const wire::Coded& packet, const Note& tag, EventTime clock);
  void post_status(Instant now, Mate& to);
  [[nodiscard]] std::optional<Transmit> poll_ping(Instant now, ByteSpan buffer);
  [[nodiscard]] std::optional<Transmit> poll_padding(Instant now, ByteSpan buffer);
  [[nodiscard]] std::optional<Transmit> push(Instant now, Job& job, ByteSpan buffer);
  Transmit seal(Instant now, Mate& to, ByteSpan buffer, const wire::Message* message, std::size_t bytes);
  void send_now(Instant now, Mate& to, const wire::Message& message, std::size_t bytes = 16);

  Held held_;
  SegmentId newest_ = 0;
  Instant heard_ = kLongAgo;
  std::deque<Instant> cooling_;                    // Seats of neighbors that have gone, by their last use.
  std::deque<std::pair<Transmit, Bytes>> sealed_;  // Reports of probes, and goodbyes.
};

}  // namespace mixcast::lab
