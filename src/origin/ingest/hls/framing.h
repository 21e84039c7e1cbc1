#pragma once

#include "origin/ingest/hls/playlist.h"

namespace mixcast::ingest::hls {

// Holds back a track's carried segment that was fetched while the packager still wrote it: it ends inside a
// TS packet, a box of MP4 or a block of AES.
//
// A file that stays so for as long as it plays is the packager's own way, and so are those like it that
// follow.
class Framing {
 public:
  Result<Bytes> pass(Instant now, const Entry& entry, Bytes bytes);

 private:
  std::pair<std::string, std::size_t> held_;  // Its name and size.
  Instant held_since_ = kNever;
  bool was_ragged_ = false;  // The last that passed.
};

}  // namespace mixcast::ingest::hls
