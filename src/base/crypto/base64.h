#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace mixcast {

// RFC 4648's URL-safe alphabet, without padding. Each value has only one spelling.
std::string to_base64url(ByteView bytes);
std::optional<Bytes> from_base64url(std::string_view text);
// Its first alphabet, with padding and line breaks, as in a PEM file.
std::optional<Bytes> from_base64(std::string_view text);

}  // namespace mixcast
