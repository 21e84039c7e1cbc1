#pragma once

#include "base/bytes.h"
#include "base/random.h"

namespace mixcast {

// Keyed, so that nobody can choose addresses that collide.
struct AddressHash {
  std::uint64_t key = 0;

  std::size_t operator()(const Address& address) const noexcept {
    Reader in{address.ip};
    std::uint64_t hash = key;
    for (const std::uint64_t word : {in.u64(), in.u64(), std::uint64_t{address.port}})
      hash = Random{hash ^ word}.next();
    return hash;
  }
};

}  // namespace mixcast
