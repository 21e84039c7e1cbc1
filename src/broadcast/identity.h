#pragma once

#include "broadcast/broadcast.h"
#include "broadcast/control_room.h"
#include "roles/event_link.h"

namespace mixcast {

// Who and where this broadcast is. The secrets follow from the event's key, so that a restart changes none of
// the addresses that the encoder, the audience and the organizer hold.
struct Identity {
  EventKey key;
  std::string stream_key;
  std::string control_token;
  std::string host;  // As in the link.
  Address address;   // Ours, as viewers reach it.
  EventLink link;
};

Result<Identity> establish_identity(const BroadcastOptions& options);

std::vector<Handout> handouts_for(const Identity& identity, const std::string& page_link,
                                  const std::vector<Source>& sources);
void print_handouts(const std::vector<Handout>& handouts, const std::string& control_room);

}  // namespace mixcast
