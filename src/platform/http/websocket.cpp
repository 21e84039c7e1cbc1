#include "platform/http/websocket.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "base/crypto/crypto.h"

namespace mixcast::http::websocket {

std::string acceptance(std::string_view key) {
  const std::string text = fmt::format("{}258EAFA5-E914-47DA-95CA-C5AB0DC85B11", key);
  std::array<std::uint8_t, SHA_DIGEST_LENGTH> digest{};
  SHA1(bytes_of(text).data(), text.size(), digest.data());
  std::array<std::uint8_t, 2 * SHA_DIGEST_LENGTH> base64{};
  const int size = EVP_EncodeBlock(base64.data(), digest.data(), digest.size());
  return fmt::format(
      "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: "
      "Upgrade\r\nSec-WebSocket-Accept: {}\r\n\r\n",
      std::string{base64.begin(), base64.begin() + size});
}

std::shared_ptr<const Bytes> message_head(std::uint64_t size) {
  constexpr std::uint8_t kWholeAndBinary = 0x82;
  const int length_bytes = size < 126 ? 0 : size <= UINT16_MAX ? 2 : 8;
  Bytes bytes{kWholeAndBinary, static_cast<std::uint8_t>(length_bytes == 0   ? size
                                                         : length_bytes == 2 ? 126
                                                                             : 127)};
  for (int i = length_bytes; i-- > 0;) bytes.push_back(static_cast<std::uint8_t>(size >> (8 * i)));
  return std::make_shared<const Bytes>(std::move(bytes));
}

}  // namespace mixcast::http::websocket
