#pragma once

#include "origin/archive/horizon.h"
#include "origin/failover/completeness.h"
#include "origin/failover/detour.h"
#include "origin/failover/election.h"
#include "origin/failover/seals.h"
#include "origin/failover/status.h"

namespace mixcast::standby {

struct MemberConfig {
  EventKey key;
  Address address;                // As its partners name it.
  std::vector<Address> partners;  // Their UDP ports.
  Rate copy_rate;
  bool even_if_unfit = false;  // See Election.
  // What its disk says.
  Progress stored;
  Notes notes;
  SegmentId disk = 0;  // See disk_id().
  std::optional<Duration> disk_age;
  SegmentId ended = 0;   // The last number of an event that was ended, by the key's mark.
  Term stored_term = 0;  // As in Shelf.
};

// One of an event's origins, in its dealings with the others, with etcd and with its disk. It only connects
// the parts. After handle(), call advance(), and then poll() until it is empty.
class Member {
 public:
  Member(Instant now, const MemberConfig& config, MemberId self);

  void handle(Instant now, Input input);
  void advance(Instant now, const Fitness& health);
  [[nodiscard]] std::optional<Output> poll(Instant now);
  // Those for which is_heartbeat() holds.
  void handle_datagram(Instant now, const Datagram& datagram);
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  // For a term that we have replaced, and whose holder has not said where it stopped.
  void note_open(const Takeover& takeover);
  // `open`: the terms of that event that are.
  void note_owed_end(const OwedEnd& end, const std::set<Term>& open);
  // For a segment that trackers or viewers show to have been published, in `term` or before if that is known.
  void note_witnessed(SegmentId number, Term term);
  // The same while nobody acts, if etcd has forgotten `term`, which is the highest that they know of.
  void note_forgotten(Instant now, SegmentId number, Term term);
  // Before each advance().
  void serve(const Serving& serving) { serving_ = serving; }
  [[nodiscard]] const Serving& serving() const { return serving_; }
  // As in State. It is for good.
  void rest() { rests_ = true; }
  // Tells the partners, and etcd, that the organizer has ended the event.
  void wish_end() { wants_end_ = end_is_ordered_ = true; }
  [[nodiscard]] bool wants_end() const { return wants_end_; }
  [[nodiscard]] bool end_is_ordered() const { return end_is_ordered_; }
  // A partner that has ended the event since this member started, or with `any` before that too. Or null.
  // One whose input has ended does not count while ours may go on.
  [[nodiscard]] const Partner* ender(Instant now, bool any = false) const;
  // Whether every partner has taken part in the event's end, and had no input left to publish.
  [[nodiscard]] bool have_all_closed() const;
  // Whether a partner that has answered since then may get more input.
  [[nodiscard]] bool partner_has_input(Instant since) const;

  [[nodiscard]] const Partner* find(Instant now, bool (*wanted)(const State&)) const;
  // When the server that `term` belongs to last answered. `now` for this one, and for one that is alive.
  [[nodiscard]] Instant last_heard_owner(Instant now, Term term) const;
  // What the partner that held `term` has last said, or null.
  [[nodiscard]] const State* last_word_of_holder(Term term) const;
  // From etcd or a partner, to a question that was put since then.
  [[nodiscard]] bool has_heard_since(Instant time) const;

  [[nodiscard]] SegmentId highest_published() const { return completeness_.highest_published(); }
  [[nodiscard]] Witness known() const { return completeness_.known(); }
  [[nodiscard]] EventId newest_event() const { return completeness_.newest_event(); }
  // Whether more time with its partners may add to its archive, or settle a doubt.
  [[nodiscard]] bool incomplete() const {
    return completeness_.incomplete() || !copier_.shelf().notes().cuts_off().empty() || is_meeting_;
  }
  [[nodiscard]] bool has_missed_partner() const {
    return !copier_.shelf().notes().unsettled(NoteKind::kApart).empty();
  }
  // As incomplete(), less the doubts that etcd has answered.
  [[nodiscard]] bool may_lack_segments() const {
    return completeness_.incomplete() ||
           std::ranges::count(copier_.shelf().notes().cuts_off(), EventTime{}, &Note::time) > 0;
  }
  [[nodiscard]] bool notes_are_stored(Instant now) const { return !copier_.awaits_note(now); }
  [[nodiscard]] bool knows_end_at(SegmentId last) const;
  // For catching up. Off the air, the uplinks are free.
  [[nodiscard]] std::optional<Rate> copy_rate(Instant now) const;
  // For an origin that stops, and has had no input. Its last heartbeat seals its term at the partners, by
  // naming it as its own heir, so that this disk may be replaced.
  void leave_unused_term();
  // Whether it and its partners have each other's kept input.
  void note_input_copied(bool copied) { input_is_copied_ = copied; }
  [[nodiscard]] Status status(Instant now) const;
  // Whether it stands by for a partner that acts.
  [[nodiscard]] bool is_relieved(Instant now) const {
    return state().role == Role::kStandby &&
           find(now, [](const State& each) { return each.acts(); }) != nullptr;
  }
  [[nodiscard]] const Horizon& horizon() const { return horizon_; }

  [[nodiscard]] Election& election() { return election_; }
  [[nodiscard]] const Election& election() const { return election_; }
  [[nodiscard]] const State& state() const { return election_.state(); }
  [[nodiscard]] Copier& copier() { return copier_; }

 private:
  [[nodiscard]] Fitness complete(Instant now, Fitness fitness) const;
  [[nodiscard]] bool shares_event_with(const Partner& partner) const;
  void remember_words();
  void widen_horizon(Instant now);
  void hear_of_end(Instant now);
  [[nodiscard]] Seals::View seals_view(Instant now, std::optional<EventTime> clock) const;
  void note_terms(Instant now, std::optional<EventTime> clock);
  [[nodiscard]] bool has_the_newest(Instant now) const;
  [[nodiscard]] bool gets_copies(Instant now) const;
  [[nodiscard]] Receipt receipt(Instant now) const;

  Partners partners_;
  Registrar registrar_;
  Election election_;
  Copier copier_;
  Detour detour_;
  Completeness completeness_;
  Seals seals_;
  Horizon horizon_ = Horizon::unknown();
  std::map<Term, Partner> holders_;  // As last heard. Also those that may win their next term.
  Rate copy_rate_;
  Instant disk_since_;
  Instant may_vouch_ = kLongAgo;
  SegmentId last_end_;  // By the key's mark or by etcd.
  SegmentId last_owed_ = 0;
  Serving serving_;
  EventNumber noted_event_ = 0;
  bool is_meeting_ = false;  // Every partner is heard, and the archive has yet to say so.
  bool rests_ = false;
  bool wants_end_ = false;
  bool end_is_ordered_ = false;
  Match match_ = Match::kNone;
  bool may_trail_ = false;
  bool input_is_copied_ = true;
};

}  // namespace mixcast::standby
