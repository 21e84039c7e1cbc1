// What a Tracker knows of the viewers' experience: its own members', and the sums that servers send it.
#include "edge/tracker/tracker.h"

namespace mixcast {

using namespace tracking;

// Two of a sibling's messages may be lost.
constexpr Duration kSiteGone = 3500ms;

void Tracker::set_newest(Instant now, SegmentId newest) {
  if (newest > std::exchange(newest_, newest)) roster_.note_video(now);
}

void Tracker::set_site_figures(Instant now, Figures figures) {
  sites_[kAtTracker] = {figures, now};
  if (!origin_.run()) return;
  const Message message{SentFigures{.figures = std::move(figures), .secret = origin_.run()->siblings.secret}};
  for (const Address& sibling : origin_.run()->siblings.addresses) send(now, sibling, message);
}

void Tracker::handle_figures(Instant now, const Address& from, const SentFigures& sent) {
  if (sent.signature) return edges_.hear_figures(from, sent);
  if (!is_sibling(sent.secret) || std::ranges::count(origin_.run()->siblings.addresses, from) == 0) return;
  const auto [site, is_new] = sites_.try_emplace(from);
  if (is_new || sent.figures.follows(site->second.figures)) site->second = {sent.figures, now};
}

void Tracker::sweep_sites(Instant now) {
  std::erase_if(sites_, [&](const auto& site) { return now - site.second.heard > kSiteGone; });
}

Headcount Tracker::headcount() const {
  Headcount all = roster_.headcount();
  for (const auto& [address, site] : sites_) all += site.figures.experience.heads;
  return all += edges_.headcount();
}

std::vector<NamedFigures> Tracker::figures() const {
  std::vector<NamedFigures> all = edges_.figures();
  all.push_back({.figures = {.experience = own_experience()}});
  for (const auto& [address, site] : sites_) all.push_back({.figures = site.figures});
  return all;
}

}  // namespace mixcast
