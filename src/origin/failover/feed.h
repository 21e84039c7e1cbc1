#pragma once

#include "origin/failover/member.h"
#include "origin/failover/reserve.h"
#include "protocol/mesh/origin.h"

namespace mixcast::standby {

// Input that pauses for this long may have lost frames that a partner got.
inline constexpr Duration kInputBreak = 1s;

// Feeds an elected origin from its Reserve. It splices the input to the published stream, records in the
// first segment how, and tells the origin where viewers go on.
class Feed {
 public:
  // Both must outlive it.
  Feed(const Member& member, Origin& origin) : member_(member), origin_(origin) {}

  void align_timestamps(Cut& cut) { reserve_.align_timestamps(cut); }
  // `in_office`: the time since this server's latest election.
  void add(Cut cut, Duration in_office);
  void note_copy(Instant now, const Segment& copy);
  void note_stored(Instant now, const Segment& segment);
  // On each turn. It reads the clock in `fitness`, and fills in the match and the cover.
  void examine(Instant now, Fitness& fitness);

  void begin_term();
  // On each turn of an origin that is ready. Returns kNotYet on all but the one on which it splices.
  [[nodiscard]] Reserve::Splice splice(Instant now, const Takeover& takeover);
  [[nodiscard]] bool is_spliced() const { return spliced_; }
  [[nodiscard]] bool has_cut() const { return spliced_ && reserve_.next() != nullptr; }
  // Only while has_cut().
  [[nodiscard]] std::optional<Cut> poll_cut();
  // For each segment as it is numbered. `witnessed`: the event's highest number by trackers and viewers, or
  // 0.
  void label(Segment& segment, SegmentId witnessed);
  void end_term() { spliced_ = false; }

  // By any server, or 0.
  [[nodiscard]] SegmentId last_published() const {
    return reserve_.last_published() != nullptr ? reserve_.last_published()->id : 0;
  }
  // kLongAgo before the first input.
  [[nodiscard]] Instant last_birth() const { return last_birth_; }
  // Whether this term stores input that flows, and is no later than its predecessor's was.
  [[nodiscard]] bool is_live(Instant now) const;
  [[nodiscard]] bool is_late() const { return !spliced_ || lateness_ > kInputBreak; }
  // For an input that has ended: whether the published stream has gone on beyond it.
  [[nodiscard]] bool is_outrun(Instant now);

 private:
  void resume(Instant now, const Takeover& takeover, Reserve::Splice splice);

  const Member& member_;
  Origin& origin_;
  Reserve reserve_;
  Instant last_birth_ = kLongAgo;       // Of our input.
  Instant resumed_ = kLongAgo;          // The birth with which it last went on after a pause.
  std::set<Instant> breaks_;            // All such births in the reserve, and those after a missing frame.
  Instant partner_unheard_ = kLongAgo;  // When the acting partner last said that viewers get nothing from it.
  Instant last_stored_ = kLongAgo;
  SegmentId last_own_ = 0;
  bool has_news_ = false;  // Since the reserve was last compared with the published stream.
  bool input_ended_ = false;
  bool outrun_ = false;
  bool is_barred_ = false;  // We missed the End, so only the spool has our input, and its dates part that.

  // Of this term's splice.
  bool spliced_ = false;
  std::optional<SegmentId> spliced_after_;
  Joint joint_ = Joint::kUnsaid;
  Witness known_;
  std::optional<Duration> lateness_;  // Of our input against the predecessor's.
};

}  // namespace mixcast::standby
