#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "protocol/link/datagrams.h"
#include "protocol/transport/transport.h"

namespace mixcast {

// Who named each of the hosts that we have lately heard of, and that take only connections. The one who named
// it has a connection to it, so a dial signals through that one.
class Introducers {
 public:
  void note(const Contact& named, const Address& introducer) {
    if (!transport_at(named.address).connects) return;
    std::erase_if(entries_, [&](const Entry& entry) { return entry.named == named.address; });
    if (entries_.size() == kMaxEntries) entries_.erase(entries_.begin());
    entries_.push_back({named.address, introducer});
  }

  // Only a dial is worth a new connection. A host that dials us opens its own.
  [[nodiscard]] std::optional<Address> of(const Address& callee, ByteView datagram) const {
    if (datagram[0] != linking::kFirstHandshake) return std::nullopt;
    const auto entry = std::ranges::find(entries_, callee, &Entry::named);
    return entry == entries_.end() ? std::nullopt : std::optional{entry->introducer};
  }

 private:
  static constexpr std::size_t kMaxEntries = 64;

  struct Entry {
    Address named;
    Address introducer;
  };

  std::vector<Entry> entries_;  // Oldest first.
};

}  // namespace mixcast
