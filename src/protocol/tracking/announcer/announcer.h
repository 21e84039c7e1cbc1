#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/crypto/crypto.h"
#include "base/node.h"
#include "protocol/tracking/announcer/keyring.h"
#include "protocol/tracking/announcer/last_resort.h"
#include "protocol/tracking/announcer/run_start.h"
#include "protocol/tracking/announcer/tracker_key.h"
#include "protocol/tracking/matcher.h"
#include "protocol/tracking/messages.h"
#include "protocol/tracking/outbox.h"

namespace mixcast {

struct AnnouncerConfig {
  EventKey key;
  std::vector<Address> trackers;
  std::optional<Duration> delay;             // See Beacon.
  EventTime wall_clock;                      // This host's wall clock at `now`. It may be wrong.
  std::optional<EventTime> last_stored;      // The birth of the newest segment on disk. The disk may be old.
  bool key_is_new = false;                   // It is known never to have published.
  Term last_term = 0;                        // On disk.
  SegmentId last_number = 0;                 // The highest that its disk or its key's mark names.
  bool elected = false;                      // It begins only when it is appointed.
  std::optional<Key> ticket_issuer;          // Watching needs a ticket that this key has signed,
  bool own_tickets = false;                  // or else one from ticket::own_issuer().
  Rate net_cap;                              // See Claim.
  std::optional<Address> own_tracker;        // The one that shares this host, and so its wall clock.
  std::vector<std::uint64_t> revoked_edges;  // See Claim.
  std::vector<Address> partners_trackers;    // They have ticket::own_trackers_secret().
  // The latest time that its folder names, if that is no copy and lacks nothing.
  std::optional<EventTime> last_moment;
  bool tracker_credentials =
      false;  // Other trackers get the tickets' secrets only if they show a credential.
};

// The outcome of an election.
struct Appointment {
  Term term = 0;
  std::optional<SegmentId> first_segment;  // Where a predecessor that has stopped for good left off.
};

// The origin's dealings with the trackers: it establishes the event clock and a safe first number, then keeps
// them supplied with its beacon. Of two origins with one key the later run wins, so when that one has gone,
// this one begins a later run still.
class Announcer {
 public:
  Announcer(Instant now, const Crypto& crypto, AnnouncerConfig config, PeerId self, const Seed& seed);

  // How many more standing orders the origin could take.
  void set_spare_lanes(int count);
  void set_level(Instant now, const Level& level);
  // Before its run, this also changes the tickets' public keys, unless a partner is on air with them.
  void set_revoked_edges(std::vector<std::uint64_t> tags);
  void note_published(SegmentId id) { published_ = id; }
  // Only a run's first keyframe shows whether it has a ladder.
  void note_keyframe() { has_keyframe_ = true; }
  // Whether the newest segment was published without being pushed.
  void set_withholding(bool withholds) { withholds_ = withholds; }
  // Of the runs before ours, as far as trackers and viewers have told, also since we began: the highest
  // number that was published, and the highest that ended an event. 0 if there is none. A rival that has won
  // counts too.
  [[nodiscard]] SegmentId published_before() const { return published_before_; }
  [[nodiscard]] SegmentId ended_before() const { return ended_before_; }
  // The host's clock may be set while it waits to begin.
  void set_wall_clock(Instant now, EventTime time);
  // A partner has shown that the event clock has been there.
  void note_moment(Instant now, EventTime time);
  void appoint(Instant now, const Appointment& appointment);
  // Begins a run in its term's present range, and so leaves a predecessor's, or one that is used up.
  void leap(Instant now);
  // Another origin has been elected. This one announces no more, and can send its neighbors to ask about it.
  void retire();
  void send_to_trackers(const Address& neighbor) { knocks_.push_back(neighbor); }
  // Sends it once to each tracker.
  void state(Instant now, tracking::Statement statement);
  // `end` is one past the event's last segment.
  void end_event(Instant now, SegmentId end);

  void handle_datagram(Instant now, const Datagram& datagram);
  void handle_wakeup(Instant now);
  // A host that is about to dial us.
  [[nodiscard]] std::optional<Contact> poll_introduction();
  // The newest answer to a statement.
  [[nodiscard]] std::optional<tracking::Verdicts> poll_verdicts() {
    return std::exchange(verdicts_, std::nullopt);
  }
  // Something that the operator should know: why we wait, or that another origin uses our key.
  [[nodiscard]] std::optional<std::string> poll_warning();
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  [[nodiscard]] Instant next_wakeup() const { return next_wakeup_; }

