#pragma once

#include "base/crypto/crypto.h"

namespace mixcast::ticket {

// A viewer asks for a new pass when its own is this old.
inline constexpr Duration kRenewal = 45s;
// As late as the wire can say. The origin's own pass has it for both times.
inline constexpr EventTime kForever{std::chrono::milliseconds{(std::int64_t{1} << 48) - 1}};

// A tracker's word that one link key holds a ticket. It says nothing of whose ticket that is.
struct Pass {
  std::uint64_t seat = 0;  // A tag, the same for all passes of one ticket.
  EventTime issued;        // Both are on the event clock, in whole milliseconds.
  EventTime expires;       // With the ticket.
};

// The key that signs passes for one *generation* of an event's secrets. A revocation begins the next.
struct PassKey {
  Key key{};
  EventTime since;    // In whole milliseconds. It names the generation.
  EventTime follows;  // The `since` of the one before, as far as the origin knew it.
};

// A PassKey, and the signature of the beacon's `passes` key, which no origin hands out.
using Certificate = std::array<std::uint8_t, sizeof(Key) + 6 + 6 + sizeof(Signature)>;
// A pass and a signature, which also covers the holder's PeerId. Only that holder can use it.
using BarePass = std::array<std::uint8_t, 8 + 6 + 6 + sizeof(Signature)>;

struct Signer {
  EventKey key;
  Certificate certificate{};
};

struct SignedPass {
  BarePass bare{};
  Certificate certificate{};

  bool operator==(const SignedPass&) const = default;
};

[[nodiscard]] Certificate certify(const Crypto& crypto, const EventKey& root, const PassKey& key);
[[nodiscard]] SignedPass sign_pass(const Crypto& crypto, const Signer& signer, PeerId holder,
                                   const Pass& pass);
[[nodiscard]] bool is_authentic(const Crypto& crypto, const Key& root, const Certificate& held);
[[nodiscard]] bool is_authentic(const Crypto& crypto, const PassKey& key, PeerId holder,
                                const BarePass& held);
[[nodiscard]] bool is_authentic(const Crypto& crypto, const Key& root, PeerId holder, const SignedPass& held);
// These are unproven.
[[nodiscard]] PassKey read_key(const Certificate& held);
[[nodiscard]] Pass read_pass(const BarePass& held);
[[nodiscard]] inline Pass read_pass(const SignedPass& held) { return read_pass(held.bare); }

// Hides or shows the name of the safety net's folder, which travels beside a pass. The ticket is the secret
// that its holder and the tracker share, and the pass is never the same for two names.
[[nodiscard]] Tag mask_folder(const Crypto& crypto, const Digest& ticket, const SignedPass& held, Tag folder);

}  // namespace mixcast::ticket
