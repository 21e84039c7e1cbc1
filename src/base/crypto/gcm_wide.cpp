#include "base/crypto/gcm_library.h"

#ifdef MIXCAST_HAS_IPSEC_MB
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>

namespace mixcast::gcm {
namespace {

// Its table of the best functions for this processor. Those for GCM keep no state in it.
const IMB_MGR& code() {
  static const IMB_MGR* const manager = [] {
    IMB_MGR* made = alloc_mb_mgr(0);
    MIXCAST_CHECK(made != nullptr);
    init_mb_mgr_auto(made, nullptr);
    return made;
  }();
  return *manager;
}

struct alignas(64) Expanded : gcm_key_data {};

const gcm_key_data* expanded(ByteView key, bool seals) {
  auto& kept = Kept<Expanded>::of(key, seals);
  if (kept.changes_to(key))
    (key.size() == sizeof(Key) ? code().gcm256_pre : code().gcm128_pre)(key.data(), &kept.state());
  return &kept.state();
}

void wide_seal(ByteView key, const Nonce& nonce, ByteView associated, std::span<const ByteView> parts,
               ByteSpan box) {
  const IMB_MGR& table = code();
  const bool is_long = key.size() == sizeof(Key);
  const gcm_key_data* keys = expanded(key, true);
  gcm_context_data state;
  if (parts.size() == 1) {
    MIXCAST_CHECK(box.size() == parts[0].size() + sizeof(Tag));
    return (is_long ? table.gcm256_enc : table.gcm128_enc)(
        keys, &state, box.data(), parts[0].data(), parts[0].size(), nonce.data(), associated.data(),
        associated.size(), box.last(sizeof(Tag)).data(), sizeof(Tag));
  }
  (is_long ? table.gcm256_init : table.gcm128_init)(keys, &state, nonce.data(), associated.data(),
                                                    associated.size());
  for (const ByteView part : parts) {
    (is_long ? table.gcm256_enc_update : table.gcm128_enc_update)(keys, &state, box.data(), part.data(),
                                                                  part.size());
    box = box.subspan(part.size());
  }
  MIXCAST_CHECK(box.size() == sizeof(Tag));
  (is_long ? table.gcm256_enc_finalize : table.gcm128_enc_finalize)(keys, &state, box.data(), sizeof(Tag));
}

bool wide_open(ByteView key, const Nonce& nonce, ByteView associated, ByteView box, ByteSpan plaintext) {
  gcm_context_data state;
  Tag tag{};
  (key.size() == sizeof(Key) ? code().gcm256_dec : code().gcm128_dec)(
      expanded(key, false), &state, plaintext.data(), box.data(), box.size() - sizeof(Tag), nonce.data(),
      associated.data(), associated.size(), tag.data(), sizeof(Tag));
  return CRYPTO_memcmp(tag.data(), box.last(sizeof(Tag)).data(), sizeof(Tag)) == 0;
}

constexpr Library kWide{wide_seal, wide_open};

}  // namespace

const Library* wide() {
  const bool runs = __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
                    __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
  return runs ? &kWide : nullptr;
}

}  // namespace mixcast::gcm
#else
const mixcast::gcm::Library* mixcast::gcm::wide() { return nullptr; }
#endif
