#pragma once

#include <openssl/crypto.h>

#include <memory>
#include <utility>

#include "base/crypto/gcm.h"

namespace mixcast::gcm {

// One library's seal() and open().
struct Library {
  decltype(&gcm::seal) seal;
  decltype(&gcm::open) open;
};

[[nodiscard]] const Library& openssl();
// Intel's ipsec-mb, which has the wide AES instructions that OpenSSL 3.0 lacks, and a tenth of its cost for
// each call (journal/edge-speed.md). Null where it cannot run.
[[nodiscard]] const Library* wide();

// A library's state for the key that this thread used last. There is one for each direction and size of key,
// since a shard seals each packet with a link's key, and then with DTLS's.
template <typename State>
class Kept {
 public:
  static Kept& of(ByteView key, bool seals) {
    thread_local const auto all = std::make_unique<std::array<Kept, 4>>();
    return (*all)[2 * (key.size() == sizeof(Key)) + seals];
  }

  [[nodiscard]] State& state() { return state_; }
  [[nodiscard]] bool has_key() const { return has_key_; }
  // Whether the state has to be made anew. Its time tells nothing of either key.
  bool changes_to(ByteView key) {
    if (std::exchange(has_key_, true) && CRYPTO_memcmp(key_.data(), key.data(), 16) == 0 &&
        CRYPTO_memcmp(&key_[key.size() - 16], key.last(16).data(), 16) == 0)
      return false;
    copy_bytes(key, key_);
    return true;
  }

 private:
  State state_{};
  Key key_{};
  bool has_key_ = false;
};

}  // namespace mixcast::gcm
