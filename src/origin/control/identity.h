#pragma once

#include "host/event_link.h"
#include "origin/control/broadcast.h"
#include "origin/control/port_forwarding.h"

namespace mixcast {

// Who and where this broadcast is. The secrets follow from the event's key, so that a restart changes none of
// the addresses that the encoder, the audience and the organizer hold.
struct Identity {
  EventKey key;
  std::string stream_key;  // Unless the API has set another.
  std::string stream_id;   // It keeps an SRT encoder apart from strangers who flood the port.
  std::string control_token;
  std::string host;  // As in the link.
  Address address;   // Ours, as viewers reach it.
  EventLink link;
  PortForwarding mapping;
};

// Of --public and the trackers.
Result<> look_up_names(BroadcastOptions& options);
// Without --public, it may wait a few seconds for the router to tell its outer address.
Result<Identity> establish_identity(const BroadcastOptions& options);

}  // namespace mixcast
