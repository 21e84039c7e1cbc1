#pragma once

#include <optional>

#include "base/bytes.h"

// The answering side of STUN (RFC 8489): all that an ICE-lite host (RFC 8445) needs. It keeps no state.
namespace mixcast::rtc {

inline constexpr std::size_t kMaxStunReply = 76;

constexpr bool is_stun(ByteView datagram) { return !datagram.empty() && datagram[0] < 0x04; }

struct BindingRequest {
  std::array<std::uint8_t, 12> transaction{};
  // ICE tests a path with it, and wants the answer signed. Otherwise it only asks for its own address.
  // Our password is public, so the request's own signature says nothing, and is not checked.
  bool is_check = false;
};

[[nodiscard]] std::optional<BindingRequest> parse_binding_request(ByteView datagram);
[[nodiscard]] Bytes binding_reply(const BindingRequest& request, const Address& asker);
// For a host whose password is a secret.
[[nodiscard]] bool is_signed_with(ByteView datagram, std::string_view password);
[[nodiscard]] Bytes binding_reply(const BindingRequest& request, const Address& asker,
                                  std::string_view password);

}  // namespace mixcast::rtc
