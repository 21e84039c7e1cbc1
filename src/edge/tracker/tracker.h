#pragma once

#include <memory>

#include "base/answer_budget.h"
#include "base/crypto/crypto.h"
#include "base/node.h"
#include "edge/tracker/bulletin_board.h"
#include "edge/tracker/door.h"
#include "edge/tracker/edge_directory.h"
#include "edge/tracker/ledger.h"
#include "edge/tracker/load.h"
#include "edge/tracker/roster.h"
#include "edge/tracker/seat_registry.h"
#include "edge/tracker/stranded.h"
#include "edge/tracker/ticket_desk.h"
#include "protocol/tracking/cookie_jar.h"
#include "protocol/tracking/event_state.h"
#include "protocol/tracking/origin_record.h"
#include "protocol/tracking/outbox.h"

namespace mixcast {

struct TrackerConfig {
  ChannelId channel{};
  EventTime wall_clock;  // This host's wall clock at `now`. It may be wrong.
  // Past either limit, joiners are told to retry.
  int joins_per_second = 25'000;
  int max_viewers = 500'000;
  // For one that shares its origin's port: that port as the audience reaches it.
  std::optional<Address> public_address;
  std::shared_ptr<AnswerBudget> budget;  // And what it may take of the origin's uplink.
  std::optional<PeerId> shard_relay;     // For one in an edge's shard: the relay behind the same port.
  bool in_house = false;                 // For a shard: its edge is.
  std::vector<Address> registries;       // For a shard: the link's trackers, at which it claims seats.
  std::optional<Key> secret;             // See ticket::own_trackers_secret(). By default a random one.
  std::optional<tracking::EdgeCredential> credential;  // With which it vouches for that key to the origin.
};

// A request from a host that has proved its address.
struct Visit {
  Instant time;
  bool goodbye = false;
  int viewers = 0;  // How many came to this tracker then.
  bool browser = false;
};

// Counts since the start.
struct TrackerStats {
  std::uint64_t requests = 0;
  std::uint64_t joins = 0;
  std::uint64_t refusals = 0;
  std::uint64_t referrals = 0;
  std::uint64_t introductions = 0;
  std::uint64_t errands = 0;         // Run for siblings.
  std::uint64_t bytes_sent = 0;      // Whole IP packets.
  std::uint64_t dropped = 0;         // Malformed, replayed and forged datagrams.
  std::uint64_t other_versions = 0;  // Questions in another version of the protocol.
  int browsers = 0;                  // Among the viewers, now.
  int browsers_elsewhere = 0;        // Those of them whose channel is to another tracker.
  bool knows_origin = false;
  std::optional<Visit> last_from_outside;
};

// Gives viewers the time, the beacon, candidates and introductions. It holds only what they and the origin
// soon tell it again. docs/spec/tracker.md describes the protocol.
//
// A native viewer talks to every tracker, and a browser to one, which copies what it hears to its *siblings*.
// So each of them knows the whole of the origin's mesh.
//
// While an edge has room, joiners are referred to it instead. Each of its shards has a tracker of its own,
// which knows only that shard's viewers.
class Tracker final : public Node {
 public:
  Tracker(Instant now, const Crypto& crypto, const TrackerConfig& config, const Seed& seed);

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void note_overhead(Instant now, std::size_t bytes) override;
  void handle_stop(Instant now) override;
  void forward(Instant now, const Address& browser, ByteView message) override;
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override;
  [[nodiscard]] bool finished() const override;

  // The host's clock may be set at any time.
  void set_wall_clock(Instant now, EventTime time) { origin_.set_wall_clock(now, time); }
  // Newcomers are told that the event has ended, if it has. Otherwise they wait for the next.
  void tell_latecomers() { origin_.tell_latecomers(); }
  // By their names, for as long as this tracker lives.
  void revoke_edges(const std::set<std::string>& names) { edges_.revoke(names); }
  void suspend_edges(const std::set<std::string>& names) { edges_.suspend(names); }
  void tell_edges(tracking::BulletinBoard::Posting posting) { board_.post(std::move(posting)); }

  // Every kFiguresPeriod, for one beside an origin: those of its web server.
  void set_site_figures(Instant now, tracking::Figures figures);

