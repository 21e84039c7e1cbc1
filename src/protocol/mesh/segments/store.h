#pragma once

#include <span>

#include "protocol/mesh/segments/held_segment.h"

namespace mixcast {

// The segments that are still of use, in the order of their numbers, and what they tell about the stream.
class Store {
 public:
  struct Entry {
    SegmentId id = 0;
    std::unique_ptr<HeldSegment> segment;
  };

  [[nodiscard]] HeldSegment* find(SegmentId id) const;
  // Replaces any segment of that number. Null if the store is full.
  HeldSegment* add(Instant now, const Channel& channel, const wire::SegmentHeader& header, Instant born);
  // The lanes that owe new segments no spares.
  void set_lean(wire::LaneSet lanes) { lean_ = lanes; }
  void note_verified(Instant now, const HeldSegment& segment);
  // For a viewer that has stopped decoding: it advertises nothing, and is a joiner again.
  void forget_holdings();
  void drop(SegmentId id);
  void drop_born_before(Instant time);
  // Whatever the delay is, a joiner's backlog may be as old as the longest. Dropped sooner, it would be
  // fetched again.
  void drop_expired(Instant now);
  // Births rise with numbers, so a verified segment that has expired takes all lower numbers with it.
  [[nodiscard]] bool has_expired(SegmentId id) const { return id <= expired_; }

  // All from this number on.
  [[nodiscard]] std::span<const Entry> from(SegmentId id) const;
  // The last of the verified segments that follow each other from this number on. Null if there are none.
  [[nodiscard]] const HeldSegment* last_in_row(SegmentId id) const;
  [[nodiscard]] const wire::Holdings& holdings() const { return holdings_; }
  // Whether new segments keep appearing, verified or not. The pieces of a large keyframe all appear at once.
  [[nodiscard]] bool flowing(Instant now) const {
    return now - last_new_ <
           150ms + 2 * interval_ + (entries_.empty() ? 0ms : entries_.back().segment->burst().total());
  }
  [[nodiscard]] Instant last_verified() const { return last_verified_; }
  // A supplier's word will do until a segment has been verified.
  void hear_pace(Rate rate, Duration interval);

  [[nodiscard]] Rate stream_rate() const { return stream_rate_; }
  [[nodiscard]] Headroom headroom() const { return headroom_; }
  [[nodiscard]] Duration decode_age() const { return decode_age_; }
  // About how many segments are born in this time.
  [[nodiscard]] int segments_in(Duration span) const { return static_cast<int>(span / interval_); }
  [[nodiscard]] Duration interval() const { return interval_; }
  // The birth of the newest keyframe that was verified, and the time since the one before. Both outlast them.
  [[nodiscard]] std::optional<Instant> keyframe_born() const { return keyframe_born_; }
  [[nodiscard]] Duration keyframe_interval() const { return keyframe_interval_; }

 private:
  struct Run {
    SegmentId first = 0;
    SegmentId last = 0;
  };

  [[nodiscard]] std::size_t position(SegmentId id) const;
  void note_newest(const HeldSegment& segment);
  void add_to_runs(SegmentId id);
  void advertise_runs();

  std::vector<Entry> entries_;
  std::vector<Run> runs_;  // Of verified segments, in order.
  wire::Holdings holdings_{.since_keyframe = UINT8_MAX};
  SegmentId newest_keyframe_ = 0;
  std::optional<Instant> keyframe_born_;
  Duration keyframe_interval_ = kMaxDelay;
  SegmentId expired_ = 0;
  Instant newest_born_ = kLongAgo;
  Instant last_new_ = kLongAgo;
  Instant last_verified_ = kLongAgo;
  Rate stream_rate_;
  Headroom headroom_;
  wire::LaneSet lean_ = 0;
  Duration interval_ = 33ms;
  Duration decode_age_{};
};

}  // namespace mixcast
