#pragma once

#include <optional>

#include "base/crypto/gcm.h"

namespace mixcast::http {

// Writes the records of TLS 1.3 with AES-GCM (RFC 8446, 5.2), on a connection that OpenSSL has set up and
// writes to no more. It seals straight from the frames that all streams share.
class TlsRecords {
 public:
  // From the server's traffic secret, with which so many records have been written. Nothing for a cipher
  // suite that is not AES-GCM.
  [[nodiscard]] static std::optional<TlsRecords> resume(std::uint16_t suite, ByteView secret,
                                                        std::uint64_t written);

  // Returns how much of `wire` they have taken. See Transport::room_for().
  [[nodiscard]] std::size_t seal(std::span<const ByteView> parts, ByteSpan wire);

 private:
  std::size_t seal_record(std::vector<ByteView>& parts, std::size_t size, ByteSpan wire);

  Bytes key_;
  gcm::Nonce iv_{};
  std::uint64_t next_ = 0;
};

}  // namespace mixcast::http
