#include "origin/failover/parting.h"

#include <algorithm>

namespace mixcast::standby {
namespace {

constexpr Duration kLull = 1s;
// For the last word to leave this host.
constexpr Duration kLinger = 50ms;

}  // namespace

void Parting::note_heard(Instant now, LinkId link) {
  std::erase_if(links_, [&](const auto& each) { return each.second.heard < now - kPatience; });
  links_[link].heard = now;
}

void Parting::note_piece(Instant now, LinkId link) {
  last_piece_ = now;
  links_[link] = {.heard = now};
}

void Parting::note_no_more(Instant now, LinkId link) {
  Instant& done_at = links_[link].done_at;
  done_at = std::min(done_at, now + kLinger);
}

void Parting::note_only_live_input(Instant now, bool only_live) {
  only_live_since_ = only_live ? std::min(only_live_since_, now) : kNever;
}

bool Parting::is_done(Instant now, bool expects_none) {
  leaving_since_ = std::min(leaving_since_, now);
  if (std::max(only_live_since_, leaving_since_) < now - 3 * kLull) return true;
  const Instant busy = std::max(last_piece_, leaving_since_);
  if (now > std::min(busy + kPatience, leaving_since_ + kLongestStay)) return true;
  const auto is_over = [&](const auto& each) {
    return now >= each.second.done_at || each.second.heard < now - kPatience;
  };
  return now > (expects_none ? last_piece_ : busy) + kLull && std::ranges::all_of(links_, is_over);
}

}  // namespace mixcast::standby
