#pragma once

#include <optional>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"

namespace mixcast {

// Remembers at which of this host's addresses each peer reaches us, so that we answer from there. Left to
// itself, the kernel sends from the address that its route prefers, and peers and their NATs drop that.
//
// One peer may know our tracker and our origin by different addresses, so the two protocols are kept apart.
// It is a set-associative cache of a fixed size, since senders can be forged. A peer that a flood has pushed
// out is back with its next datagram.
class SourceTable {
 public:
  explicit SourceTable(std::uint64_t seed) : seed_(seed), sets_(kSets) {}

  void note(const Address& peer, ByteView received, const Address& local);
  [[nodiscard]] std::optional<Address> source_for(const Address& peer, ByteView to_send) const;

 private:
  static constexpr std::size_t kSets = 1 << 17;  // A million peers, in 4 MB.

  struct Entry {
    std::uint32_t fingerprint : 24;  // Never 0, which is an empty entry's.
    std::uint32_t local : 8;         // In `locals_`.
  };
  using Set = std::array<Entry, 8>;  // The latest first.
  struct Key {
    std::size_t set;
    std::uint32_t fingerprint;

    bool operator()(const Entry& entry) const { return entry.fingerprint == fingerprint; }
  };
  [[nodiscard]] Key key_of(const Address& peer, ByteView datagram) const;

  std::uint64_t seed_;
  std::vector<Set> sets_;
  std::vector<Address> locals_;
};

}  // namespace mixcast