  // These are for a shard, which no origin announces to.
  void follow(Instant now, const EventState& event);
  void set_newest(Instant now, SegmentId newest);
  void set_level(Level level, bool one_quality);
  void set_edge_list(const tracking::EdgeList& list) { edge_list_ = list; }
  void set_in_house(tracking::InHouseList list) { in_house_ = std::move(list); }
  // For so many more joiners. Others are referred `elsewhere`, or else back to the link's trackers.
  // With a full uplink, so are captive viewers who have no video yet.
  void set_room(int joiners, std::vector<Address> elsewhere, bool uplink_full = false);
  // `steer` may change its members' grants, and they hear of that at once.
  void review_grants(Instant now, const std::function<void(std::span<tracking::Applicant>)>& steer);
  // Where joiners begin, and captive ones.
  void set_entry(Rung rung, Rung of_captives) { entry_ = {rung, of_captives}; }
  void refer_all(Instant now);
  [[nodiscard]] tracking::Verdicts hear_shard_relay(Instant now, const tracking::Statement& statement);

  [[nodiscard]] bool claims_at(const Address& host) const {
    return std::ranges::count(config_.registries, host) > 0;
  }
  [[nodiscard]] int room() const { return room_; }
  [[nodiscard]] int spare_lanes() const { return roster_.census().spare_lanes(); }
  [[nodiscard]] const tracking::EdgeDirectory& edges() const { return edges_; }
  // None unless an event is on.
  [[nodiscard]] std::optional<EventState> event_state(Instant now) const;
  // With the edges' audiences.
  [[nodiscard]] AudienceSummary audience() const;
  // Of the whole event.
  [[nodiscard]] Headcount headcount() const;
  // Those of each edge and each origin's web server, and our members'. No viewer is in two.
  [[nodiscard]] std::vector<tracking::NamedFigures> figures() const;
  [[nodiscard]] std::vector<tracking::LanReport> own_lans() const { return roster_.lans(); }
  [[nodiscard]] Experience own_experience() const { return {roster_.headcount(), roster_.totals()}; }
  [[nodiscard]] bool has_relay_at(const Address& ip) const { return roster_.has_relay_at(ip); }
  // Whether that host is in the audience. While no event is on, whoever waits for one is.
  [[nodiscard]] bool counts_in(Instant now, const Address& host) {
    return roster_.find(host) != nullptr || !origin_.on_air(now);
  }
  // The highest number that an origin has told of.
  [[nodiscard]] SegmentId published(Instant now) const { return origin_.status(now).published.value_or(0); }
  [[nodiscard]] Edition edition() const { return edition_of(origin_.beacon()); }
  [[nodiscard]] TrackerStats stats() const;
  // When the latest reply left whose cookie a viewer has echoed. One inside our own network proves nothing,
  // unless the whole event is on this machine.
  [[nodiscard]] Instant viewer_reached() const { return viewer_reached_; }

 private:
  using Request = tracking::Request;
  using Reply = tracking::Reply;
  struct Site {
    tracking::Figures figures;
    Instant heard;
  };

