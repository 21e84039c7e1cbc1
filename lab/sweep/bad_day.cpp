#include "lab/sweep/bad_day.h"

#include <array>

#include "base/random.h"

namespace mixcast::lab {
namespace {

int whole(Random& random, int low, int high) { return low + static_cast<int>(random.below(high - low + 1)); }

void add_crowd(BadDay& day, Random& random) {
  day.crowd = static_cast<BadDay::Crowd>(whole(random, 1, 4));
  day.crowd_size = random.between(1.0, 4.0);
  day.crowd_over_s = whole(random, 2, 10);
}

void take_upload(BadDay& day, Random& random) {
  day.upload_left = random.between(0.1, 0.5);
  day.upload_gone_s = random.chance(0.5) ? 60 : whole(random, 3, 10);
}

// Crowds come in four kinds, so they count twice.
constexpr std::array<void (*)(BadDay&, Random&), 9> kTroubles{
    [](BadDay& day, Random&) { day.one_quality = true; },
    [](BadDay& day, Random&) { day.rare_keyframes = true; },
    [](BadDay& day, Random&) { day.short_of_upload = true; },
    [](BadDay& day, Random& random) { day.large_screens = whole(random, 20, 50); },
    [](BadDay& day, Random& random) { day.hotel_guests = whole(random, 10, 40); },
    [](BadDay& day, Random&) { day.region_cut = true; },
    add_crowd,
    add_crowd,
    take_upload};

}  // namespace

BadDay draw_bad_day(std::uint64_t seed) {
  Random random(Random{Random{seed}.next()}.next());
  BadDay day{.at_s = whole(random, 18, 30)};
  for (int left = (whole(random, 0, 3) + 1) / 2; left > 0; --left)
    kTroubles[random.below(kTroubles.size())](day, random);
  return day;
}

}  // namespace mixcast::lab
