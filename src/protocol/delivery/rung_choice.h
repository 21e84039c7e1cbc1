#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/rung.h"
#include "base/units.h"

namespace mixcast::delivery {

// One rung of a ladder, as an edge describes it.
struct Offer {
  std::string name;
  int height = 0;
  Rate rate;
  bool live = true;
};
using Offers = std::vector<Offer>;

// Null for a rung that is not among them.
[[nodiscard]] const Offer* offer_of(const Offers& offers, Rung rung);

// What the person wants, as RungWish says it to a viewer.
struct Wish {
  std::string name;
  int max_height = 0;
  bool hidden = false;
};

// Which rung of a ladder the page takes from the HTTP stream (journal/page-ladder.md): the highest that the
// wish, the server and the downlink allow. All that is known of the downlink, from the stream or from the
// viewer, ends in one cap. Unless keyframes show that the downlink is still narrow, a climb is the probe.
class RungChoice {
 public:
  // With `starts_low` it begins in the lowest rung, and climbs from there.
  explicit RungChoice(bool starts_low) : cap_(starts_low ? kLowest : kTopRung) {}

  // `base` is the highest rung that the server gives everybody.
  void set_ladder(Offers offers, Rung base);
  void set_wish(Wish wish) { wish_ = std::move(wish); }
  // Returns whether `rung` is too much for the downlink. Another rung would have `left` to come.
  bool note_bandwidth(Instant now, Rung rung, Rate bandwidth, Duration left);
  void cap_at(Instant now, Rung rung);
  void cap_at_lowest(Instant now);
  // The rest before a climb begins anew.
  void hold(Instant now) { capped_ = now; }
  // Several times a second, with the rung that arrives, and the rate at which its keyframes do if that is
  // low.
  void advance(Instant now, Rung rung, std::optional<Rate> bursts);

  // kWholeStream without a ladder.
  [[nodiscard]] Rung wanted() const;
  // The highest that the wish alone allows.
  [[nodiscard]] Rung wished() const;
  // Those of a request for wanted(). Only a rung that is not named lets a busy server send a lower one.
  [[nodiscard]] std::string options() const;
  // The highest rung that a viewer may join beside the stream, on a downlink of that bandwidth. Null without
  // a ladder.
  [[nodiscard]] const Offer* beside_stream(Rate bandwidth) const;
  [[nodiscard]] const Offers& offers() const { return offers_; }
  [[nodiscard]] bool is_audio(Rung rung) const;

 private:
  static constexpr Rung kLowest = 255;  // Of a ladder that is not known yet.
  static constexpr Duration kLeastRest = 8s;

  [[nodiscard]] Rung named() const;
  [[nodiscard]] Rung number_of(std::string_view name) const;
  // Of those with video, the highest within these limits, or else the lowest.
  [[nodiscard]] Rung highest(Rung top, int height, Rate rate) const;

  Offers offers_;
  Wish wish_;
  Rung base_ = kTopRung;
  Rung cap_;  // The highest rung that the downlink may carry.
  Instant capped_ = kLongAgo;
  Instant climbed_ = kLongAgo;
  Rung failed_ = kWholeStream;
  Duration failed_rest_ = kLeastRest;  // Before the next try of that rung.
};

}  // namespace mixcast::delivery