  // Known once it is safe to publish.
  [[nodiscard]] std::optional<SegmentId> first_segment() const;
  // Whether viewers are sent to a rival's later run. Our numbers would run into its, so none may be used.
  [[nodiscard]] bool has_lost() const { return superseded_since_ && !appointment_; }
  // The event clock, or before the run what it would begin with if it were appointed now.
  [[nodiscard]] std::optional<EventTime> read_clock(Instant now) const;
  // When the latest announcement left that a tracker answered, other than the one at `own`.
  [[nodiscard]] Instant tracker_reached(const Address& own) const;
  // Of all that it has heard of.
  [[nodiscard]] Term highest_term() const { return highest_term_; }
  [[nodiscard]] Term term() const { return beacon_ ? beacon_->beacon.term : 0; }
  // Only once first_segment() is known.
  [[nodiscard]] EventTime event_time(Instant now) const;
  [[nodiscard]] std::optional<ticket::PublicKeys> ticket_keys() const;
  // The same for all origins that ask for the same tickets. Zero for none.
  [[nodiscard]] std::uint64_t ticket_rule() const;
  // The origin's own. Null in an event without tickets.
  [[nodiscard]] const ticket::SignedPass* pass() const { return keyring_ ? &keyring_->pass() : nullptr; }
  [[nodiscard]] std::uint64_t dropped() const { return dropped_; }
  // From the tracker that knows the most viewers, among those that answer.
  [[nodiscard]] std::optional<AudienceSummary> audience(Instant now) const;
  [[nodiscard]] std::vector<Address> silent_trackers(Instant now) const;
  // Where another origin is using our key, if one is.
  [[nodiscard]] std::optional<Address> rival(Instant now) const;

 private:
  struct Session {
    Address address;
    tracking::Matcher matcher;
    Instant due;
    tracking::Cookie cookie;
    Instant heard = kLongAgo;
    Instant asked = kLongAgo;  // For that answer.
    bool echoing = false;
    int version = kProtocolVersion;
    std::optional<tracking::Testimony> testimony;
    std::optional<AudienceSummary> audience;
    tracking::TrackerKey key;
    std::optional<ticket::Generation> generation;
    Instant keyless_since = kNever;
  };

  [[nodiscard]] bool handle_viewer(Instant now, const Address& from, const tracking::Request& request);
  [[nodiscard]] bool handle_status(Instant now, Instant arrived, Session& session,
                                   const tracking::Status& status);
  [[nodiscard]] bool is_earlier(SegmentId number) const;
  void note_earlier(SegmentId published);
  void note_earlier(const Beacon& beacon);
  void take_testimony(Instant now, Instant sent, Session& session, const tracking::Status& status);
  void make_keyring();
  void review_keyring(Instant now);
  void hear_key(Instant now, Session& session, const tracking::Status& status);
  [[nodiscard]] std::optional<ticket::Envelope> secrets_for(Instant now, Session& session);
  void try_to_start(Instant now);
  void begin_lone_run(Instant now, EventTime start, EventTime credited,
                      std::span<const tracking::Testimony> testimonies);
  [[nodiscard]] bool awaits_viewers(Instant now) const;
  [[nodiscard]] std::vector<tracking::Testimony> recent_testimonies() const;
  [[nodiscard]] tracking::OwnKnowledge own_knowledge(Instant now) const;
  void watch_for_rival(Instant now, Instant sent, const tracking::Status& status);
  void take_audience_back(Instant now, Instant sent, const tracking::Status& status);
  void begin_run(Instant now, EventTime start, SegmentId first_segment);
  void publish_beacon(Instant now, const Beacon& beacon);
  [[nodiscard]] tracking::Announce announcement(Instant now, Session& session);
  [[nodiscard]] tracking::Siblings siblings_of(const Address& tracker) const;
  void warn(Instant now, std::string warning);
  void reschedule();

  const Crypto* crypto_;
  AnnouncerConfig config_;
  PeerId self_;
  Instant created_;
  std::optional<tracking::Keyring> keyring_;
  std::optional<Beacon> others_beacon_;  // The newest.
  std::vector<Session> sessions_;
  std::uint64_t siblings_secret_;
  tracking::LastResort last_resort_;
  SegmentId published_ = 0;
  SegmentId published_before_ = 0;
  bool has_keyframe_ = false;
  bool withholds_ = false;
  SegmentId ended_before_ = 0;
  int spare_lanes_ = 0;
  Level level_;
  Instant decide_at_ = kNever;      // When to stop waiting for the slower trackers.
  Instant hearing_until_ = kNever;  // The same, for viewers.
  std::optional<SignedBeacon> beacon_;
  Duration clock_offset_{};
  Term highest_term_;
  std::optional<Appointment> appointment_;
  bool retired_ = false;
  std::vector<Address> knocks_;
  Address rival_;
  Instant rival_heard_ = kLongAgo;
  std::optional<Instant> superseded_since_;  // Some tracker sends viewers to a later run than ours.
  std::deque<Contact> introductions_;
  tracking::Outbox statements_{config_.key.channel};
  std::optional<tracking::Verdicts> verdicts_;
  std::optional<std::string> warning_;
  Instant may_warn_;
  Instant next_wakeup_;
  std::uint64_t dropped_ = 0;
};

}  // namespace mixcast
