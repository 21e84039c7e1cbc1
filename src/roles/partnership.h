#pragma once

#include "mesh/origin.h"
#include "roles/ingest.h"
#include "standby/member.h"
#include "standby/reserve.h"

namespace mixcast {

// Makes an origin one of several. It stands between the input and the origin, which gets cuts only while it
// is elected, and between the socket and the origin, to take out the heartbeats. docs/standby.md has the
// rules.
class Partnership final : public Node {
 public:
  Partnership(std::unique_ptr<standby::Member> member, Node& inner, Origin& origin, Ingest& ingest)
      : member_(std::move(member)), inner_(inner), origin_(origin), ingest_(ingest) {}

  void handle_datagram(Instant now, const Datagram& datagram) override;
  void handle_wakeup(Instant now) override;
  void handle_stop(Instant now) override { inner_.handle_stop(now); }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) override;
  [[nodiscard]] Instant next_wakeup() const override { return std::min(inner_.next_wakeup(), next_tick_); }
  [[nodiscard]] bool finished() const override { return inner_.finished(); }

  // After every turn. `stored`: all cuts that were polled have been published.
  void advance(Instant now, bool stored);
  [[nodiscard]] std::optional<Cut> poll_cut();
  [[nodiscard]] bool has_cut() const { return spliced_ && acting() && reserve_.next() != nullptr; }
  // Once after each splice: the segment that the next cut follows, if that is known.
  [[nodiscard]] std::optional<SegmentId> take_spliced_after() { return std::exchange(spliced_after_, {}); }
  void note_published(const Segment& segment);
  // Whether the origin has served out its term, and should be replaced by a fresh one.
  [[nodiscard]] bool take_renewal(Instant now);

  void hand_over(Instant now) { member_->election().hand_over(now); }
  // The organizer ends the event, at this server or another.
  void wish_end() { member_->wish_end(); }
  // For one whose input has ended: whether that ends the event. A standby that still has input takes over.
  [[nodiscard]] bool may_end(Instant now) const;
  void end_event(Instant now);
  // For a standby: set when there is nothing left to stand by for. The event's last segment, or 0.
  [[nodiscard]] std::optional<SegmentId> dismissal() const { return dismissal_; }

  [[nodiscard]] std::optional<std::string> poll_news() { return std::exchange(news_, std::nullopt); }
  [[nodiscard]] standby::Status status(Instant now) const { return member_->status(now); }

 private:
  [[nodiscard]] bool acting() const { return member_->state().role == standby::Role::kActing; }
  bool gather(Instant now);
  void begin_term(Instant now);
  void splice(Instant now);
  void step_down(Instant now);
  void watch_for_end(Instant now);

  std::unique_ptr<standby::Member> member_;
  Node& inner_;
  Origin& origin_;
  Ingest& ingest_;
  standby::Reserve reserve_;
  standby::Fitness fitness_;
  Instant next_tick_ = kLongAgo;
  Instant advanced_ = kLongAgo;

  // From the election until the splice.
  std::optional<standby::Takeover> takeover_;
  Instant elected_;
  bool appointed_ = false;
  bool spliced_ = false;
  std::optional<SegmentId> spliced_after_;
  Instant earliest_birth_ = kLongAgo;  // Just after the predecessor's last.

  Instant renew_at_ = kNever;
  Instant last_needed_ = kLongAgo;
  std::optional<SegmentId> dismissal_;
  std::optional<std::string> news_;
};

}  // namespace mixcast
