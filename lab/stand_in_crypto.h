#pragma once

#include "base/crypto/crypto.h"

namespace mixcast::lab {

// The sizes of real cryptography at almost no cost, for simulations and fuzzers. It keeps no secret, and
// anyone can forge it. An altered message or another key still fails a signature; a sealed box is left in the
// clear, and its tag depends only on the key, the nonce and the length.
const Crypto& stand_in_crypto();
// The same, but it believes every signature. It shows that the checkers would notice.
const Crypto& gullible_crypto();

}  // namespace mixcast::lab
