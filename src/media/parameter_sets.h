#pragma once

#include <map>
#include <optional>
#include <set>

#include "media/nal.h"

namespace mixcast {

// The newest VPS, SPS and PPS of each id in one track of H.264 or HEVC.
class ParameterSets {
 public:
  enum class Source { kThisPicture, kEarlier, kMissing };

  // The sets that are added from now on are those of another picture.
  void begin_picture() { fresh_.clear(); }
  // Ignores any other NAL unit, and a set that cannot be read.
  void add(const Nal& nal);

  // Where a decoder gets the sets that a slice refers to.
  [[nodiscard]] Source source_for(const Nal& slice) const;
  // All of them, each behind a start code, in the order that a decoder needs.
  [[nodiscard]] Bytes annex_b() const;
  // By the newest SPS.
  [[nodiscard]] const std::optional<VideoFormat>& format() const { return format_; }

 private:
  using Key = std::pair<Nal::Role, unsigned>;
  struct Set {
    Bytes bytes;
    std::optional<unsigned> parent;
  };

  std::map<Key, Set> sets_;
  std::set<Key> fresh_;
  std::optional<VideoFormat> format_;
};

// Whether a set in that stream of Annex B replaces a different one.
[[nodiscard]] bool changes_parameter_sets(bool hevc, ByteView stream);

}  // namespace mixcast
