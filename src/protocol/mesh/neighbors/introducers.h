#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "protocol/link/datagrams.h"

namespace mixcast {

// Who named each of the browsers that we have lately heard of. That host has a channel to it, so a browser
// that dials another one signals through that host.
class Introducers {
 public:
  void note(const Contact& named, const Address& introducer) {
    if (!named.address.browser) return;
    std::erase_if(entries_, [&](const Entry& entry) { return entry.named == named.address; });
    if (entries_.size() == kMaxEntries) entries_.erase(entries_.begin());
    entries_.push_back({named.address, introducer});
  }

  // Only a dial is worth a new connection to a browser. One that dials us opens its own.
  [[nodiscard]] std::optional<Address> of(const Address& browser, ByteView datagram) const {
    if (datagram[0] != linking::kFirstHandshake) return std::nullopt;
    const auto entry = std::ranges::find(entries_, browser, &Entry::named);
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
