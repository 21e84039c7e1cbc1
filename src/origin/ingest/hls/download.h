#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/units.h"

namespace mixcast::ingest::hls {

inline constexpr std::size_t kMostSegmentBytes = 64 << 20;

// A segment of which some frames are out.
struct Begun {
  std::uint64_t content = 0;
  std::map<int, std::int64_t> last_dts;  // By PID.

  bool operator==(const Begun&) const = default;
};

// One segment of HLS.
struct Download {
  std::size_t track = 0;  // In the Lineup.
  std::string name;       // See Resource::name().
  std::string url;
  std::string playlist_url;   // After any redirects.
  Bytes bytes;                // The packager's if it is carried, and else MPEG-TS in the clear.
  std::string lacking;        // What repacking has left out of it, in words.
  std::uint64_t content = 0;  // A digest of the packager's bytes, in the clear unless it is carried.
  Duration duration{};
  Duration target{};       // The longest that any track's playlist allows.
  Duration behind{};       // How long the segments after it play, which are listed already.
  std::size_t listed = 0;  // How many segments its playlist has, up to this one.
  bool is_discontinuous = false;
  bool is_spare = false;                 // A partner publishes, and fetches it too.
  bool resumes = false;                  // It is its track's first after a restart.
  std::map<int, std::int64_t> recorded;  // Before that: see Begun.
};

// Makes one live MPEG-TS of all tracks' segments. It owns no clock.
class Muxer {
 public:
  struct Paced {
    Instant due = kLongAgo;
    Bytes packets;
  };

  virtual ~Muxer() = default;

  // A failure says why some or all of the segment is lost.
  virtual Result<> add(Instant now, Download download) = 0;
  // The TS packets whose order is settled. They may be due later.
  [[nodiscard]] virtual std::vector<Paced> poll(Instant now) = 0;
  // Also those that could wait, and that a recording needs.
  [[nodiscard]] virtual std::vector<Paced> flush(Instant now) { return poll(now); }
  // By how much it has put all its times forward so far, to be live again. That goes for what is out too.
  [[nodiscard]] virtual Duration advance() const { return {}; }
  // How many of that track's latest segments it has yet to let go of in full. It does that in their order.
  [[nodiscard]] virtual std::size_t held(std::size_t track) const = 0;
  // Those of them whose frames must not all come again.
  [[nodiscard]] virtual std::vector<Begun> begun(std::size_t /*track*/) const { return {}; }
  [[nodiscard]] virtual Instant next_wakeup() const = 0;
  [[nodiscard]] virtual bool is_empty() const = 0;
  // Only a packager that outruns real time fills it.
  [[nodiscard]] virtual bool is_full() const = 0;
};

}  // namespace mixcast::ingest::hls
