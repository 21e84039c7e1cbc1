#include "edge/http/hls_audience.h"

#include <algorithm>
#include <utility>

namespace mixcast {
namespace {

// A player asks for the playlist at least once a chunk.
constexpr Duration kPlayerGone = 15s;
constexpr std::size_t kMostHosts = 100'000;
constexpr std::size_t kMostChunks = 256;
constexpr int kMostPlayersOfHost = 1000;
constexpr std::size_t kShortestSessionFolder = 28;

// Without a session's folder, which is too long for a rung's.
std::string_view chunk_in(std::string_view path) {
  const std::size_t slash = path.find('/', 1);
  return slash != std::string_view::npos && slash > kShortestSessionFolder ? path.substr(slash) : path;
}

}  // namespace

void HlsAudience::note(Instant now, const Address& from, const std::string& path, std::size_t bytes) {
  bytes_ += bytes;
  if (hosts_.size() >= kMostHosts && !has_player_at(from)) return;
  Host& host = hosts_[{from.ip}];
  host.heard = now;
  if (!path.ends_with(".ts") || host.chunks.size() >= kMostChunks) return;
  const std::hash<std::string_view> hash;
  const std::string_view name = chunk_in(path);
  Chunk& chunk = host.chunks[{hash(name.substr(0, name.rfind('/'))), hash(name)}];
  chunk = {std::min(chunk.takers + 1, kMostPlayersOfHost), now};
}

void HlsAudience::tick(Instant now) {
  if (now - counted_ < 1s) return;
  counted_ = now;
  std::erase_if(hosts_, [&](const auto& host) { return now - host.second.heard > kPlayerGone; });
  players_ = 0;
  for (auto& [address, host] : hosts_) {
    std::erase_if(host.chunks, [&](const auto& chunk) { return now - chunk.second.taken > kPlayerGone; });
    players_ += host.players();
  }
}

// The second most of a playlist, since a player may probe one chunk of each, and ask for it again.
int HlsAudience::Host::players() const {
  int most = 1;
  int second = 1;
  for (std::size_t folder = 0; const auto& [name, chunk] : chunks) {
    if (std::exchange(folder, name.first) != name.first) most = 1;
    second = std::max(second, std::min(most, chunk.takers));
    most = std::max(most, chunk.takers);
  }
  return second;
}

}  // namespace mixcast
