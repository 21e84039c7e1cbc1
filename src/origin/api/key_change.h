#pragma once

#include "base/crypto/crypto.h"
#include "base/crypto/hex.h"
#include "origin/api/settings_store.h"

namespace mixcast::api {

// Until when an encoder could rightly show `old_key`, on this host's clock. The key held for longer than we
// last checked it, unless the time of its replacement has yet to come, and so is by a wrong clock.
inline Instant key_held_until(const Snapshot& latest, const std::string& old_key, Instant now,
                              EventTime wall_now) {
  const auto replaced = latest.settings.key_replaced_at(sha256_hex(bytes_of(old_key)));
  if (!replaced || *replaced > wall_now) return latest.key_checked_at;
  return std::max(latest.key_checked_at, now - (wall_now - *replaced));
}

}  // namespace mixcast::api
