#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace mixcast {

// The relays that trackers have named to a viewer: that of its own shard, that of its backup shard, and those
// that were either before. Nothing on a link tells a server from a viewer, and a link outlasts a move to
// another shard.
class KnownEdges {
 public:
  [[nodiscard]] const std::optional<PeerId>& own() const { return own_; }
  [[nodiscard]] const std::optional<PeerId>& backup() const { return backup_; }
  [[nodiscard]] bool is_former(PeerId peer) const {
    return peer != own_ && peer != backup_ && std::ranges::count(former_, peer) > 0;
  }

  void set_own(std::optional<PeerId> peer) { replace(own_, peer); }
  void set_backup(std::optional<PeerId> peer) { replace(backup_, peer); }

 private:
  static constexpr std::size_t kMostFormer = 8;

  void replace(std::optional<PeerId>& role, std::optional<PeerId> peer) {
    const std::optional<PeerId> old = std::exchange(role, peer);
    if (!old || old == peer) return;
    std::erase(former_, *old);
    if (former_.size() == kMostFormer) former_.erase(former_.begin());
    former_.push_back(*old);
  }

  std::optional<PeerId> own_;
  std::optional<PeerId> backup_;
  std::vector<PeerId> former_;  // Oldest first.
};

}  // namespace mixcast
