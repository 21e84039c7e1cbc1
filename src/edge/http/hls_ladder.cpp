#include "edge/http/hls_ladder.h"

#include <charconv>

#include "edge/http/hls_master.h"
#include "protocol/mesh/playback/unpacker.h"

namespace mixcast {
namespace {

constexpr std::size_t kRememberedMarks = 256;

}  // namespace

void HlsLadder::add(Instant now, const Body& piece) {
  if (piece.born() >= newest_) is_on_ = piece.rung() != kWholeStream;
  newest_ = std::max(newest_, piece.born());
  if (piece.rung() == kWholeStream) return;
  Rendition& own = rungs_[piece.rung()];
  own.window.add(now, piece);
  for (const stream::Window::Entry& entry : own.window.release(now)) {
    if (entry.body->header().size != 0) unpack(now, *entry.body, own);
  }
  for (auto& [number, rung] : rungs_) advance(rung);
}

void HlsLadder::end() {
  for (auto& [number, rung] : rungs_) rung.hls.end();
}

void HlsLadder::unpack(Instant now, const Body& piece, Rendition& rung) {
  std::deque<ViewerEvent> events;
  Unpacker unpacker{events};
  unpacker.play(now, piece, {}, now, {});
  unpacker.flush(now);
  for (ViewerEvent& event : events) {
    Segment& segment = std::get<Played>(event).segment;
    if (segment.keyframe && !segment.media.empty()) marks_[segment.id] = segment.chunk;
    rung.waiting.push_back(std::move(segment));
  }
  if (marks_.size() > kRememberedMarks) marks_.erase(marks_.begin());
}

void HlsLadder::advance(Rendition& rung) {
  for (; !rung.waiting.empty(); rung.waiting.pop_front()) {
    Segment& segment = rung.waiting.front();
    if (segment.keyframe) {
      const auto mark = marks_.lower_bound(segment.id);
      if (mark == marks_.end() && rung.waiting.back().born - segment.born < kMaxDelay) return;
      if (mark != marks_.end() && mark->first == segment.id) segment.chunk = mark->second;
      master_.reset();
    }
    rung.hls.add(segment);
  }
}

const Hls* HlsLadder::rung_at(std::string_view path) const {
  const std::size_t slash = path.find('/');
  const auto rung = rungs_.find(find_rung(ladder_, path.substr(0, slash)).value_or(kWholeStream));
  return rung == rungs_.end() || slash == std::string_view::npos ? nullptr : &rung->second.hls;
}

bool HlsLadder::is_playlist(std::string_view path) const {
  return path == kHlsPlaylistName ||
         (rung_at(path) != nullptr && path.substr(path.rfind('/') + 1) == kHlsPlaylistName);
}

std::optional<std::string> HlsLadder::playlist(std::string_view path) {
  const Hls* rung = rung_at(path);
  if (rung == nullptr) return master();
  return rung->is_playable() ? rung->playlist() : std::nullopt;
}

std::shared_ptr<const std::string> HlsLadder::chunk(std::string_view path) {
  const std::size_t first = path.find('/');
  const std::size_t last = path.rfind('/');
  const Hls* rung = rung_at(path);
  const auto whole = rung != nullptr ? rung->chunk(path.substr(last + 1)) : nullptr;
  return whole == nullptr || first == last ? whole
                                           : track_of(whole, path.substr(first + 1, last - first - 1));
}

Duration HlsLadder::listed_length() const {
  Duration longest{};
  for (const auto& [number, rung] : rungs_) longest = std::max(longest, rung.hls.listed_length());
  return longest;
}

// A player reads it only once, so it waits a few chunks for rungs that this server has joined later.
std::optional<std::string> HlsLadder::master() {
  constexpr std::size_t kAwaitedChunks = 3;
  if (master_) return master_;
  std::vector<HlsVariant> variants;
  std::size_t most = 0;
  for (const auto& [number, rung] : rungs_) {
    std::vector<HlsChunk> chunks = rung.hls.listed();
    most = std::max(most, chunks.size());
    if (number <= ladder_.size() && chunks.size() >= kLeastHlsChunks)
      variants.push_back({ladder_[number - kTopRung].name, std::move(chunks)});
  }
  if (variants.size() < ladder_.size() && most < kLeastHlsChunks + kAwaitedChunks) return std::nullopt;
  std::uint32_t newest = 0;
  for (const HlsVariant& each : variants) newest = std::max(newest, each.chunks.back().mark.sequence);
  std::erase_if(variants, [&](const HlsVariant& each) {
    return newest - each.chunks.back().mark.sequence > kAwaitedChunks;
  });
  return master_ = master_playlist(variants);
}

std::shared_ptr<const std::string> HlsLadder::track_of(const std::shared_ptr<const std::string>& chunk,
                                                       std::string_view folder) {
  int pid = 0;
  if (std::from_chars(folder.begin(), folder.end(), pid).ptr != folder.end()) return nullptr;
  if (const auto known = tracks_[chunk].find(pid); known != tracks_[chunk].end()) return known->second;
  std::erase_if(tracks_, [](const auto& entry) { return entry.first.expired(); });
  std::string track = only_track(*chunk, pid);
  if (track.empty()) return nullptr;
  return tracks_[chunk][pid] = std::make_shared<const std::string>(std::move(track));
}

}  // namespace mixcast
