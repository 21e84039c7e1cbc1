#pragma once

#include "protocol/ticket/jwt.h"
#include "protocol/ticket/keys.h"

namespace mixcast::lab {

// With `origin.tickets`, each viewer gets one for good, whatever it does to its key.
inline std::string ticket_for(const Crypto& crypto, const EventKey& event, int viewer) {
  constexpr EventTime kYear2100{4'102'444'800s};
  return ticket::write_ticket(crypto, ticket::own_issuer(crypto, event), event.channel,
                              {std::to_string(viewer), kYear2100});
}

}  // namespace mixcast::lab
