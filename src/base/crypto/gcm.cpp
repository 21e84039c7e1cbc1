#include "base/crypto/gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/crypto/aes_gcm.h"

namespace mixcast {
namespace {

constexpr int kTagBytes = sizeof(Tag);

// One for each direction and size of key: a shard seals each packet with a link's key, and then with DTLS's.
struct Kept {
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context{EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free};
  std::optional<Key> key;
};

EVP_CIPHER_CTX* evp_begin(ByteView key, const gcm::Nonce& nonce, ByteView associated, bool seals) {
  thread_local std::array<Kept, 4> all;
  const bool is_long = key.size() == sizeof(Key);
  Kept& kept = all[2 * is_long + seals];
  const EVP_CIPHER* cipher = kept.key ? nullptr : is_long ? EVP_aes_256_gcm() : EVP_aes_128_gcm();
  const bool is_same = kept.key && CRYPTO_memcmp(kept.key->data(), key.data(), key.size()) == 0;
  if (!is_same) copy_bytes(key, kept.key.emplace());
  EVP_CIPHER_CTX* context = kept.context.get();
  int size = 0;
  MIXCAST_CHECK(
      EVP_CipherInit_ex(context, cipher, nullptr, is_same ? nullptr : key.data(), nonce.data(), seals) == 1 &&
      EVP_CipherUpdate(context, nullptr, &size, associated.data(), static_cast<int>(associated.size())) == 1);
  return context;
}

void evp_update(EVP_CIPHER_CTX* context, ByteView in, std::uint8_t* out) {
  int size = 0;
  MIXCAST_CHECK(EVP_CipherUpdate(context, out, &size, in.data(), static_cast<int>(in.size())) == 1);
}

void link_seal(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) {
  const ByteView plaintext = box.first(box.size() - kTagBytes);
  gcm::seal(key, noise_nonce(nonce), associated, {&plaintext, 1}, box);
}

bool link_open(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) {
  return gcm::open(key, noise_nonce(nonce), associated, box, box);
}

}  // namespace

void gcm::seal(ByteView key, const gcm::Nonce& nonce, ByteView associated, std::span<const ByteView> parts,
               ByteSpan box) {
  EVP_CIPHER_CTX* context = evp_begin(key, nonce, associated, true);
  for (const ByteView part : parts) {
    evp_update(context, part, box.data());
    box = box.subspan(part.size());
  }
  int size = 0;
  MIXCAST_CHECK(box.size() == kTagBytes && EVP_CipherFinal_ex(context, box.data(), &size) == 1 &&
                EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, box.data()) == 1);
}

bool gcm::open(ByteView key, const gcm::Nonce& nonce, ByteView associated, ByteView box, ByteSpan plaintext) {
  EVP_CIPHER_CTX* context = evp_begin(key, nonce, associated, false);
  evp_update(context, box.first(box.size() - kTagBytes), plaintext.data());
  Tag tag;
  copy_bytes(box.last(kTagBytes), tag);
  int size = 0;
  return EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) == 1 &&
         EVP_CipherFinal_ex(context, tag.data(), &size) == 1;
}

const Crypto& server_crypto() {
  static const auto crypto = crypto_with({link_seal, link_open});
  return *crypto;
}

}  // namespace mixcast
