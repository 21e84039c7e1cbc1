#include "origin/archive/checksum.h"

#include <fmt/core.h>
#include <sodium.h>

#include "base/crypto/crypto.h"

namespace mixcast {
namespace {

constexpr std::string_view kLineLabel = " #";
constexpr std::string_view kJsonLabel = R"(,"checksum":")";

using Sum = std::array<std::uint8_t, kChecksumBytes>;

Sum sum_of(std::string_view name, ByteView body) {
  constexpr std::array<std::uint8_t, crypto_shorthash_siphash24_KEYBYTES> kKey{};
  Bytes all{name.begin(), name.end()};
  all.insert(all.end(), body.begin(), body.end());
  Sum sum;
  crypto_shorthash_siphash24(sum.data(), all.data(), all.size(), kKey.data());
  return sum;
}

std::string with_label(std::string_view text, std::string_view label) {
  return fmt::format("{}{}{:016x}", text, label, Reader{sum_of("", bytes_of(text))}.u64());
}

std::optional<std::string_view> before_label(std::string_view text, std::string_view label) {
  const std::string_view body = text.substr(0, text.rfind(label));
  return body.size() == text.size() || text.starts_with(with_label(body, label)) ? std::optional{body}
                                                                                 : std::nullopt;
}

}  // namespace

Bytes with_checksum(std::string_view name, Bytes body) {
  const Sum sum = sum_of(name, body);
  body.insert(body.end(), sum.begin(), sum.end());
  return body;
}

std::optional<ByteView> checked(std::string_view name, ByteView file, std::size_t size) {
  Reader in{file};
  const ByteView body = in.bytes(size);
  return std::ranges::equal(in.bytes(kChecksumBytes), sum_of(name, body)) ? std::optional{body}
                                                                          : std::nullopt;
}

ByteView checked_or_older(std::string_view name, ByteView file, std::size_t size) {
  return file.size() == size ? file : checked(name, file, size).value_or(ByteView{});
}

std::string line_with_checksum(std::string_view line) { return with_label(line, kLineLabel); }

std::optional<std::string_view> checked_line(std::string_view line) { return before_label(line, kLineLabel); }

std::string json_with_checksum(std::string_view object) {
  return with_label(object.substr(0, object.rfind('}')), kJsonLabel) + "\"}";
}

bool fits_checksum(std::string_view object) { return before_label(object, kJsonLabel).has_value(); }

}  // namespace mixcast
