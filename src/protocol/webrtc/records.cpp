#include "protocol/webrtc/records.h"

#include "base/check.h"
#include "base/crypto/gcm.h"
#include "protocol/webrtc/network_order.h"

namespace mixcast::rtc {
namespace {

constexpr std::uint16_t kDtls12 = 0xfefd;
constexpr std::size_t kKeyBytes = 16, kSaltBytes = 4, kNonceBytes = 8;
// Where the header has its epoch and sequence number, which are as long as a nonce.
constexpr std::size_t kNumberAt = 3;
// A second of acknowledgements, which a shard does not read.
constexpr std::uint64_t kLongestLeap = 1024;

// Its place in the key block. A server opens what the client wrote, and seals its own.
enum Writing { kClient, kServer };

// What the cipher needs for a record, which must have its header and its nonce.
struct Terms {
  Terms(const Records::KeyBlock& keys, Writing side, ByteView record)
      : key(ByteView{keys}.subspan(side * kKeyBytes, kKeyBytes)) {
    Writer nonce_out{nonce};
    nonce_out.bytes(ByteView{keys}.subspan(2 * kKeyBytes + side * kSaltBytes, kSaltBytes));
    nonce_out.bytes(record.subspan(Records::kHeader, kNonceBytes));
    Writer additional_out{additional};
    additional_out.bytes(record.subspan(kNumberAt, kNonceBytes));
    additional_out.bytes(record.first(kNumberAt));  // The type and the version.
    write_be16(additional_out, record.size() - Records::kOverhead);
  }

  ByteView key;
  gcm::Nonce nonce{};
  std::array<std::uint8_t, Records::kHeader> additional{};
};

}  // namespace

std::optional<ByteSpan> Records::open(ByteView record, ByteSpan buffer) {
  if (record.size() < kOverhead || record.size() - kOverhead > buffer.size()) return std::nullopt;
  const std::uint64_t number = __builtin_bswap64(Reader{record.subspan(kNumberAt)}.u64());
  if (!window_.is_fresh(number)) return std::nullopt;
  const ByteSpan plaintext = buffer.first(record.size() - kOverhead);
  const Terms terms{keys_, kClient, record};
  if (!gcm::open(terms.key, terms.nonce, terms.additional, record.subspan(kHeader + kNonceBytes), plaintext))
    return std::nullopt;
  window_.record(number);
  newest_ = std::max(newest_, number);
  return plaintext;
}

bool Records::is_just_ahead(ByteView record) const {
  if (record.size() < kOverhead) return false;
  const std::uint64_t number = __builtin_bswap64(Reader{record.subspan(kNumberAt)}.u64());
  return number > newest_ && number - newest_ <= kLongestLeap;
}

ByteView Records::seal(ByteView plaintext, ByteSpan buffer) {
  MIXCAST_CHECK(plaintext.size() + kOverhead <= buffer.size());
  const ByteSpan record = buffer.first(plaintext.size() + kOverhead);
  const std::uint64_t number = __builtin_bswap64(next_++);
  Writer out{record};
  out.u8(kApplicationData);
  write_be16(out, kDtls12);
  out.u64(number);
  write_be16(out, record.size() - kHeader);
  out.u64(number);  // As the nonce, since it never repeats.
  const Terms terms{keys_, kServer, record};
  gcm::seal(terms.key, terms.nonce, terms.additional, {&plaintext, 1}, record.subspan(out.size()));
  return record;
}

}  // namespace mixcast::rtc
