#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace mixcast {

std::string to_hex(ByteView bytes);
// A channel id or a seed, from its 64 digits.
std::optional<std::array<std::uint8_t, 32>> from_hex(std::string_view text);
std::string sha256_hex(ByteView bytes);

}  // namespace mixcast
