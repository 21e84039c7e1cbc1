#pragma once

#include <deque>
#include "base/segment.h"
#include "media/rung_filter.h"
#include "media/rung_referee.h"
#include "media/stream_reader.h"

namespace mixcast {

// Finds the ladder in a stream's segments, marks its switch points, and makes each segment's versions.
//
// A *switch point* is a segment from which the next picture of each rung is a keyframe. That shows only when
// those pictures have come, so a segment with a keyframe waits here for the other rungs: a few milliseconds,
// if the encoder is set right. A rung whose video has stopped is not waited for, nor is one that is refused.
//
// A stream becomes a ladder at its first switch point. Until then, and if it has one program, it passes
// whole. Rungs are ordered by the height of their pictures, whatever the order of the programs.
class LadderSplitter {
 public:
  // For each rung with video, the place of its track among the input's video tracks.
  using Order = std::vector<std::size_t>;

  struct Split {
    Segment segment;
    bool switch_point = false;
    std::vector<Version> versions;  // One for each rung, or none.
    std::optional<Ladder> ladder;   // It has these rungs from here on. Never fewer than before.
    std::optional<Order> order;     // Likewise.
  };

  // Rungs beyond the names are called r0, r1 and so on, by their place.
  explicit LadderSplitter(std::vector<std::string> names) : names_(std::move(names)) {}

  void add(Instant now, Segment segment);
  // Goes on in the middle of a stream, with the tables and the ladder that another has found in it.
  void take_over_from(const LadderSplitter& other);
  [[nodiscard]] const Ladder& ladder() const { return ladder_; }
  // With kNever, it waits for nothing more.
  [[nodiscard]] std::optional<Split> poll(Instant now);
  // Why the input is not the ladder that it seems meant to be.
  [[nodiscard]] std::optional<std::string> poll_warning() { return std::exchange(warning_, std::nullopt); }
  // The same for as long as it holds, if it keeps programs from being rungs.
  [[nodiscard]] std::optional<std::string> refusal() const;

 private:
  struct Candidate {
    SegmentId id = 0;
    Instant until;
    // By rung: the packet that must open its keyframe, once that has come, and whether it still has to.
    std::array<std::optional<PacketIndex>, kMaxRungs + 1> first_packets;
    std::array<bool, kMaxRungs + 1> awaited{};
  };

  void nominate(Instant now, SegmentId id);
  void read(Instant now, const TsPacket& packet, Split& split);
  void judge(Instant now, Rung rung, const TsPacket& packet, const PacketReading& reading);
  void stop_waiting(const Candidate& candidate);
  void accept(Instant now);
  bool admits(Instant now, Rung rung, const PacketReading& reading);
  [[nodiscard]] Order order_by_height() const;
  [[nodiscard]] std::string name_of(std::size_t place) const;
  // Why the programs cannot be rungs.
  [[nodiscard]] std::optional<std::string> flaw() const;
  [[nodiscard]] Ladder describe() const;
  [[nodiscard]] int height_of(const ElementaryStream& video) const;
  void warn(Instant now, std::string warning);

  std::vector<std::string> names_;
  RungFilter filter_;
  StreamReader reader_;
  std::deque<Split> splits_;
  std::optional<Candidate> candidate_;
  Ladder ladder_;
  Order order_;
  std::size_t rungs_out_ = 0;  // In the ladder as poll() has told of it.
  Order order_out_;
  std::array<std::optional<Instant>, kMaxRungs + 1> video_seen_;
  RungReferee referee_;
  std::optional<std::string> flaw_;  // At the latest keyframes that lined up.
  std::optional<std::string> warning_;
  Instant may_warn_ = kLongAgo;
};

}  // namespace mixcast
