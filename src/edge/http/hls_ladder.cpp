#include "edge/http/hls_ladder.h"

#include <charconv>

#include "edge/http/hls_master.h"
#include "protocol/mesh/playback/unpacker.h"

namespace mixcast {
namespace {

constexpr std::size_t kRememberedMarks = 256;
// More numbers than this may be a restart, of which a tracker tells within so long.
constexpr SegmentId kLongestGap = 256;
constexpr Duration kNewsOfARun = 2s;

}  // namespace

void HlsLadder::set_ladder(const Ladder& ladder, SegmentId run) {
  if (std::exchange(run_, run) != run) earlier_ = ladder_;
  if (ladder == ladder_) return;
  ladder_ = ladder;
  for (std::size_t place = 0; place < ladder.size(); ++place) places_[ladder[place].name] = place;
  if (!ladder.empty()) master_.reset();
}

void HlsLadder::add(Instant now, const Body& piece) {
  if (piece.born() >= newest_) is_on_ = piece.rung() != kWholeStream;
  newest_ = std::max(newest_, piece.born());
  if (piece.rung() == kWholeStream) return;
  Feed& feed = feeds_[piece.rung()];
  feed.window.add(now, piece);
  for (const stream::Window::Entry& entry : feed.window.release(now)) {
    const SegmentId serial = entry.body->header().id;
    feed.has_ended = entry.body->header().size == 0;
    if (!feed.has_ended) unpack(now, *entry.body, feed);
    if (feed.has_ended && serial == feed.serial + 1) feed.end = feed.next;
    feed.serial = serial;
    feed.next = entry.end;
  }
  advance(std::ranges::all_of(feeds_, [](const auto& each) { return each.second.has_ended; }));
}

void HlsLadder::end() {
  advance(true);
  for (auto& [name, hls] : rungs_) hls.end_before(std::nullopt);
  advance(true);
  for (auto& [name, hls] : rungs_) hls.choose({}, true);
}

void HlsLadder::join(Hls& whole) {
  if (!is_on_) {
    for (auto& [name, hls] : rungs_) hls.go_on_with(whole);
  } else if (const auto rungs = nearest_to(0); !rungs.empty()) {
    whole.go_on_with(*rungs.front());
  }
}

std::vector<const Hls*> HlsLadder::nearest_to(std::size_t place) {
  Ladder order = ladder_;
  const auto lower = order.begin() + static_cast<std::ptrdiff_t>(std::min(place, order.size()));
  std::reverse(order.begin(), lower);
  std::ranges::rotate(order, lower);
  std::vector<const Hls*> rungs;
  for (const RungInfo& rung : order) {
    if (!is_audio(rung)) rungs.push_back(&rung_named(rung.name));
  }
  return rungs;
}

Hls* HlsLadder::rung_of(Rung number, SegmentId id) {
  const Ladder& ladder = id < run_ ? earlier_ : ladder_;
  return number <= ladder.size() ? &rung_named(ladder[number - kTopRung].name) : nullptr;
}

void HlsLadder::unpack(Instant now, const Body& piece, Feed& feed) {
  std::deque<ViewerEvent> events;
  Unpacker unpacker{events};
  unpacker.play(now, piece, {}, now, {});
  unpacker.flush(now);
  for (ViewerEvent& event : events) {
    Segment& segment = std::get<Played>(event).segment;
    if (segment.keyframe && !segment.media.empty()) marks_[segment.id] = segment.chunk;
    feed.waiting.push_back(std::move(segment));
  }
  if (marks_.size() > kRememberedMarks) marks_.erase(marks_.begin());
}

void HlsLadder::advance(bool is_over) {
  for (auto& [number, feed] : feeds_) {
    advance(feed, number, is_over);
    // A rung's name may come after its first pieces.
    while (!feed.waiting.empty() && feed.waiting.back().born - feed.waiting.front().born > kMaxDelay)
      feed.waiting.pop_front();
  }
  if (ladder_.empty()) return;
  for (auto& [name, hls] : rungs_) {
    const std::vector<const Hls*> others = nearest_to(places_[name]);
    if (find_rung(ladder_, name))
      hls.choose(name == kAudioRungName ? decltype(others){} : others, is_over);
    else if (!others.empty())
      hls.go_on_with(*others.front());
  }
}

void HlsLadder::advance(Feed& feed, Rung number, bool is_over) {
  for (; !feed.waiting.empty(); feed.waiting.pop_front()) {
    Segment& segment = feed.waiting.front();
    const bool may_be_another_run = feed.last > run_ && segment.id - feed.last > kLongestGap;
    if (may_be_another_run && !is_over && feed.waiting.back().born - segment.born < kNewsOfARun) return;
    Hls* hls = rung_of(number, segment.id);
    if (hls == nullptr && segment.id < run_) continue;
    if (hls == nullptr) return;
    if (segment.keyframe) {
      const auto mark = marks_.lower_bound(segment.id);
      if (mark == marks_.end() && !is_over && feed.waiting.back().born - segment.born < kMaxDelay) return;
      if (mark != marks_.end() && mark->first == segment.id) segment.chunk = mark->second;
      master_.reset();
    }
    hls->add(segment);
    feed.last = segment.id;
  }
  if (Hls* hls = feed.has_ended ? rung_of(number, run_) : nullptr) hls->end_before(feed.end);
}

const Hls* HlsLadder::rung_at(std::string_view path) const {
  const std::size_t slash = path.find('/');
  const auto rung = rungs_.find(path.substr(0, slash));
  return rung == rungs_.end() || slash == std::string_view::npos ? nullptr : &rung->second;
}

bool HlsLadder::is_playlist(std::string_view path) const {
  const bool is_current = ladder_.empty() || find_rung(ladder_, path.substr(0, path.find('/')));
  return path == kHlsPlaylistName ||
         (is_current && rung_at(path) != nullptr && path.substr(path.rfind('/') + 1) == kHlsPlaylistName);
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
  for (const auto& [name, hls] : rungs_) longest = std::max(longest, hls.listed_length());
  return longest;
}

// A player reads it only once, so it waits a few chunks for rungs that this server has joined later.
std::optional<std::string> HlsLadder::master() {
  constexpr std::size_t kAwaitedChunks = 3;
  if (master_) return master_;
  std::vector<HlsVariant> variants;
  std::size_t most = 0;
  for (const RungInfo& rung : ladder_) {
    const Hls& hls = rung_named(rung.name);
    std::vector<HlsChunk> chunks = hls.listed();
    most = std::max(most, chunks.size());
    if (chunks.size() >= kLeastHlsChunks)
      variants.push_back({rung.name, std::move(chunks), std::nullopt, hls.has_had_captions(), true});
  }
  if (variants.size() < ladder_.size() && most < kLeastHlsChunks + kAwaitedChunks) return std::nullopt;
  std::uint32_t newest = 0;
  for (const HlsVariant& each : variants) newest = std::max(newest, each.chunks.back().mark.sequence);
  std::erase_if(variants, [&](const HlsVariant& each) {
    return each.chunks.back().stands_in || newest - each.chunks.back().mark.sequence > kAwaitedChunks;
  });
  for (HlsVariant& each : variants) std::erase_if(each.chunks, std::mem_fn(&HlsChunk::stands_in));
  return master_ = master_playlist(variants);
}

std::shared_ptr<const std::string> HlsLadder::track_of(const std::shared_ptr<const std::string>& chunk,
                                                       std::string_view folder) {
  int pid = 0;
  if (std::from_chars(folder.begin(), folder.end(), pid).ptr != folder.end())
    pid = pid_of_language(*chunk, folder).value_or(0);
  if (const auto known = tracks_[chunk].find(pid); known != tracks_[chunk].end()) return known->second;
  std::erase_if(tracks_, [](const auto& entry) { return entry.first.expired(); });
  std::string track = only_track(*chunk, pid);
  if (track.empty()) return nullptr;
  return tracks_[chunk][pid] = std::make_shared<const std::string>(std::move(track));
}

}  // namespace mixcast
