#pragma once

#include "media/gatherer.h"
#include "media/ladder_splitter.h"
#include "origin/failover/partnership.h"
#include "origin/publish/cut_source.h"
#include "origin/publish/rival_guard.h"

namespace mixcast {

// Takes input to the mesh: cut -> number -> this disk -> a partner's disk, if there is one -> rungs -> push.
// It owns no socket, clock, thread or file, so the program and both simulators run it.
//
// On each turn the driver hands back what its disk has stored, calls advance(), stores all of poll_numbered()
// and logs all of poll_published(). Only then does it let the nodes transmit.
class Publisher {
 public:
  struct Config {
    OriginConfig origin;
    SegmentId last_numbered = 0;  // By an earlier process.
    bool may_have_rival = false;  // It has no partners, and another origin can reach one of its trackers.
  };
  struct Stored {
    Segment segment;
    std::string sha256;
    // One for each rung. They are split off the media, except in a simulation, which has none and brings
    // them.
    std::vector<Version> versions;
  };

  // `input` must outlive it. Each term's origin gets a seed from `next_seed`.
  Publisher(Instant now, const Crypto& crypto, Config config, std::function<Seed()> next_seed,
            CutSource& input);
  // Makes it one of several, before the first turn. `inner` is the node that leads to origin().
  Partnership& join_partners(Instant now, const standby::MemberConfig& config, standby::MemberId self,
                             Node& inner);

  // For each cut as it is read. From these a standby knows the ladder before it takes over between keyframes.
  void preview(Instant now, const Cut& cut);
  // In the order of poll_numbered().
  void note_stored(Instant now, Stored stored);
  void advance(Instant now);
  [[nodiscard]] std::optional<Segment> poll_numbered(Instant now);
  // A segment has a Dealing if it was pushed whole.
  [[nodiscard]] std::optional<Stored> poll_published();
  [[nodiscard]] Instant next_numbering(Instant now) const;

  // Publishes the stored segments that wait to learn whether they are switch points.
  void flush(Instant now) { release(now, kNever); }
  // Whether no input waits, and all that was taken has been stored and passed on.
  [[nodiscard]] bool is_drained(Instant now) const { return next_segment_at(now) == kNever && is_settled(); }
  // Only when the origin is ready. Input that was read by `time` belongs to the event.
  void end_event(Instant now, EventTime time);
  [[nodiscard]] bool has_ended() const { return ended_; }

  void set_wall_clock(Instant now, EventTime time);
  [[nodiscard]] std::optional<std::string> poll_warning();
  [[nodiscard]] std::optional<std::string> ladder_refusal() const { return splitter_.refusal(); }
  // Its counts cover all terms.
  [[nodiscard]] OriginStats stats() const;
  [[nodiscard]] const Ladder& ladder() const { return ladder_; }
  [[nodiscard]] SegmentId last_numbered() const { return last_numbered_; }
  // Each term has a new one, in the same place.
  [[nodiscard]] Origin& origin() { return *origin_; }
  [[nodiscard]] const Origin& origin() const { return *origin_; }
  // Null without partners.
  [[nodiscard]] Partnership* partnership() { return partnership_.get(); }

 private:
  void feed_partnership(Instant now);
  [[nodiscard]] std::optional<Cut> poll_cut(Instant now);
  [[nodiscard]] std::optional<Cut> gather(Instant now);
  [[nodiscard]] Instant next_segment_at(Instant now) const;
  [[nodiscard]] bool is_settled() const { return storing_bytes_ == 0 && splitting_ == 0; }
  void publish(Instant now, Segment segment);
  void release(Instant now, Instant until);
  void renew_origin(Instant now);

  const Crypto& crypto_;
  Config config_;
  std::function<Seed()> next_seed_;
  CutSource& input_;
  Instant wall_clock_read_;
  std::optional<Origin> origin_;
  std::unique_ptr<Partnership> partnership_;
  OriginStats earlier_;  // Of past terms.
  bool ended_ = false;

  RivalGuard rival_guard_;
  Gatherer gatherer_;
  SegmentId last_numbered_;
  std::size_t storing_bytes_ = 0;
  std::map<SegmentId, Stored> waiting_;  // Without their segments, which the partnership or the splitter has.

  LadderSplitter splitter_;
  LadderSplitter scout_;
  Ladder ladder_;
  int splitting_ = 0;
  SegmentId previews_ = 0;
  Instant last_published_ = kLongAgo;
  std::deque<Stored> published_;
};

}  // namespace mixcast
