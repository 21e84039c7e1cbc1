#pragma once

#include "base/crypto/crypto.h"
#include "base/ladder.h"
#include "base/segment.h"

// The two signed files from which a page plays an event's past (docs/spec/past.md).
namespace mixcast::past {

// The event's clock is cut into slots. A *slice* is one rung's video from the first keyframe in a slot up to
// the first keyframe after that slot. So the name of the slice for any moment needs no lookup.
inline constexpr Duration kSlotLength = 2s;
inline constexpr std::size_t kMaxSliceBytes = 64 << 20;

using Slot = std::int64_t;
inline constexpr Slot kNoSlot = 0;
constexpr Slot slot_at(EventTime time) { return time.time_since_epoch() / kSlotLength; }
constexpr EventTime start_of(Slot slot) { return EventTime{slot * kSlotLength}; }

// EVENT/RUNG/SLOT.
struct SliceName {
  std::string event;
  std::string rung;
  Slot slot = kNoSlot;

  // It accepts only what to_string() writes, so that a cache holds each slice under one name.
  [[nodiscard]] static std::optional<SliceName> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
};

struct Slice {
  // The nearest slots on either side that have a keyframe.
  Slot previous = kNoSlot;
  Slot next = kNoSlot;
  bool is_final = true;  // If not, the archive lacks a part of it, which a partner may yet supply.
  std::vector<Segment> segments;
};

inline constexpr std::string_view kHeadName = "head";

// What can be played now.
struct Head {
  std::string event;  // Empty until it has begun.
  EventTime began;
  EventTime from;
  EventTime to;  // Of two heads, the one with the later `to` is newer, also across events.
  SegmentId first = 0;
  SegmentId last = 0;
  bool ended = false;
  Duration window{};  // `from` is at most so far behind live.
  Ladder rungs;       // An event with one quality has one.
  std::string cdn;    // The URL at which pages ask first, if any.

  // Whether the slice is or will soon be there.
  [[nodiscard]] bool covers(const SliceName& name) const;
  [[nodiscard]] bool is_complete(Slot slot) const { return ended || slot < slot_at(to); }
};

[[nodiscard]] std::string sign_head(const EventKey& key, const Head& head);
[[nodiscard]] std::string sign_slice(const EventKey& key, const SliceName& name, const Slice& slice);
// Nothing unless the channel's key has signed every byte, and under that name.
[[nodiscard]] std::optional<Head> verify_head(const ChannelId& channel, std::string_view file);
[[nodiscard]] std::optional<Slice> verify_slice(const ChannelId& channel, const SliceName& name,
                                                std::string_view file);

// What a slice says of itself, by its first bytes. Nothing while those are too few.
[[nodiscard]] std::optional<bool> claims_to_be_final(std::string_view beginning);

// `index` with its size and its signature, as both files begin.
[[nodiscard]] std::string sign_index(const EventKey& key, std::string_view name, ByteView index);

}  // namespace mixcast::past
