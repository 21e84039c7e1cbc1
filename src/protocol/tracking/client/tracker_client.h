#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/crypto/crypto.h"
#include "base/node.h"
#include "protocol/tracking/beacon.h"
#include "protocol/tracking/client/backup_shard.h"
#include "protocol/tracking/client/homing.h"
#include "protocol/tracking/client/nat_detector.h"
#include "protocol/tracking/client/tracker_session.h"
#include "protocol/tracking/client/wallet.h"
#include "protocol/tracking/clock_bounds.h"
#include "protocol/tracking/event_state.h"
#include "protocol/tracking/presence.h"

namespace mixcast {

// Hosts to dial. Each has been told to punch toward us, if it needs to.
struct Candidates {
  std::vector<Contact> contacts;
  Address tracker;
  Rung rung = kWholeStream;
  bool in_lan = false;  // It has answered a Hail.
};
// A host that is about to dial us.
struct Introduction {
  Contact caller;
};
// Only a joiner that has had no candidates yet is told this. It is repeated for as long as that lasts.
struct RetryLater {
  Duration after{};
  std::string reason;
};
using TrackerNews = std::variant<Candidates, Introduction, RetryLater, tracking::Verdicts>;

// A viewer's dealings with its trackers, and its reading of the event clock.
class TrackerClient {
 public:
  TrackerClient(Instant now, const Crypto& crypto, const ChannelId& channel,
                const std::vector<Address>& trackers, PeerId self, const Seed& seed);

  void set_ticket(std::string ticket) { wallet_.set_ticket(std::move(ticket)); }
  // For a browser, before anything is sent: see Homing.
  void keep_to_one_tracker(Instant now);
  void set_presence(const Presence& presence);
  // From its first picture on, which took `start`.
  void set_viewing(Duration start, const Viewing& viewing) {
    own_extras().start = start;
    own_extras().viewing = viewing;
  }
  void set_http_viewers(int count) { presence_.http_viewers = count; }
  // That of our own socket, at which viewers in our LAN may hail us.
  void set_lan_port(std::uint16_t port) { lan_port_ = port; }
  // The outer end of the port that the home's router has opened for us, if any.
  void set_mapping(const std::optional<Address>& outer);
  // Only a browser calls this, and from the start. Each of its channels has a port of its own, so the
  // addresses at which the trackers see it tell nothing of its NAT.
  void set_reaches_browsers(bool reaches);
  // Safe to call at any rate: it paces and repeats its own requests. A new client asks by itself.
  void want_candidates(Instant now);
  // Safe to call at any rate.
  void want_backup_edge(Instant now) {
    if (backup()) backup()->want_relay(now);
  }
  // The rung in which candidates are wanted from now on.
  void seek_rung(Instant now, Rung rung);
  // For one that the origin has stopped feeding. If no tracker answers, this asks the origin's own address
  // whether a new run has begun there (see LastResort).
  void miss_origin(Instant now);
  // For one that the origin feeds: asks the trackers whether there is a new one. Safe to call at any rate.
  void check_origin(Instant now);
  // A verified segment proves that the event clock has reached its birth.
  void note_birth(Instant now, EventTime born);
  // Of a verified segment. It tells an origin that has lost its disk how far it had come.
  void keep_receipt(const Receipt& receipt);
  // A neighbor has the stream, so the tracker that led us to it has done its part.
  void note_stream_in_reach(Instant now);
  // Our edge has no stream, and its backup has.
  void move_to_backup(Instant now);
  // Of all that leaves our port, since it opens our NAT to that address.
  void note_sent(Instant now, const Address& to) { nat_.note_sent(now, to); }
  // Sends it once to each tracker that knows us.
  void state(tracking::Statement statement);
  // Tells the trackers to forget us.
  void leave(Instant now);

  // A replaced origin knocks at its neighbors, so that they ask the trackers. Anybody can forge that, so
  // others ignore it.
  void set_beside_origin(bool beside) { beside_origin_ = beside; }

  void handle_datagram(Instant now, const Datagram& datagram);
  void handle_wakeup(Instant now);
  [[nodiscard]] std::optional<TrackerNews> poll_news();
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  [[nodiscard]] Instant next_wakeup() const { return next_wakeup_; }

