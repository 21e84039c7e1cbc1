#pragma once

#include <map>
#include <string>

#include "base/address.h"
#include "base/units.h"

namespace mixcast {

// Counts HLS players, which do not say who they are. Each takes a chunk once, so an address has as many as
// have taken the same chunk. Those at one address that play different rungs are not added up, since one
// player may take several.
class HlsAudience {
 public:
  // An answer of that size has been given.
  void note(Instant now, const Address& from, const std::string& path, std::size_t bytes);
  void tick(Instant now);

  [[nodiscard]] bool has_player_at(const Address& from) const { return hosts_.contains({from.ip}); }
  [[nodiscard]] int players() const { return players_; }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

 private:
  struct Chunk {
    int takers = 0;
    Instant taken;
  };
  struct Host {
    Instant heard;
    std::map<std::pair<std::size_t, std::size_t>, Chunk> chunks;  // By hashes of the folder and the name.

    [[nodiscard]] int players() const;
  };

  std::map<Address, Host> hosts_;
  int players_ = 0;
  std::uint64_t bytes_ = 0;
  Instant counted_ = kLongAgo;
};

}  // namespace mixcast
