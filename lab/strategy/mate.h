#pragma once

#include <deque>

#include "protocol/mesh/neighbors/neighbor.h"

namespace mixcast::lab {

// All that rivals say to each other, beside the wire's own coded packets and probes.
struct Note {
  enum Kind : std::uint8_t {
    kEcho,     // The two stamps of a wire::Echo.
    kUplink,   // Its rate in kbit/s. It wants nothing before `segment`.
    kHeld,     // The verified ones among 64 segments from `segment`, a bit each.
    kEdge,     // About the number that is being born now, and how many are born in a second.
    kRank,     // Blocks << 8 | rank. At full rank it has verified the segment.
    kOrder,    // Slots, a bit each: "push me a packet for each".
    kRefuse,   // Slots that it will not fill.
    kOrdered,  // The slot that this datagram's packet fills.
    kPushed,   // The same for a packet that answers no kOrder.
    kStand,    // Gate << 8 | slot, from `segment` on. Gate 0 ends that standing order at `segment`.
    kDecline,  // The slot of a standing order.
    kOffer,    // Typical ages at each eighth of full rank, a byte each. `segment` is its free slots.
  };
  Kind kind{};
  SegmentId segment = 0;
  std::uint64_t value = 0;
};

// A set of recent segments.
class Held {
 public:
  static constexpr int kWords = 8;

  [[nodiscard]] std::uint64_t word(SegmentId id) const {
    const auto& [number, bits] = words_[id / 64 % kWords];
    return number == id / 64 ? bits : 0;
  }
  [[nodiscard]] bool has(SegmentId id) const { return (word(id) >> id % 64 & 1) != 0; }
  void add_word(SegmentId id, std::uint64_t bits) { words_[id / 64 % kWords] = {id / 64, word(id) | bits}; }
  void add(SegmentId id) { add_word(id, std::uint64_t{1} << id % 64); }

 private:
  std::array<std::pair<SegmentId, std::uint64_t>, kWords> words_{};
};

// A rival's neighbor.
struct Mate {
  LinkId link = 0;
  Contact contact;
  Instant opened;
  Instant heard;
  Duration round_trip{};
  bool seated = false;  // The origin serves only those that it has chosen.
  double worth = 0;     // Packets exchanged lately.

  // What it has said.
  Rate uplink;
  SegmentId floor = wire::kNoEnd;
  Held held;
  Note offer;

  std::deque<Note> notes;  // For it.
  Instant tell_by = kNever;
  Instant status_due = kLongAgo;
  wire::Echo echo;

  Instant busy_until = kLongAgo;  // After a refusal.
  double credit = 0;              // Packets of a blind push that it is owed.

  [[nodiscard]] bool alive(Instant now) const { return now - heard < 300ms; }
  [[nodiscard]] bool wants(SegmentId id) const { return seated && id >= floor && !held.has(id); }
  void post(const Note& note, Instant by) {
    if (notes.size() < 256) notes.push_back(note);
    tell_by = std::min(tell_by, by);
  }
};

}  // namespace mixcast::lab
