#pragma once

#include "origin/failover/departure.h"
#include "origin/failover/feed.h"
#include "protocol/mesh/origin.h"

namespace mixcast {

// Makes an origin one of several. It stands between the input and the origin, which gets cuts only while it
// is elected, and between the socket and the origin, to take out the heartbeats. docs/standby.md has the
// rules. It owns no socket, clock, thread or file: its driver also tends member().
class Partnership final : public Node {
 public:
  Partnership(Instant now, const standby::MemberConfig& config, standby::MemberId self, Node& inner,
              Origin& origin)
      : member_(now, config, self),
        address_(config.address),
        inner_(inner),
        origin_(origin),
        departure_(now, member_) {
    health_.gate = origin.announcer().ticket_rule();
  }

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override;
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override { return std::min(inner_.next_wakeup(), next_tick_); }
  [[nodiscard]] bool finished() const override { return has_left_ || inner_.finished(); }

  void align_timestamps(Cut& cut) { feed_.align_timestamps(cut); }
  // Only while !has_cut(): an acting origin that cannot keep up leaves its input where it is bounded.
  void add_cut(Instant now, Cut cut);
  void end_input() { health_.input_ended = true; }
  // When a packet left this server's own tracker that a viewer has answered.
  void note_viewer_reached(Instant sent);
  // For as long as it acts and has neighbors: when one was last heard.
  void note_neighbors(Instant now, Instant heard);
  // After every turn. `stored`: all cuts that were polled are on our disk.
  void advance(Instant now, bool stored);

  [[nodiscard]] bool has_cut() const {
    return acting() && !awaits_notes_ && thawed_ == kNever && feed_.has_cut();
  }
  [[nodiscard]] std::optional<Cut> poll_cut() { return has_cut() ? feed_.poll_cut() : std::nullopt; }
  // For each segment as it is numbered. The first after a splice records what it follows, and how.
  void note_numbered(Segment& segment) {
    feed_.label(segment, witnessed_ > takeover_->ended_at ? witnessed_ : 0);
  }
  // It is on our disk, and now goes to the partners.
  void note_stored(Instant now, Segment segment);
  // In order, those that may be published. What a deposed origin could not get confirmed never comes.
  [[nodiscard]] std::optional<Segment> poll_cleared() { return member_.election().clearance().poll(); }
  [[nodiscard]] bool awaits_clearance() const { return !member_.election().clearance().waiting().empty(); }
  void note_pushed(SegmentId id, const Dealing& dealing) { member_.copier().tell({id, dealing}); }
  void note_piece(Bytes note) { member_.copier().tell({.piece_note = std::move(note)}); }
  // Whether the origin has served out its term, and should be replaced by a fresh one.
  [[nodiscard]] bool take_renewal(Instant now);

  // The organizer's button.
  void ask(Instant now, standby::Request request);
  // For one whose input has ended: whether that ends the event. A standby that still has input takes over.
  [[nodiscard]] bool may_end() const;
  // Input that was read by `time` belongs to it.
  void end_event(Instant now, EventTime time);
  // For one that has ended the event: whether a little more time with a partner may complete either archive.
  [[nodiscard]] bool stays_for_copies(Instant now) const;
  // Whether the organizer has ended the event, or another server has, so that our input should be closed.
  [[nodiscard]] bool ends_elsewhere(Instant now) const;
  // For a standby: set when there is nothing left to stand by for. The event's last segment, or 0.
  [[nodiscard]] std::optional<SegmentId> dismissal() const { return departure_.dismissal(); }
  // Whether that end was before our start, so that our input is a show which only we can end.
  [[nodiscard]] bool has_own_show() const { return departure_.has_own_show(); }
  // For one whose input has ended: whether it has waited in vain for any server to be able to end the event.
  [[nodiscard]] bool gives_up(Instant now) const { return departure_.gives_up(now); }

  [[nodiscard]] std::optional<std::string> poll_news();
  [[nodiscard]] standby::Member& member() { return member_; }

 private:
  [[nodiscard]] bool acting() const { return member_.state().role == standby::Role::kActing; }
  [[nodiscard]] bool is_idle() const {
    return acting() && origin_.ready() && !awaits_notes_ && thawed_ == kNever && !awaits_clearance();
  }
  void await_relief(Instant now);
  void take_copies(Instant now);
  void examine(Instant now);
  [[nodiscard]] bool may_trail(Instant now);
  [[nodiscard]] bool ends_short_of(Term term);
  void note_terms_ahead();
  void begin_term(Instant now);
  void heed_witnesses();
  void keep_witnesses_word(Instant now);
  void keep_numbers_safe(Instant now);
  void step_down(Instant now, bool stored);

  standby::Member member_;
  Address address_;
  Node& inner_;
  Origin& origin_;
  standby::Feed feed_{member_, origin_};
  standby::Departure departure_;
  standby::Fitness health_;
  Instant next_tick_ = kLongAgo;
  Instant advanced_ = kLongAgo;
  bool awaits_notes_ = false;
  Instant thawed_ = kNever;         // Until we have heard whether we are still the origin.
  Instant storing_since_ = kNever;  // Since then our disk has had work, and finished none.
  bool has_tracker_ = false;
  Instant fell_silent_ = kNever;  // When neighbors that have not left were last heard.

  // Of our latest term.
  std::optional<standby::Takeover> takeover_;
  Instant elected_;
  bool appointed_ = false;
  std::optional<Term> inherited_;  // The term whose numbers ours continue.
  std::set<Term> replaced_;        // In this event, and not accounted for.
  SegmentId witnessed_ = 0;

  Instant deposed_ = kNever;
  Instant renew_at_ = kNever;
  std::map<SegmentId, Segment> successors_;  // Until then: its segments, before it has published them.
  Instant end_ordered_ = kNever;
  bool was_silent_ = true;  // Our input, up to now or until it ended.
  bool noted_terms_ahead_ = false;
  Instant ended_at_ = kLongAgo;
  bool told_of_wait_ = false;
  bool has_left_ = false;
  std::deque<std::string> news_;
};

}  // namespace mixcast
