#pragma once

namespace mixcast {

// An address that a peer names may be a third party's. So a host sends there at most so many times what that
// peer has sent it, as in RFC 9000, section 8.
inline constexpr int kAmplification = 3;
// What a browser sends an address that never answers, in checks, before it gives up.
inline constexpr int kIceCheckBytes = 4500;

}  // namespace mixcast
