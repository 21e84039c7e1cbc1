#pragma once

#include <optional>

#include "protocol/tracking/experience.h"

namespace mixcast {

// What one viewer says of itself, to a tracker or to a web server.
struct ViewerReport {
  enum class State : std::uint8_t { kJoining, kPlaying, kStalled, kAway };

  State state = State::kJoining;
  Device device = Device::kComputer;
  Rung rung = kWholeStream;
  bool by_http = false;
  std::uint8_t tab_links = 0;
  std::uint8_t rtp_links = 0;
  double on_time = 1;             // The share of its last seconds with video.
  std::optional<Duration> start;  // From the click to the first picture.
  Duration delay{};
  Viewing viewing;
};

// Sums viewers' reports. Its holder keeps an Account with each viewer, and a Site with each of their sites.
//
// Anybody can make a report up. So a viewer is believed for no more time than has passed, and for no more
// bytes and stalls than fit in that time.
class Tally {
 public:
  struct Site {
    std::int64_t due = 0;
    std::int64_t playing = 0;
    std::int64_t on_time_ppm = 0;
  };
  struct Account {
    std::optional<ViewerReport> standing;  // As it is in the headcount.
    Viewing booked;                        // Of its counts, those that need not be added again.
    Instant booked_until;                  // It has no more time to tell of than since then.
    Instant heard;
    Duration waited{};  // For its first picture, while there was video.
    bool has_started = false;
    Duration left_of_minute{};
    bool minute_is_bad = false;
  };

  // A wait for video that nobody has is not a slow start.
  void note_video(Instant now);
  // Whether video has come without a break since then.
  [[nodiscard]] bool has_had_video(Instant now, Instant since) const;

  void hear(Instant now, Site& site, Account& account, const ViewerReport& report);
  void forget(Site& site, Account& account);
  void note_decode_age(Duration age) { sums_.totals.decode_ages.add(age); }

  [[nodiscard]] const Experience& sums() const { return sums_; }

 private:
  void count(Site& site, const ViewerReport& report, int sign);
  void cast_vote(const Site& site, int sign);
  [[nodiscard]] Usage book(Instant now, Account& account, const ViewerReport& report);

  Experience sums_;
  Instant video_began_ = kNever;
  Instant video_came_ = kLongAgo;
};

}  // namespace mixcast
