#pragma once

#include <functional>

#include "origin/ingest/hls/playlist.h"

namespace mixcast::ingest::hls {

// Fails for a segment that no Opener could open.
Result<> check_opening(const Entry& entry);

// Makes clear MPEG-TS of one track's segments, with their own timestamps. It undoes AES-128, and has FFmpeg
// repack fMP4 and packed audio.
class Opener {
 public:
  using Fetch = std::function<Result<Bytes>(const Resource&)>;

  Result<Bytes> open(const Entry& entry, const Fetch& fetch);

 private:
  struct Kept {
    Resource from;
    Bytes bytes;
  };

  Result<Bytes> fetch_clear(const Resource& resource, std::int64_t sequence, const Fetch& fetch);

  std::optional<Kept> init_;
  std::optional<Kept> key_;
};

}  // namespace mixcast::ingest::hls
