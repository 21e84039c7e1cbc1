#pragma once

#include <cstdint>
#include <string_view>

namespace mixcast::ticket {

// Why a viewer is not let in.
enum class Flaw : std::uint8_t { kMissing, kMalformed, kForged, kOtherEvent, kEarly, kExpired, kInUse };

constexpr std::string_view reason_for(Flaw flaw) {
  switch (flaw) {
    case Flaw::kMissing:
      return "this event needs a ticket";
    case Flaw::kMalformed:
      return "the ticket cannot be read; was it cut short when it was copied?";
    case Flaw::kForged:
      return "the ticket was not signed by this event's organizer";
    case Flaw::kOtherEvent:
      return "the ticket is for another event";
    case Flaw::kEarly:
      return "the ticket is not valid yet";
    case Flaw::kExpired:
      return "the ticket has expired";
    case Flaw::kInUse:
      return "the ticket is in use by another viewer";
  }
  return {};
}

}  // namespace mixcast::ticket
