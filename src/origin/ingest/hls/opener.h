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

  struct Opened {
    Bytes packets;
    std::string lacking;        // What repacking has left out of it, in words. As a rule that is empty.
    std::uint64_t content = 0;  // See Download.
  };

  Result<Opened> open(const Entry& entry, const Fetch& fetch);
  // For when an old address may have a new key or init segment.
  void forget() { init_ = key_ = std::nullopt; }

 private:
  struct Kept {
    Resource from;
    Bytes bytes;
  };

  Result<Opened> unpack(Bytes bytes, bool is_fragment);
  Result<Bytes> fetch_clear(const Resource& resource, std::int64_t sequence, const Fetch& fetch);

  std::optional<Kept> init_;
  std::optional<Kept> key_;
  Duration reordering_{};  // The most so far, so that decoding times keep their steps.
};

}  // namespace mixcast::ingest::hls
