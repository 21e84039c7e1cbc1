#include "protocol/webrtc/records.h"

#include <openssl/evp.h>

#include <memory>

#include "base/check.h"
#include "protocol/webrtc/network_order.h"

namespace mixcast::rtc {
namespace {

constexpr std::uint16_t kDtls12 = 0xfefd;
constexpr std::size_t kKeyBytes = 16, kSaltBytes = 4, kNonceBytes = 8, kTagBytes = 16;
// Where the header has its epoch and sequence number, which are as long as a nonce.
constexpr std::size_t kNumberAt = 3;

// Its place in the key block. A server opens what the client wrote, and seals its own.
enum Writing { kClient, kServer };

// One for each thread, keyed anew for each record.
EVP_CIPHER_CTX* cipher() {
  thread_local const auto context = [] {
    std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> made{EVP_CIPHER_CTX_new(),
                                                                         EVP_CIPHER_CTX_free};
    MIXCAST_CHECK(EVP_CipherInit_ex(made.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr, 1) == 1);
    return made;
  }();
  return context.get();
}

// Seals or opens `in` into `out`. `record` must have its header and its nonce.
void transform(const Records::KeyBlock& keys, Writing side, ByteView record, ByteView in, ByteSpan out) {
  std::array<std::uint8_t, kSaltBytes + kNonceBytes> nonce;
  Writer nonce_out{nonce};
  nonce_out.bytes(ByteView{keys}.subspan(2 * kKeyBytes + side * kSaltBytes, kSaltBytes));
  nonce_out.bytes(record.subspan(Records::kHeader, kNonceBytes));

  std::array<std::uint8_t, Records::kHeader> additional;
  Writer additional_out{additional};
  additional_out.bytes(record.subspan(kNumberAt, kNonceBytes));
  additional_out.bytes(record.first(kNumberAt));  // The type and the version.
  write_be16(additional_out, in.size());

  int size = 0;
  MIXCAST_CHECK(EVP_CipherInit_ex(cipher(), nullptr, nullptr, &keys[side * kKeyBytes], nonce.data(),
                                  side == kServer) == 1 &&
                EVP_CipherUpdate(cipher(), nullptr, &size, additional.data(), additional.size()) == 1 &&
                EVP_CipherUpdate(cipher(), out.data(), &size, in.data(), static_cast<int>(in.size())) == 1);
}

}  // namespace

std::optional<ByteSpan> Records::open(ByteView record, ByteSpan buffer) {
  if (record.size() < kOverhead || record.size() - kOverhead > buffer.size()) return std::nullopt;
  const std::uint64_t number = __builtin_bswap64(Reader{record.subspan(kNumberAt)}.u64());
  if (!window_.is_fresh(number)) return std::nullopt;
  const ByteSpan plaintext = buffer.first(record.size() - kOverhead);
  transform(keys_, kClient, record, record.subspan(kHeader + kNonceBytes, plaintext.size()), buffer);

  std::array<std::uint8_t, kTagBytes> tag;
  copy_bytes(record.last(kTagBytes), tag);
  int size = 0;
  if (EVP_CIPHER_CTX_ctrl(cipher(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) != 1 ||
      EVP_CipherFinal_ex(cipher(), tag.data(), &size) != 1)
    return std::nullopt;
  window_.record(number);
  return plaintext;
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
  transform(keys_, kServer, record, plaintext, record.subspan(out.size()));

  std::uint8_t* const tag = record.last(kTagBytes).data();
  int size = 0;
  MIXCAST_CHECK(EVP_CipherFinal_ex(cipher(), tag, &size) == 1 &&
                EVP_CIPHER_CTX_ctrl(cipher(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
  return record;
}

}  // namespace mixcast::rtc
