#include "base/crypto/base64.h"

#include <sodium.h>

#include <algorithm>

namespace mixcast {
namespace {

constexpr int kUrlSafe = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

std::optional<Bytes> decode(std::string_view text, const char* ignored, int variant) {
  // libsodium 1.0.18 reads every byte above ASCII as the alphabet's last letter.
  if (std::ranges::any_of(text, [](unsigned char letter) { return letter >= 0x80; })) return std::nullopt;
  Bytes bytes(text.size() + 1);
  std::size_t size = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), text.empty() ? "" : text.data(), text.size(), ignored,
                        &size, nullptr, variant) != 0)
    return std::nullopt;
  bytes.resize(size);
  return bytes;
}

}  // namespace

std::string to_base64url(ByteView bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kUrlSafe) - 1, '\0');
  sodium_bin2base64(text.data(), text.size() + 1, bytes.data(), bytes.size(), kUrlSafe);
  return text;
}

std::optional<Bytes> from_base64url(std::string_view text) { return decode(text, nullptr, kUrlSafe); }

std::optional<Bytes> from_base64(std::string_view text) {
  return decode(text, " \r\n", sodium_base64_VARIANT_ORIGINAL);
}

}  // namespace mixcast
