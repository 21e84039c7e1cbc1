#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

// Shows damage in the small files of a data folder. It is SipHash-2-4 under a fixed key, and no secret.
namespace mixcast {

inline constexpr std::size_t kChecksumBytes = 8;

// For a file of a fixed size. The sum covers `name` too, so that no other file passes for this one.
[[nodiscard]] Bytes with_checksum(std::string_view name, Bytes body);
// The first `size` bytes, if the sum follows them.
[[nodiscard]] std::optional<ByteView> checked(std::string_view name, ByteView file, std::size_t size);
// The same, or a file of just that size, as before format 5. It is empty if the file is damaged.
[[nodiscard]] ByteView checked_or_older(std::string_view name, ByteView file, std::size_t size);

// For a line or a JSON object, which ends in its sum and stays what it is. Earlier versions wrote none, so
// text without one passes as it is: damage that takes the sum's label leaves the rest whole, or cuts it short
// where its parser notices.
[[nodiscard]] std::string line_with_checksum(std::string_view line);
[[nodiscard]] std::optional<std::string_view> checked_line(std::string_view line);
[[nodiscard]] std::string json_with_checksum(std::string_view object);
[[nodiscard]] bool fits_checksum(std::string_view object);

}  // namespace mixcast
