#pragma once

#include <optional>

#include "base/crypto/crypto.h"
#include "base/term.h"

namespace mixcast {

// A segment's signature, with all that it covers. Whoever has verified the segment can prove by it that this
// number was published, and that the event clock has reached this birth.
struct Receipt {
  SegmentId number = 0;
  EventTime born;
  Digest content{};  // Of the segment's header and body.
  Signature signature{};
};

// The segment that ends an event has no media and is never stored, so its signature passes for no receipt.
enum class Signed { kSegment, kEnd };

[[nodiscard]] Signature sign_receipt(const Crypto& crypto, const EventKey& key, const Receipt& receipt,
                                     Signed what = Signed::kSegment);
[[nodiscard]] bool is_authentic(const Crypto& crypto, const ChannelId& channel, const Receipt& receipt,
                                Signed what = Signed::kSegment);

// 0 for none.
constexpr SegmentId number_of(const std::optional<Receipt>& receipt) { return receipt ? receipt->number : 0; }

}  // namespace mixcast