  // Both are known before the first Candidates, and stay known.
  [[nodiscard]] const std::optional<Beacon>& beacon() const { return beacon_; }
  [[nodiscard]] std::optional<EventTime> event_time(Instant now) const {
    return clock_.known() ? std::optional{clock_.estimate(now)} : std::nullopt;
  }
  // It has no rungs until a tracker has told of one.
  [[nodiscard]] const Level& level() const { return extras().level; }
  // By how much the event clock may be ahead of event_time(). Only if that is known.
  [[nodiscard]] Duration clock_doubt(Instant now) const { return clock_.latest(now) - clock_.estimate(now); }
  // Where the trackers last saw the origin.
  [[nodiscard]] std::optional<Contact> origin() const;
  // The relay of the shard that we are at, if any.
  [[nodiscard]] std::optional<Contact> edge() const { return referrals_ ? referrals_->edge : std::nullopt; }
  // That of its backup, once it has been wanted.
  [[nodiscard]] std::optional<Contact> backup_edge() const {
    return backup() ? backup()->relay() : std::nullopt;
  }
  // Whether that is the origin, or the relay of our shard or of its backup.
  [[nodiscard]] bool is_server(PeerId peer) const {
    const auto is_it = [&](const std::optional<Contact>& shard) { return shard && shard->id == peer; };
    return (beacon() && beacon()->origin == peer) || is_it(edge()) || is_it(backup_edge());
  }
  // The shard that we are at, or were last referred to.
  [[nodiscard]] std::optional<Address> shard() const { return referrals_ ? referrals_->shard : std::nullopt; }
  [[nodiscard]] std::optional<EventState> event_state(Instant now) const;
  [[nodiscard]] const Crypto& crypto() const { return *crypto_; }
  [[nodiscard]] std::uint64_t dropped() const { return dropped_; }
  [[nodiscard]] const tracking::Wallet& wallet() const { return wallet_; }
  // Whether a tracker has found no room for our `net_rate` under the organizer's cap.
  [[nodiscard]] bool net_closed() const { return net_closed_; }
  [[nodiscard]] Reach reach() const;
  [[nodiscard]] std::optional<Whereabouts> place() const;
  [[nodiscard]] Duration last_round_trip() const { return last_round_trip_; }
  // When the request for candidates before the latest one left, if no answer followed it. Otherwise kNever.
  [[nodiscard]] Instant last_unanswered() const { return last_unanswered_; }
  // In plain words, if the last answer was in another version of the protocol.
  [[nodiscard]] const std::optional<std::string>& version_mismatch() const {
    return extras().version_mismatch;
  }
  // Since a tracker or the origin last answered. Zero if none ever has.
  [[nodiscard]] Duration silence(Instant now) const { return heard_ == kNever ? 0ms : now - heard_; }

 private:
  static constexpr Duration kQuickRetry = 150ms;
  static constexpr Duration kFedFor = 500ms;

  using Reply = tracking::Reply;
  // What a client does not have at first.
  struct Extras {
    Level level;
    SegmentId level_run = 0;
    // What its shard last heard, and when it was last told out of turn.
    bool told_suffers = false;
    Rate told_uplink;
    Instant alarmed = kLongAgo;
    Instant asked_for_level = kLongAgo;
    std::optional<std::string> version_mismatch;
    Duration start{};
    Viewing viewing;
    std::vector<std::pair<Address, tracking::Hail>> hails;  // To be sent.
    std::vector<tracking::TrackerSession> goodbyes;         // Likewise.
  };
  struct Receipts {
    Receipt highest;
    Receipt earlier;  // The last of the run before.
  };
  struct Referrals {
    std::vector<tracking::TrackerSession> entry;  // With the link's trackers, as they were at the first.
    std::optional<Address> shard;
    std::optional<Contact> edge;
    std::optional<tracking::TrackerSession> membership;  // With the shard that last admitted us.
    std::optional<tracking::BackupShard> backup;
    std::optional<Address> seen_by_referrer;
    bool seen_at_other_ports = false;  // By the referrer and the shard.
    std::optional<EventTime> vouched;  // When the origin or a tracker of the link last spoke for the shard.
    Instant doubted_until = kLongAgo;
    bool in_house = false;  // `edge` is.

    [[nodiscard]] bool is_entry(const Address& tracker) const {
      if (entry.empty()) return tracker != shard;  // Its page has led it to the shard.
      return std::ranges::count(entry, tracker, &tracking::TrackerSession::address) > 0;
    }
  };

