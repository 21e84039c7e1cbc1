#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "platform/net/resolve.h"

namespace mixcast {

// All that a viewer needs: mixcast://HOST:PORT[,HOST:PORT...]/CHANNEL, with a host for each tracker.
// The hosts are trusted for nothing. What plays is checked against the channel id.
struct EventLink {
  static constexpr std::size_t kMaxTrackers = 16;  // As in the page, and in a tracker with its siblings.

  std::vector<std::string> trackers;
  ChannelId channel{};
  std::string ticket;     // From a "?ticket=" at its end. to_string() leaves it out.
  std::string title;      // Likewise, and still percent-encoded.
  std::string page_host;  // Of a link to a watch page.

  // It also takes the link to a watch page, which has the same after a "#".
  static Result<EventLink> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
  // For a viewer. A page's link has only one address of each tracker. If this host has no route to any of
  // them, the page's host stands in for the first: its name may have an address of the other family.
  [[nodiscard]] std::vector<std::string> trackers_in_reach() const;
  // Of those. It fails only if no name can be looked up.
  [[nodiscard]] Result<std::vector<Address>> resolve_trackers(Duration patience = 1500ms) const;
};

// The value in "a=1&b=2" that follows `prefix`, such as "b=". Empty if there is none.
std::string option_in(std::string_view options, std::string_view prefix);

// Any port, in a family that reaches all of these.
Address any_address_for(const std::vector<Address>& trackers);

std::string percent_decoded(std::string_view text);

// Either kind of link, for one viewer.
std::string with_ticket(std::string_view link, std::string_view ticket);

}  // namespace mixcast
