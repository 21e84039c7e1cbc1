#pragma once

#include "base/result.h"
#include "origin/failover/heartbeat.h"

namespace mixcast::standby {

// Puts a request to the origin at `address`, and waits for the outcome. Returns the new term.
Result<Term> request_handover(const EventKey& key, const Address& address, Request request);

}  // namespace mixcast::standby
