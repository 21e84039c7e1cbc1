#pragma once

#include "protocol/cdn/names.h"
#include "protocol/mesh/segments/store.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast::safety {

// Decides what a viewer takes from the safety net.
//
// There is one rule: a segment that has reached a certain age unverified is fetched. The mesh has until then,
// and the viewer plays just far enough behind for the answer to come in time. So there is no mode to hand
// over. Before the lanes flow, or after they have been shed, every segment reaches that age, and once they
// do, none.
//
// A viewer that does not know which segments there are asks for the start.
class Policy {
 public:
  // What the viewer needs.
  struct Need {
    SegmentId first = 0;  // Nothing before it is of use.
    SegmentId run = 0;    // Where the origin's present run begins.
    bool playing = false;
    bool in_step = false;
    Duration delay{};
    bool closed = false;  // By the organizer's cap.
  };
  struct Fetch {
    int id = 0;
    Object object;
    Instant sent;
  };

  // Its fetches have the ids after `last_id`.
  explicit Policy(const Store& store, int last_id = 0) : store_(store), last_id_(last_id) {}

  // Each must be answered, sooner or later.
  [[nodiscard]] std::vector<Fetch> plan(Instant now, const Need& need);
  // Once the viewer has taken what came. No bytes: it has failed.
  void handle_answer(Instant now, int id, std::size_t bytes);
  [[nodiscard]] Backing backing(Instant now) const;

 private:
  [[nodiscard]] bool is_lost(Instant now, const Need& need) const;
  [[nodiscard]] std::optional<Object> next_object(Instant now, const Need& need) const;
  [[nodiscard]] std::optional<Object> first_overdue(Instant now, const Need& need) const;
  [[nodiscard]] int tries(Instant now, SegmentId id) const;
  [[nodiscard]] bool has_come(Instant now, const Object& object) const;
  [[nodiscard]] const HeldSegment* newest() const;
  [[nodiscard]] bool is_held(SegmentId id) const;
  [[nodiscard]] Duration lead() const;
  [[nodiscard]] double recent_bytes(Instant now) const;

  const Store& store_;
  std::vector<Fetch> open_;
  int last_id_;
  Duration fetch_time_ = 150ms;  // Smoothed.
  int failures_ = 0;             // In a row.
  Instant may_ask_ = kLongAgo;
  Instant may_start_ = kLongAgo;
  SegmentId dead_end_ = 0;  // The net had nothing to follow this one.
  bool closed_ = false;
  double bytes_ = 0;  // Fading since `delivered_`.
  Instant delivered_ = kLongAgo;
};

}  // namespace mixcast::safety
