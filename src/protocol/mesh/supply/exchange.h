#pragma once

#include <functional>

#include "protocol/mesh/neighbors/pass_check.h"
#include "protocol/mesh/supply/audit.h"
#include "protocol/mesh/supply/conduct.h"
#include "protocol/mesh/supply/pusher.h"
#include "protocol/mesh/uplink/control_load.h"
#include "protocol/mesh/uplink/prober.h"

namespace mixcast {

// The way out, which a host's rungs share.
struct Egress {
  struct Counters {
    std::uint64_t coded_sent = 0;
    std::uint64_t bytes_sent = 0;
    std::uint64_t control_bytes = 0;
  };

  Egress(std::optional<Rate> known, std::optional<Rate> cap, const Transport& transport = kUdp)
      : uplink(known, cap, transport) {}

  Uplink uplink;
  ControlLoad control;
  Counters counters;
};

struct ExchangeConfig {
  std::optional<Rate> known_uplink;  // A server is told its own.
  std::optional<Rate> max_upload;
  // Only the origin has these: those that the organizer has named.
  std::optional<std::vector<Address>> relays;
  // Adds what the host wants from a neighbor to a status for it.
  std::function<void(Instant, NeighborId, wire::Status&)> add_orders;
  std::shared_ptr<Conduct> conduct;
  std::shared_ptr<Egress> egress;  // By default it has one of its own.
  bool is_edge = false;
};

// Enough for a server to fill its uplink with hosts that each take one lane, and for their standbys. The rest
// is for callers: when roots fail, a hundred of their receivers call at once.
constexpr int server_links(Rate uplink) {
  return std::clamp(static_cast<int>(uplink.to_kbps() / 180), 24, 8000) + 124;
}

// The giving half of a host, which the origin and a viewer have in common: it serves its neighbors from its
// store, over its uplink. It answers the messages that ask something of a host, and composes every datagram
// that goes over a link.
class Exchange {
 public:
  Exchange(const Crypto& crypto, Neighborhood& neighbors, const Store& store, Policy& policy,
           ExchangeConfig config, const Seed& seed);

  // Handles a datagram's messages as a supplier. If it returns their sender, the caller goes on as a
  // receiver.
  [[nodiscard]] const Neighbor* receive(Instant now, const Datagram& datagram, wire::Packet& packet);
  void tick(Instant now);
  void leave();

  void set_feed(wire::Lane lane, const Feed& feed) { supplier_.set_feed(lane, feed); }
  void limit_upload(std::optional<Rate> cap) { uplink_.set_cap(cap); }
  // The part of the uplink that this rung may book.
  void set_share(double share) { share_ = share; }
  // Of a host's rungs, exactly one measures the uplink.
  void set_measures(bool measures) { measures_ = measures; }
  // For a segment that has gained a row.
  void release(Instant now, HeldSegment& segment) { pusher_.release(now, segment); }

  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  // For a datagram that the host sends by other ways.
  void note_sent(Instant now, const Transmit& transmit);
  // See Node.
  void note_overhead(Instant now, std::size_t bytes);
  // Whether a push waits that many hang on.
  [[nodiscard]] bool feeds() const { return pusher_.feeds(); }
  // That push, whatever the pacer says. It is charged all the same.
  [[nodiscard]] std::optional<Transmit> poll_feed(Instant now, ByteSpan buffer);
  [[nodiscard]] Instant next_push() const {
    return pusher_.idle() && !uplink_.estimator().wants_load() ? kNever : uplink_.resume_at();
  }

  // To and from the trackers.
  [[nodiscard]] std::optional<tracking::Statement> poll_statement(Instant now,
                                                                  const tracking::Sources& sources);
  void handle_verdicts(Instant now, const tracking::Verdicts& verdicts) {
    books_.handle_verdicts(now, verdicts);
  }
  void note_cheat(Instant now) { audit_.note_cheat(now); }
  void set_credentials(const std::optional<ticket::PublicKeys>& keys, const ticket::SignedPass* own,
                       std::optional<EventTime> clock) {
    passes_.set_credentials(keys, own, clock);
  }

  [[nodiscard]] const Egress::Counters& counters() const { return counters_; }
  [[nodiscard]] const Supplier& supplier() const { return supplier_; }
  [[nodiscard]] const Uplink& uplink() const { return uplink_; }
  [[nodiscard]] const PassCheck& passes() const { return passes_; }

  [[nodiscard]] schedule::Solver solver() const {
    return config_.conduct ? config_.conduct->solver() : schedule::assign;
  }
  [[nodiscard]] bool mixes() const { return !config_.conduct || config_.conduct->mixes(); }
  // Whether new segments are reaching us or our neighbors. While the source is silent they still hold old
  // ones.
  [[nodiscard]] bool stream_moves(Instant now) const;
  // Nothing new comes, and no neighbor is well ahead of all that we have seen.
  [[nodiscard]] bool stream_stands(Instant now) const;
  [[nodiscard]] bool stream_in_reach(Instant now) const;
  // Whether control traffic is eating the upload that it is looking for. A hushed viewer searches less.
  [[nodiscard]] bool hushed() const { return hushed_; }

 private:
  void read_windows(Instant now);
  void handle(Instant now, Instant arrived, const Neighbor& from, const wire::Message& message);
  std::size_t count_sent(const Transmit& transmit);
  void handle_status(Instant now, Instant arrived, const Neighbor& from, const wire::Status& status);
  void handle_wish(const Neighbor& from, const wire::Wish& wish);
  void handle_introduce(const Neighbor& from, const wire::Introduce& request);

  [[nodiscard]] std::optional<Transmit> compose(Instant now, ByteSpan buffer);
  [[nodiscard]] std::optional<Transmit> poll_greeting(Instant now, ByteSpan buffer);
  [[nodiscard]] std::optional<Transmit> poll_control(Instant now, ByteSpan buffer);
  [[nodiscard]] std::optional<Transmit> poll_push(Instant now, ByteSpan buffer);
  [[nodiscard]] std::optional<Transmit> send_push(Instant now, const Push& push, ByteSpan buffer);
  void charge(Instant now, const Neighbor& to, const Transmit& transmit);
  void add_status(Instant now, const Neighbor& to, Writer& out, std::size_t room);
  // None if it did not fit.
  std::optional<wire::Status> write_status(Instant now, const Neighbor& to, Writer& out, std::size_t room);

  Neighborhood& neighbors_;
  const Store& store_;
  ExchangeConfig config_;
  PassCheck passes_;
  std::shared_ptr<Egress> egress_;
  Uplink& uplink_ = egress_->uplink;
  Books books_;
  Audit audit_;
  Supplier supplier_;
  Pusher pusher_;
  Prober prober_{neighbors_, uplink_};
  ControlLoad& control_ = egress_->control;
  Egress::Counters& counters_ = egress_->counters;
  Random random_;
  Instant windows_read_ = kLongAgo;
  Instant advanced_ = kLongAgo;  // When a neighbor last told of a newer segment.
  bool besieged_ = false;        // A server whose callers take too much of its uplink.
  bool hushed_ = false;
  bool measures_ = true;
  double share_ = 1;
};

}  // namespace mixcast
