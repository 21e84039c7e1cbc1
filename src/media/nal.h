#pragma once

#include <optional>

#include "base/bytes.h"

namespace mixcast {

// What a sequence parameter set says.
struct VideoFormat {
  int width = 0;  // As shown, after cropping.
  int height = 0;
  int profile = 0;
  int constraints = 0;  // H.264's byte of constraint flags.
  int level = 0;

  bool operator==(const VideoFormat&) const = default;
};

// One NAL unit of H.264 or HEVC, without its start code. Of a slice, the first kNalHeadBytes are enough.
struct Nal {
  // Parameter sets are listed before those that refer to them.
  enum class Role { kDelimiter, kVps, kSps, kPps, kSei, kSlice, kOther };
  struct Header {
    unsigned id = 0;                 // Of a parameter set.
    std::optional<unsigned> parent;  // A slice's PPS, a PPS's SPS, or in HEVC an SPS's VPS.
    std::optional<VideoFormat> format;
  };

  bool hevc = false;
  ByteView bytes;

  [[nodiscard]] Role role() const;
  // In HEVC, any IRAP picture counts.
  [[nodiscard]] bool is_idr() const;
  [[nodiscard]] bool is_first_slice() const;
  // An SEI message that lets a decoder begin here, as in open GOPs and with intra refresh.
  [[nodiscard]] bool has_recovery_point() const;
  // Of a parameter set or a slice. Nothing if it is cut short, or has values that the standard forbids.
  [[nodiscard]] std::optional<Header> header() const;
};

inline constexpr std::size_t kNalHeadBytes = 10;
inline constexpr std::size_t kStartCodeBytes = 3;

// Where the first 00 00 01 at or after `from` begins.
[[nodiscard]] std::optional<std::size_t> find_start_code(ByteView bytes, std::size_t from = 0);

}  // namespace mixcast
