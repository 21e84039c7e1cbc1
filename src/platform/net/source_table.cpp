#include "platform/net/source_table.h"

#include "base/node.h"
#include "base/random.h"

namespace mixcast {

void SourceTable::note(const Address& peer, ByteView received, const Address& local) {
  const std::size_t index = std::ranges::find(locals_, local) - locals_.begin();
  if (index > UINT8_MAX) return;
  if (index == locals_.size()) locals_.push_back(local);
  const Key key = key_of(peer, received);
  Set& set = sets_[key.set];
  auto* const replaced = std::find_if(set.begin(), set.end() - 1, key);
  std::shift_right(set.begin(), replaced + 1, 1);
  set.front() = {key.fingerprint, static_cast<std::uint8_t>(index)};
}

std::optional<Address> SourceTable::source_for(const Address& peer, ByteView to_send) const {
  const Key key = key_of(peer, to_send);
  const Set& set = sets_[key.set];
  const auto* entry = std::ranges::find_if(set, key);
  return entry == set.end() ? std::nullopt : std::optional{locals_[entry->local]};
}

SourceTable::Key SourceTable::key_of(const Address& peer, ByteView datagram) const {
  Reader ip{peer.ip};
  const std::uint64_t service = peer.port * 2 + (is_tracker_datagram(datagram) ? 1 : 0);
  std::uint64_t hash = seed_;
  for (const std::uint64_t word : {ip.u64(), ip.u64(), service}) hash = Random{hash ^ word}.next();
  return {hash % kSets, static_cast<std::uint32_t>(hash >> 40) | 1};
}

}  // namespace mixcast
