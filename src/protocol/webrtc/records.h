#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/replay_window.h"

namespace mixcast::rtc {

// The server's side of DTLS 1.2's record layer after the handshake, with AES-128-GCM (RFC 6347, 5288).
// OpenSSL makes the handshake. Its own session would take 40 kB for each channel.
class Records {
 public:
  static constexpr std::size_t kHeader = 13;
  // The header, the explicit nonce and the tag.
  static constexpr std::size_t kOverhead = kHeader + 8 + 16;
  static constexpr std::uint8_t kApplicationData = 23;
  // Both keys and both implicit nonces, as RFC 5246, section 6.3, lays them out.
  using KeyBlock = std::array<std::uint8_t, 2 * 16 + 2 * 4>;

  explicit Records(const KeyBlock& keys) : keys_(keys) {}

  // The plaintext of one whole record, within `buffer`. Nothing if it is forged, replayed or too long.
  [[nodiscard]] std::optional<ByteSpan> open(ByteView record, ByteSpan buffer);
  // Whether a record is newer than all that have opened, and by no more than a short loss explains.
  [[nodiscard]] bool is_just_ahead(ByteView record) const;
  // A record of application data, within `buffer`, which must have room.
  [[nodiscard]] ByteView seal(ByteView plaintext, ByteSpan buffer);

 private:
  KeyBlock keys_;
  ReplayWindow window_;
  std::uint64_t newest_ = 0;
  // The epoch and the sequence number. OpenSSL has used one for each time that it sent its Finished.
  std::uint64_t next_ = std::uint64_t{1} << 48 | 1024;
};

}  // namespace mixcast::rtc