  void serve(Instant now, const Datagram& datagram, const std::optional<tracking::Message>& message);
  [[nodiscard]] bool is_proven(Instant now, const Address& from, const tracking::Message& message);
  void handle_announce(Instant now, const Datagram& datagram, const tracking::Announce& announce);
  void handle_request(Instant now, const Address& from, const Request& request);
  void handle_statement(Instant now, const Address& from, const tracking::Statement& statement);
  void tell_progress(Instant now, const Address& to, const tracking::Progress& question);
  void handle_edge(Instant now, const Address& from, const tracking::SignedEdgeReport& held);
  void handle_figures(Instant now, const Address& from, const tracking::SentFigures& sent);
  void sweep_sites(Instant now);
  void ask_for_edge_list(Instant now);
  void take_edge_list(const Address& from, const tracking::EdgeList& list);
  void show_edge_list(Instant now, tracking::Member& member);
  [[nodiscard]] std::optional<tracking::Referral> referral_from_shard(Instant now, const Address& from,
                                                                      const Request& request, bool proven);
  [[nodiscard]] std::optional<tracking::Referral> referral_to_shard(Instant now, const Address& from,
                                                                    const Request& request, bool proven);
  [[nodiscard]] std::optional<tracking::InHouseList::Shard> shard_inside(const Address& viewer,
                                                                         PeerId id) const;
  void send_inside(Instant now, tracking::Member& member);
  [[nodiscard]] bool refer(Instant now, const Address& from, const Request& request, Reply& reply);
  [[nodiscard]] std::optional<Address> draw_elsewhere();
  [[nodiscard]] tracking::Verdicts hear_origin(Instant now, const Address& from,
                                               const tracking::Statement& statement);
  void handle_copy(Instant now, const Address& sibling, const tracking::Copy& copy);
  [[nodiscard]] std::optional<tracking::Verdicts> hear_member(Instant now, const Address& from,
                                                              const tracking::Statement& statement);
  void handle_claims(Instant now, const Address& from, const tracking::SeatClaims& claims);
  [[nodiscard]] tracking::Refusal check_ticket(Instant now, const Address& from, const Request& request,
                                               Reply& reply);
  void release_seat(Instant now, const Address& member);
  [[nodiscard]] tracking::Request checked(Instant now, tracking::Request request);
  void dismiss(Instant now, const Address& member);
  void tell_siblings(Instant now, tracking::Copy copy);
  [[nodiscard]] bool is_sibling(std::uint64_t secret) const;
  [[nodiscard]] bool is_learning_seats(Instant now) const;
  void serve_stranger(Instant now, const Address& from, const Request& request, Reply& reply);
  void serve_member(Instant now, const Address& from, const Request& request, Reply& reply);
  void describe_event(Instant now, const Address& from, const Request& request, Reply& reply) const;
  void refuse(tracking::Refusal refusal, Reply& reply);
  [[nodiscard]] bool admit(Instant now, const Address& from, const Request& request);
  [[nodiscard]] tracking::Batch first_batch(Instant now, const Address& from,
                                            const tracking::Request& request);
  [[nodiscard]] tracking::Batch introduced_batch(Instant now, const Contact& caller, const Request& request,
                                                 std::size_t count, bool is_first);
  [[nodiscard]] std::vector<Address> strangers_for(Instant now, const Address& from, const Request& request);
  [[nodiscard]] std::vector<tracking::Member*> draw_reachable(Instant now, const Address& from,
                                                              const Request& request, std::size_t count);
  [[nodiscard]] Duration statement_period(Instant now) const;
  [[nodiscard]] bool has_room_for(const Address& address) const;
  [[nodiscard]] bool is_inside(const Address& address) const;
  void show_origin_at_tracker(Reply& reply) const;
  [[nodiscard]] bool offers_origin(Rung rung) const;
  [[nodiscard]] std::optional<Address> backup_for(const tracking::Member& member) const;
  [[nodiscard]] tracking::Grant grant_for(const Address& from, const Request& request) const;
  [[nodiscard]] Level level_for(const Address& from, const Request& request) const;
  [[nodiscard]] Rung rung_for(const Address& from, const Request& request) const;
  [[nodiscard]] tracking::Ledger& ledger_of(Rung rung);
  void introduce(Instant now, const Address& to, std::uint32_t token, const Contact& caller);
  void send(Instant now, const Address& to, const tracking::Message& message);

  const Crypto& crypto_;
  TrackerConfig config_;
  Random random_;
  tracking::CookieJar cookies_;
  tracking::OriginRecord origin_;
  tracking::TicketDesk desk_;
  std::optional<tracking::Vouch> vouch_;
  tracking::Door door_;
  tracking::SeatRegistry seats_;
  tracking::Roster roster_;
  tracking::Ledger ledger_;
  std::map<Rung, tracking::Ledger> rung_ledgers_;
  Level level_;
  Rate usual_claim_;      // Of an uplink, in a ladder.
  SegmentId newest_ = 0;  // That was pushed.
  std::pair<Rung, Rung> entry_{};
  bool one_quality_ = false;  // The origin has published without a ladder.
  tracking::Outbox outbox_;
  tracking::Load load_;
  FairRate copies_;
  tracking::EdgeDirectory edges_;
  std::map<Address, Site> sites_;  // By the tracker beside each.
  tracking::BulletinBoard board_;
  tracking::EdgeList edge_list_;
  tracking::InHouseList in_house_;  // In a shard.
  Instant asked_for_list_ = kLongAgo;
  TokenBucket moves_;  // Of members to edges.
  int room_ = 0;
  std::vector<Address> elsewhere_;
  tracking::Ledger::Voter shard_voter_;
  tracking::Stranded stranded_;
  bool draining_ = false;
  bool uplink_full_ = false;
  std::array<std::optional<Address>, 3> newest_members_;
  TrackerStats stats_;
  Instant first_announced_ = kNever;
  Instant viewer_reached_ = kLongAgo;
  Instant next_sweep_;
  bool stopped_ = false;
};

}  // namespace mixcast
