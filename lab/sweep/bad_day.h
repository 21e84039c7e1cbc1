#pragma once

#include <cstdint>

// What makes a random event with edges worse than its first draw. It comes from a generator of its own, so a
// seed without any of it gives the same event with bad days as without.
namespace mixcast::lab {

struct BadDay {
  enum class Crowd { kNone, kAnybody, kFromAfar, kPhones, kBehindOneAddress };

  // The stream.
  bool one_quality = false;  // At up to 4 Mbit/s.
  bool rare_keyframes = false;
  // The audience. The shares are of all viewers, in percent.
  bool short_of_upload = false;
  int large_screens = 0;  // They share nothing.
  int hotel_guests = 0;   // They have no UDP, and sit by the hundred behind one address.
  // What happens.
  Crowd crowd = Crowd::kNone;
  double crowd_size = 0;  // In audiences.
  int crowd_over_s = 0;
  bool region_cut = false;
  double upload_left = 1;  // Of every uplink,
  int upload_gone_s = 0;   // for so long.
  int at_s = 0;

  [[nodiscard]] bool has_events() const { return crowd != Crowd::kNone || region_cut || upload_gone_s > 0; }
};

// A quarter of all seeds have nothing, half have one trouble, and the rest have up to two.
BadDay draw_bad_day(std::uint64_t seed);

}  // namespace mixcast::lab
