#pragma once

#include <sstream>

#include "edge/http/hls.h"
#include "media/chunker.h"

namespace mixcast::testing {

inline Segment marked(Chunker& origin, Segment segment) {
  segment.chunk = origin.mark(segment);
  return segment;
}

// A server's HLS, behind an origin that marks what it is given.
class MarkedHls : public Hls {
 public:
  void add(const Segment& segment) { Hls::add(marked(origin_, segment)); }

 private:
  Chunker origin_;
};

// As a player works it out.
struct ListedChunk {
  std::string name;
  std::int64_t sequence = 0;
  std::int64_t discontinuities = 0;
  double seconds = 0;
  int target = 0;

  bool operator==(const ListedChunk&) const = default;
  friend void PrintTo(const ListedChunk& chunk, std::ostream* out) {
    *out << fmt::format("{} #{}/{} {} of {} s", chunk.name, chunk.sequence, chunk.discontinuities,
                        chunk.seconds, chunk.target);
  }
};

inline std::vector<ListedChunk> listed_by(const Hls& hls) {
  std::vector<ListedChunk> chunks;
  ListedChunk next;
  std::istringstream lines{hls.playlist().value_or("")};
  for (std::string line; std::getline(lines, line);) {
    const std::string value = line.substr(line.find(':') + 1);
    if (line.starts_with("#EXT-X-TARGETDURATION:")) next.target = std::stoi(value);
    if (line.starts_with("#EXT-X-MEDIA-SEQUENCE:")) next.sequence = std::stoll(value);
    if (line.starts_with("#EXT-X-DISCONTINUITY-SEQUENCE:")) next.discontinuities = std::stoll(value);
    if (line.starts_with("#EXTINF:")) next.seconds = std::stod(value);
    if (line == "#EXT-X-DISCONTINUITY") ++next.discontinuities;
    if (line.starts_with('#')) continue;
    next.name = line;
    chunks.push_back(next);
    ++next.sequence;
  }
  return chunks;
}

// What a player gets that begins at this place in the playlist.
inline Bytes fetched_from(const Hls& hls, std::size_t first) {
  Bytes all;
  const std::vector<ListedChunk> chunks = listed_by(hls);
  for (const ListedChunk& chunk : std::span{chunks}.subspan(first))
    std::ranges::copy(*hls.chunk(chunk.name), std::back_inserter(all));
  return all;
}

}  // namespace mixcast::testing
