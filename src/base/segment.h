#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/units.h"

namespace mixcast {

// Whole TS packets that, with the manifest, fit in 56 blocks.
inline constexpr std::size_t kMaxSegmentBytes = 330 * 188;

// No viewer plays further behind live. One that chooses its own delay gives a segment up at this age.
inline constexpr Duration kMaxDelay = 5500ms;

// A take is all the input that one process reads. Its id is random, and 0 stands for none.
enum class TakeId : std::uint64_t {};

// Where some bytes begin in their take. Bytes that are not one piece of a take have none.
struct TakeOffset {
  TakeId take{};
  std::int64_t offset = 0;

  explicit operator bool() const { return take != TakeId{}; }
  [[nodiscard]] TakeOffset plus(std::size_t bytes) const {
    return *this ? TakeOffset{take, offset + static_cast<std::int64_t>(bytes)} : TakeOffset{};
  }
  bool operator==(const TakeOffset&) const = default;
};

// A run of whole TS packets, as cut from the input.
struct Cut {
  Instant born;  // When its first byte was read.
  bool keyframe = false;
  std::size_t size = 0;
  Bytes media;  // `size` bytes, or none in a simulation.
  TakeOffset source;
};

// All hosts book their uplinks as if the stream were faster by this factor, so that its bursts pass sooner.
struct Headroom {
  static constexpr double kStep = 0.02;
  static constexpr int kMostSteps = 15;

  std::uint8_t steps = 0;
  bool hedging = false;  // The rest is spent against loss: on spares, and on ordering repairs early.

  [[nodiscard]] double factor() const { return 1 + kStep * steps; }
};

// The origin's word that one HLS chunk ends before a segment, and the next begins with it.
struct ChunkMark {
  // The new chunk's media sequence number and discontinuity sequence number (RFC 8216).
  std::uint32_t sequence = 0;
  std::uint32_t discontinuities = 0;
  std::uint16_t previous_ms = 0;  // How long the chunk before it plays.
  std::uint8_t target_s = 0;      // The target duration, or 0 before the first chunk has ended.
  bool begins = true;             // If not, nothing up to the next mark can be decoded.

  bool operator==(const ChunkMark&) const = default;
};

// What an origin chose when it pushed a segment. With it, a partner can push the very same packets.
struct Dealing {
  std::uint8_t first_lane = 0;
  Rate stream_rate;
  bool resumes = false;  // The segments just before it were never pushed.
  Headroom headroom;
  bool spare = false;  // It gets one even if it is small.
  bool small_rows = false;
  // It is at least this much older than its birth says. Births must not fall, so input that has waited for a
  // predecessor with later input is dated too young.
  std::uint8_t waited_steps = 0;
  std::optional<ChunkMark> chunk;

  static constexpr Duration kWaitingStep = 50ms;
};

// How a segment joins what is before it. Archives store the values.
enum class Joint : std::uint8_t {
  kUnsaid,         // An ordinary segment, or one from an archive that is older than this field.
  kBeginsEvent,    // Nothing of its event lies before it.
  kExact,          // A term's first. It goes on with the very packet after Segment::previous.
  kLoose,          // A term's first, at a keyframe. Frames may be missing before it, or come twice.
  kBeginsArchive,  // A lone origin's first, in an empty folder. What came before it is elsewhere.
  kRestarts,       // A lone origin's first, inside an event.
  kByClock,        // A term's first, from another encoder. Only the servers' clocks say what it follows.
  kFollowsEnd,     // A term's first. The organizer ended an event with Segment::previous.
};

// A segment that is known to have been published, by somebody who need not have it.
struct Witness {
  SegmentId number = 0;
  EventTime born;
};

// An event's identity, which is chosen once. Servers that are apart may choose one ordinal for two events.
struct EventId {
  std::uint32_t ordinal = 0;  // From 1. It is 0 in archives of formats 1 to 3.
  std::uint64_t random = 0;

  auto operator<=>(const EventId&) const = default;
};

// A run is what one origin numbers consecutively in one term.
struct RunId {
  SegmentId first = 0;
  std::uint32_t term = 0;
  EventId event;

  auto operator<=>(const RunId&) const = default;
};

// A cut that has its number.
struct Segment {
  SegmentId id = 0;
  EventTime born;
  bool keyframe = false;
  std::size_t size = 0;
  Bytes media;                     // `size` bytes, or a short token in a simulation.
  std::optional<Dealing> dealing;  // Only on its way to a partner.
  // The segment that it follows in the stream, as far as its origin knew, or 0. Numbers may jump, so only
  // this tells an archive that one is missing.
  SegmentId previous = 0;
  Joint joint = Joint::kUnsaid;
  Witness known;  // In a run's first segment: the highest that etcd, a partner or a tracker knew of.
  TakeOffset source;
  RunId run;                       // The archive sets it, before the segment is stored or copied.
  std::optional<ChunkMark> chunk;  // Only in a played segment.
};

}  // namespace mixcast
