#include "base/crypto/gcm.h"

#include <openssl/evp.h>

#include "base/crypto/aes_gcm.h"
#include "base/crypto/gcm_library.h"

namespace mixcast {
namespace {

constexpr int kTagBytes = sizeof(Tag);

struct EvpState {
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context{EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free};
};

EVP_CIPHER_CTX* evp_begin(ByteView key, const gcm::Nonce& nonce, ByteView associated, bool seals) {
  auto& kept = gcm::Kept<EvpState>::of(key, seals);
  const bool is_long = key.size() == sizeof(Key);
  const EVP_CIPHER* cipher = kept.has_key() ? nullptr : is_long ? EVP_aes_256_gcm() : EVP_aes_128_gcm();
  const bool is_same = !kept.changes_to(key);
  EVP_CIPHER_CTX* context = kept.state().context.get();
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

void evp_seal(ByteView key, const gcm::Nonce& nonce, ByteView associated, std::span<const ByteView> parts,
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

bool evp_open(ByteView key, const gcm::Nonce& nonce, ByteView associated, ByteView box, ByteSpan plaintext) {
  EVP_CIPHER_CTX* context = evp_begin(key, nonce, associated, false);
  evp_update(context, box.first(box.size() - kTagBytes), plaintext.data());
  Tag tag;
  copy_bytes(box.last(kTagBytes), tag);
  int size = 0;
  return EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) == 1 &&
         EVP_CipherFinal_ex(context, tag.data(), &size) == 1;
}

const gcm::Library& quickest() {
  static const gcm::Library& library = gcm::wide() != nullptr ? *gcm::wide() : gcm::openssl();
  return library;
}

void link_seal(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) {
  const ByteView plaintext = box.first(box.size() - kTagBytes);
  gcm::seal(key, noise_nonce(nonce), associated, {&plaintext, 1}, box);
}

bool link_open(const Key& key, std::uint64_t nonce, ByteView associated, ByteSpan box) {
  return gcm::open(key, noise_nonce(nonce), associated, box, box);
}

}  // namespace

const gcm::Library& gcm::openssl() {
  static constexpr Library kLibrary{evp_seal, evp_open};
  return kLibrary;
}

void gcm::seal(ByteView key, const Nonce& nonce, ByteView associated, std::span<const ByteView> parts,
               ByteSpan box) {
  quickest().seal(key, nonce, associated, parts, box);
}

bool gcm::open(ByteView key, const Nonce& nonce, ByteView associated, ByteView box, ByteSpan plaintext) {
  return quickest().open(key, nonce, associated, box, plaintext);
}

const Crypto& server_crypto() {
  static const auto crypto = crypto_with({link_seal, link_open});
  return *crypto;
}

}  // namespace mixcast
