#include "platform/http/tls_records.h"

#include <openssl/hmac.h>

namespace mixcast::http {
namespace {

constexpr std::uint16_t kAes128GcmSha256 = 0x1301;
constexpr std::uint16_t kAes256GcmSha384 = 0x1302;
constexpr std::size_t kHeaderBytes = 5;
constexpr std::size_t kMostPlaintext = 16'384;
constexpr std::uint8_t kApplicationData = 23;

// HKDF-Expand-Label (7.1), without a context, for no more than one hash's length.
void expand_label(const EVP_MD* hash, ByteView secret, std::string_view label, ByteSpan out) {
  Bytes info{0, static_cast<std::uint8_t>(out.size()), static_cast<std::uint8_t>(label.size())};
  std::ranges::copy(bytes_of(label), std::back_inserter(info));
  info.push_back(0);
  info.push_back(1);  // HKDF's counter.
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> block{};
  MIXCAST_CHECK(HMAC(hash, secret.data(), static_cast<int>(secret.size()), info.data(), info.size(),
                     block.data(), nullptr) != nullptr);
  copy_bytes(ByteView{block}.first(out.size()), out);
}

}  // namespace

std::optional<TlsRecords> TlsRecords::resume(std::uint16_t suite, ByteView secret, std::uint64_t written) {
  if (suite != kAes128GcmSha256 && suite != kAes256GcmSha384) return std::nullopt;
  const EVP_MD* hash = suite == kAes128GcmSha256 ? EVP_sha256() : EVP_sha384();
  TlsRecords records;
  records.key_.resize(suite == kAes128GcmSha256 ? 16 : 32);
  expand_label(hash, secret, "tls13 key", records.key_);
  expand_label(hash, secret, "tls13 iv", records.iv_);
  records.next_ = written;
  return records;
}

std::size_t TlsRecords::seal(std::span<const ByteView> parts, ByteSpan wire) {
  thread_local std::vector<ByteView> record;
  std::size_t taken = 0;
  std::size_t size = 0;
  for (ByteView part : parts) {
    while (!part.empty()) {
      size += record.emplace_back(part.first(std::min(part.size(), kMostPlaintext - size))).size();
      part = part.subspan(record.back().size());
      if (size == kMostPlaintext) taken += seal_record(record, std::exchange(size, 0), wire.subspan(taken));
    }
  }
  return size == 0 ? taken : taken + seal_record(record, size, wire.subspan(taken));
}

std::size_t TlsRecords::seal_record(std::vector<ByteView>& parts, std::size_t size, ByteSpan wire) {
  const std::size_t box = size + sizeof kApplicationData + sizeof(Tag);
  MIXCAST_CHECK(kHeaderBytes + box <= wire.size());
  const std::array<std::uint8_t, kHeaderBytes> header{
      kApplicationData, 3, 3, static_cast<std::uint8_t>(box >> 8), static_cast<std::uint8_t>(box)};
  copy_bytes(header, wire);
  gcm::Nonce nonce = iv_;
  for (std::size_t i = 0; i < sizeof next_; ++i)
    nonce[nonce.size() - 1 - i] ^= static_cast<std::uint8_t>(next_ >> (8 * i));
  ++next_;
  parts.emplace_back(&kApplicationData, 1);
  gcm::seal(key_, nonce, header, parts, wire.subspan(kHeaderBytes, box));
  parts.clear();
  return kHeaderBytes + box;
}

}  // namespace mixcast::http
