#include "protocol/delivery/rung_choice.h"

#include <limits>

#include "base/ladder.h"
#include "protocol/delivery/query.h"

namespace mixcast::delivery {
namespace {

// A downlink needs this many times a rung's rate, for headers and keyframes, and to drain the queue that the
// rung before has left. To stay it needs less than a viewer does (ladder/rung_chooser.cpp), since TCP brings
// no byte twice.
constexpr double kMargin = 1.5;
constexpr double kMarginToStay = 1.1;
// A viewer that joins fetches a keyframe beside its lanes, and both come beside the stream.
constexpr double kMarginToJoin = 2;
// A reading can be wrong. Unless the buffer has this time to find that out and to ask again, the margin is
// doubled.
constexpr Duration kSecondTry = 1000ms;
// A climb that fails this soon doubles the rest before the next try of that rung.
constexpr Duration kProven = 20s;
constexpr Duration kMostRest = 64s;

constexpr Rate kAnyRate{std::numeric_limits<std::int64_t>::max()};

}  // namespace

const Offer* offer_of(const Offers& offers, Rung rung) {
  return rung >= kTopRung && rung <= offers.size() ? &offers[rung - kTopRung] : nullptr;
}

void RungChoice::set_ladder(Offers offers, Rung base) {
  offers_ = std::move(offers);
  base_ = base;
  Rung with_video = 0;
  for (const Offer& offer : offers_) with_video += offer.name != kAudioRungName ? 1 : 0;
  if (with_video > 0) cap_ = std::min(cap_, with_video);
}

bool RungChoice::note_bandwidth(Instant now, Rung rung, Rate bandwidth, Duration left) {
  const Offer* offer = offer_of(offers_, rung);
  if (offer == nullptr || bandwidth >= offer->rate * kMarginToStay) return false;
  if (rung >= cap_) {
    failed_ = rung;
    failed_rest_ = now - climbed_ < kProven ? std::min(2 * failed_rest_, kMostRest) : kLeastRest;
  }
  cap_at(now, highest(kTopRung, 0, bandwidth * (left >= kSecondTry ? 1 / kMargin : 0.5 / kMargin)));
  return true;
}

void RungChoice::cap_at(Instant now, Rung rung) {
  if (is_audio(rung)) return;
  cap_ = rung;
  capped_ = now;
}

void RungChoice::cap_at_lowest(Instant now) {
  if (const Rung lowest = highest(kTopRung, 1, kAnyRate); lowest != kWholeStream) cap_at(now, lowest);
}

void RungChoice::advance(Instant now, Rung rung, std::optional<Rate> bursts) {
  const Duration rest = cap_ - 1 == failed_ ? failed_rest_ : kLeastRest;
  if (cap_ <= kTopRung || cap_ == kLowest || rung > cap_ || now - capped_ < rest) return;
  if (const Offer* next = offer_of(offers_, cap_ - 1);
      next != nullptr && bursts && *bursts < next->rate * kMargin)
    return;
  --cap_;
  capped_ = climbed_ = now;
}

Rung RungChoice::wanted() const {
  const Rung rung = named();
  return rung != kWholeStream ? rung : highest(std::max(base_, cap_), wish_.max_height, kAnyRate);
}

Rung RungChoice::wished() const {
  const Rung rung = named();
  return rung != kWholeStream ? rung : highest(kTopRung, wish_.max_height, kAnyRate);
}

std::string RungChoice::options() const {
  const Rung rung = wanted();
  const Offer* offer = offer_of(offers_, rung);
  const Offer* above = rung > kTopRung ? offer - 1 : nullptr;
  // A height cannot tell it from a rung above that is no taller.
  const bool names =
      cap_ != kLowest && (named() != kWholeStream || (above != nullptr && above->height <= offer->height));
  const int height = cap_ == kLowest                    ? 1
                     : above != nullptr && rung == cap_ ? offer->height
                                                        : wish_.max_height;
  std::string options;
  add_option(options, "rung", names ? std::string_view{offer->name} : "auto");
  if (!names) add_option(options, "max_height", height);
  return options;
}

const Offer* RungChoice::beside_stream(Rate bandwidth) const {
  const Offer* own = offer_of(offers_, wanted());
  if (own == nullptr) return nullptr;
  const Rate left{(bandwidth * (1 / kMarginToJoin)).bits_per_second - own->rate.bits_per_second};
  return offer_of(offers_, highest(kTopRung, wish_.max_height, left));
}

bool RungChoice::is_audio(Rung rung) const {
  const Offer* offer = offer_of(offers_, rung);
  return offer != nullptr && offer->name == kAudioRungName;
}

// A rung that the person has picked gives way while only others have video.
Rung RungChoice::named() const {
  if (const Rung audio = number_of(kAudioRungName); wish_.hidden && audio != kWholeStream) return audio;
  const Rung picked = number_of(wish_.name);
  const bool has_stopped = picked != kWholeStream && !is_audio(picked) && !offer_of(offers_, picked)->live;
  return has_stopped && highest(kTopRung, 0, kAnyRate) != kWholeStream ? kWholeStream : picked;
}

Rung RungChoice::number_of(std::string_view name) const {
  for (Rung rung = kTopRung; const Offer* offer = offer_of(offers_, rung); ++rung) {
    if (offer->name == name) return rung;
  }
  return kWholeStream;
}

Rung RungChoice::highest(Rung top, int height, Rate rate) const {
  Rung chosen = kWholeStream;
  for (Rung rung = kTopRung; const Offer* offer = offer_of(offers_, rung); ++rung) {
    if (!offer->live || is_audio(rung)) continue;
    chosen = rung;
    if (rung >= top && (height == 0 || offer->height <= height) && offer->rate <= rate) break;
  }
  return chosen;
}

}  // namespace mixcast::delivery
