#pragma once

#include "origin/archive/catalog.h"
#include "origin/archive/edit_list.h"
#include "origin/archive/evidence.h"

namespace mixcast {

// Says who answers for a doubt. The odd slots are a catalog's events, and the even ones lie between them.
using EventSlot = std::size_t;
constexpr EventSlot slot_of(std::size_t event) { return 2 * event + 1; }

// A place in an edit list at which an event is not proved to be whole.
struct Doubt {
  enum class Kind {
    kMissing,    // Published segments are not here.
    kUncopied,   // A partner stored segments that are not here, and no other version is known to cover them.
    kUnsealed,   // Another origin may have published what the stream lacks here.
    kPruned,     // An event's beginning, or all of it, was removed on request. That fails no export.
    kElsewhere,  // The folder began after another one. That fails no export.
  };

  Kind kind = Kind::kMissing;
  std::size_t before_clip = 0;
  EventSlot slot = 0;
  SegmentId number = 0;  // The highest that is known to be missing there.

  [[nodiscard]] bool is_excused() const { return kind >= Kind::kPruned; }
  auto operator<=>(const Doubt&) const = default;
};

// An event is whole if every number that anything names is here, and the stream has no gap at any time in
// which an origin may have published unheard. docs/spec/recording.md has the rules. The list may cover only
// some of the events, and then only the doubts in their slots count. It owns no file or clock.
[[nodiscard]] std::set<Doubt> find_doubts(const Catalog& catalog, const EditList& list);

// From then on a partner may have read input that is not here. Nothing in the stream tells whether it has, so
// no later moment of an event is proved whole.
[[nodiscard]] std::optional<EventTime> unheard_since(const Notes& notes);

// Whether a partner may have published beyond the newest segment.
[[nodiscard]] bool end_is_in_doubt(const Catalog& catalog, const Evidence& evidence);

}  // namespace mixcast
