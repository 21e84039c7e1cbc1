#include "protocol/tracking/announcer/tracker_key.h"

namespace mixcast::tracking {

void TrackerKey::hear(Instant now, const Key& key) {
  if (std::exchange(latest_, key) != key) alone_since_ = now;
  if (now - alone_since_ >= kUnopposed) unopposed_ = key;
}

bool TrackerKey::hear(const Crypto& crypto, const ChannelId& channel, const Key& key, const Vouch& vouch) {
  if ((certified_ && certified_->key == key) || !is_authentic(crypto, channel, vouch, key)) return false;
  certified_ = {key, tag_of_edge(crypto, vouch.certificate.name), vouch.certificate.expires};
  return true;
}

std::optional<Key> TrackerKey::certified(EventTime wall_clock, std::span<const std::uint64_t> revoked) const {
  if (!certified_ || wall_clock >= certified_->expires || std::ranges::count(revoked, certified_->name) > 0)
    return std::nullopt;
  return certified_->key;
}

}  // namespace mixcast::tracking