  void follow_referral(Instant now, tracking::TrackerSession& from, const tracking::Referral& referral);
  [[nodiscard]] bool take_edge_list(Instant now, const Address& shard, const tracking::EdgeList& list);
  void check_edge(Instant now);
  [[nodiscard]] tracking::BackupShard* backup() const {
    return referrals_ && referrals_->backup ? &*referrals_->backup : nullptr;
  }
  void note_shard(const Address& shard, const Reply& reply);
  void note_membership(Instant now, const Address& tracker, bool is_shard);
  void note_home(Instant now, const Address& tracker, const Reply& reply);
  [[nodiscard]] bool handle_message(Instant now, const Datagram& datagram, tracking::Message& message);
  [[nodiscard]] bool handle_reply(Instant now, Instant arrived, tracking::TrackerSession& session,
                                  Reply& reply);
  [[nodiscard]] bool handle_origin_reply(const Datagram& datagram, Reply& reply);
  void learn_event(Instant sent, Instant arrived, const Reply& reply);
  void note_new_run(const Beacon& beacon);
  void take_batch(Instant now, const Address& tracker, Reply& reply);
  void hail(const std::vector<Contact>& hosts);
  [[nodiscard]] bool handle_hail(const Address& from, const tracking::Hail& hail);
  void note_knock(Instant now, const Address& from);
  void note_version(const Datagram& datagram);
  [[nodiscard]] std::optional<std::uint16_t> mapped_port() const;
  void ask(Instant now);
  [[nodiscard]] Instant next_ask() const;
  void report_refusal(Instant now);
  [[nodiscard]] tracking::Request request_for(Instant now, tracking::TrackerSession& session);
  [[nodiscard]] tracking::Retelling retelling(Instant now) const;
  [[nodiscard]] std::optional<Receipt> highest_receipt() const {
    return receipts_ ? std::optional{receipts_->highest} : std::nullopt;
  }
  [[nodiscard]] Edition edition() const { return beacon_ ? edition_of(*beacon_) : 0; }
  [[nodiscard]] bool level_is_old() const {
    return !level().ladder.empty() && extras().level_run != run_of(edition());
  }
  [[nodiscard]] const Extras& extras() const;
  [[nodiscard]] Extras& own_extras();
  void push_news(TrackerNews news);
  void reschedule(Instant now);

  const Crypto* crypto_;
  ChannelId channel_;
  PeerId self_;
  Random random_;
  tracking::Wallet wallet_;
  std::vector<tracking::TrackerSession> sessions_;
  std::unique_ptr<tracking::Homing> homing_;  // In a browser that has a choice, and at an edge.
  std::unique_ptr<Referrals> referrals_;
  Presence presence_;
  tracking::NatDetector nat_;
  std::optional<Address> mapping_;
  std::optional<Address> origin_;
  int asks_ = 0;  // For candidates, since the last came.

  std::optional<Beacon> beacon_;
  Signature beacon_signature_{};
  std::unique_ptr<Receipts> receipts_;  // From the first segment on.
  tracking::Matcher with_origin_;
  Instant checked_origin_ = kLongAgo;
  tracking::ClockBounds clock_;
  SegmentId clock_run_ = 0;
  Instant last_birth_ = kLongAgo;
  Instant heard_ = kNever;
  Duration last_round_trip_{};
  std::unique_ptr<Extras> extras_;

  // The present wish for candidates.
  Instant last_ask_ = kLongAgo;
  Instant last_unanswered_ = kNever;
  Instant may_ask_;
  Instant patience_ends_;
  bool wanting_ : 1 = true;
  bool echo_asks_ : 1 = false;  // The echo of some tracker's cookie is asking for them.
  bool joined_ : 1 = false;     // We have had candidates.
  bool leaving_ : 1 = false;
  bool beside_origin_ : 1 = true;
  bool net_closed_ : 1 = false;
  bool has_crowd_ : 1 = false;
  bool asking_origin_ = false;
  Rung sought_ = kWholeStream;
  std::uint16_t lan_port_ = 0;
  std::optional<bool> reaches_browsers_;

  std::vector<TrackerNews> news_;
  std::vector<Address> knocks_;
  std::vector<std::pair<Address, tracking::Statement>> statements_;
  Instant next_wakeup_;
  Instant rescheduled_;
  std::uint64_t dropped_ = 0;
};

}  // namespace mixcast
