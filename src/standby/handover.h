#pragma once

#include "base/result.h"
#include "base/term.h"
#include "crypto/crypto.h"

namespace mixcast::standby {

// Asks the origin at `address`, acting or standby, for a handover, and waits for it. Returns the new term.
Result<Term> request_handover(const EventKey& key, const Address& address);

}  // namespace mixcast::standby
