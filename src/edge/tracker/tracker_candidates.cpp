// Which hosts a Tracker names to a viewer that wants neighbors.
#include <cmath>

#include "edge/tracker/tracker.h"

namespace mixcast {
namespace {

using namespace tracking;

// While fewer viewers than this have the stream, everybody is sent to the origin too.
constexpr int kSmallAudience = 30;
constexpr std::size_t kLeastOpenHosts = 2;

Reach lowest_reachable_from(Reach reach) { return reach <= Reach::kOpen ? Reach::kBrowser : Reach::kOpen; }

Reach highest_reachable_from(Reach reach) {
  return reach == Reach::kOpen      ? Reach::kSymmetric
         : reach == Reach::kGuarded ? Reach::kGuarded
                                    : Reach::kOpen;
}

std::vector<Contact> hails_for(const std::vector<Member*>& mates) {
  std::vector<Contact> hails;
  for (const Member* mate : mates) {
    if (mate->lan_port != 0) hails.push_back({{.port = mate->lan_port}, mate->contact.id});
  }
  return hails;
}

}  // namespace

// Only hosts that need no introduction, and twice their share of a batch. If every joiner dialed ten of a
// few, those would have no link left for the viewers that can reach nobody else, such as a secluded browser.
// Other browsers have each other, and get only their share.
Batch Tracker::first_batch(Instant now, const Address& from, const Request& request) {
  Batch batch;
  if (config_.shard_relay) batch.candidates.push_back({kAtTracker, *config_.shard_relay});
  if (offers_origin(rung_for(from, request))) batch.candidates.push_back(origin_.contact());
  if (origin_.ticket_keys()) return batch;  // Viewers are named only to those who have shown a ticket.
  const std::size_t room = kMaxCandidates - batch.candidates.size();
  const std::size_t share = std::lround((from.browser ? 1 : 2) * room * roster_.open_share());
  const std::size_t count =
      is_secluded(from, request) ? room : std::clamp(share, from.browser ? 1 : kLeastOpenHosts, room);
  for (const Member* member : roster_.draw(now, {.address = from}, count, rung_for(from, request)))
    batch.candidates.push_back(member->contact);
  batch.strangers = strangers_for(now, from, request);
  return batch;
}

// It takes two knocks to show that a host is open, so each member gets them from the next two joiners.
std::vector<Address> Tracker::strangers_for(Instant now, const Address& from, const Request& request) {
  std::vector<Address> strangers;
  // With tickets, the joiner is the newest member itself by now.
  for (const auto& address : std::span{newest_members_}.subspan(origin_.ticket_keys() ? 1 : 0, 2)) {
    if (const Member* member = address && address != from ? roster_.find(*address) : nullptr)
      strangers.push_back(member->contact.address);
  }
  const Asker untested{.address = from, .lowest = Reach::kGuarded, .highest = Reach::kGuarded};
  for (const Member* member : roster_.draw(now, untested, kMaxStrangers, rung_for(from, request))) {
    const Address& address = member->contact.address;
    if (strangers.size() < kMaxStrangers && std::ranges::count(strangers, address) == 0)
      strangers.push_back(address);
  }
  return strangers;
}

Batch Tracker::introduced_batch(Instant now, const Contact& caller, const Request& request, std::size_t count,
                                bool is_first) {
  Batch batch;
  if (is_first && origin_.ticket_keys() && !caller.address.browser)
    batch.strangers = strangers_for(now, caller.address, request);
  if (config_.shard_relay) batch.candidates.push_back({kAtTracker, *config_.shard_relay});
  if (offers_origin(rung_for(caller.address, request))) {
    batch.candidates.push_back(origin_.contact());
    origin_.note_offered();
    introduce(now, origin_.run()->address, origin_.run()->token, caller);
  }
  int introductions_left = load_.most_introductions(now);
  // They may share its LAN. If not, their calls fail while the others' go ahead.
  std::vector<Member*> drawn = roster_.draw_mates(now, caller.address, rung_for(caller.address, request));
  if (request.lan_port != 0) batch.hails = hails_for(drawn);
  if (request.reach == Reach::kSymmetric && !caller.address.browser) drawn.clear();
  if (is_first && roster_.has_crowd_at(caller.address))
    count = std::min(count, kLeastOpenHosts + batch.candidates.size());
  const std::size_t most = std::min(count + drawn.size(), kMaxCandidates) - batch.candidates.size();
  for (Member* member : draw_reachable(now, caller.address, request, count - batch.candidates.size())) {
    if (drawn.size() < most && std::ranges::count(drawn, member) == 0) drawn.push_back(member);
  }
  for (Member* member : drawn) {
    if (caller.address.browser) {
      // A browser cannot punch. Its call is its introduction.
      if (!config_.shard_relay) load_.note_calls(now, member->address.browser, roster_.size());
    } else if (member->reach != Reach::kOpen) {
      // A knock proves nothing to a host that has been told to expect it.
      if (std::ranges::count(batch.strangers, member->contact.address) > 0 || introductions_left-- <= 0)
        continue;
      introduce(now, member->address, member->token, caller);
    }
    batch.candidates.push_back(member->contact);
    roster_.note_offered(*member);
  }
  return batch;
}

std::vector<Member*> Tracker::draw_reachable(Instant now, const Address& from, const Request& request,
                                             std::size_t count) {
  const Reach reach = reach_of(from, request);
  Asker asker{from, request.round_trip, lowest_reachable_from(reach), highest_reachable_from(reach)};
  if (is_secluded(from, request)) {
    // Open hosts cost us no call. And one browser, in case it was only unlucky with the others.
    std::vector<Member*> drawn =
        roster_.draw(now, {from, request.round_trip}, kMaxCandidates - 2, rung_for(from, request));
    asker.highest = Reach::kBrowser;
    std::ranges::copy(roster_.draw(now, asker, 1, rung_for(from, request)), std::back_inserter(drawn));
    return drawn;
  }
  std::vector<Member*> drawn = roster_.draw(now, asker, count, rung_for(from, request));
  // An open host costs us no call, and makes up for those that were left out.
  if (from.browser && count < kMaxCandidates / 2) {
    for (Member* open : roster_.draw(now, {from, request.round_trip}, 1, rung_for(from, request)))
      if (std::ranges::count(drawn, open) == 0) drawn.push_back(open);
  }
  // Some hosts are open and do not know it yet.
  if (asker.highest == Reach::kOpen && drawn.size() < count) {
    asker.lowest = asker.highest = Reach::kGuarded;
    std::ranges::copy(roster_.draw(now, asker, count - drawn.size(), rung_for(from, request)),
                      std::back_inserter(drawn));
  }
  return drawn;
}

// By rendezvous hashing, so it seldom changes. All of a mesh get the same, so that it stays whole. Captive
// viewers load the edge itself, and are spread.
std::optional<Address> Tracker::backup_for(const Member& member) const {
  if (!config_.shard_relay || elsewhere_.empty()) return std::nullopt;
  const PeerId chooser = member.captive ? member.contact.id : *config_.shard_relay;
  const AddressHash hash{static_cast<std::uint64_t>(chooser)};
  return std::ranges::max(elsewhere_, {}, [&](const Address& shard) { return Random{hash(shard)}.next(); });
}

// One that comes from another edge keeps its place until it has been counted.
Grant Tracker::grant_for(const Address& from, const Request& request) const {
  const Member* member = roster_.find(from);
  if (member != nullptr && member->grant.watch != kWholeStream) return member->grant;
  const RungPresence& place = request.presence.ladder;
  const bool plays = request.presence.receiving && !request.presence.waiting && place.watched != kWholeStream;
  if (request.reach == Reach::kSymmetric)
    return {std::max(entry_.second, plays ? kWholeStream : entry_.first)};
  return plays ? Grant{place.watched, place.carried} : Grant{entry_.first};
}

Level Tracker::level_for(const Address& from, const Request& request) const {
  Level level = level_;
  if (!config_.shard_relay) return level;
  const Grant grant = grant_for(from, request);
  for (std::size_t i = 0; i < level.rungs.size(); ++i) {
    level.rungs[i].price = kTopRung + i < grant.watch ? Level::kUnaffordable : Rate{};
    level.rungs[i].admitted = kTopRung + i < grant.watch && grant.hurries ? 0 : 1;
    level.rungs[i].carriers = kTopRung + i == grant.carry ? 1 : 0;
  }
  return level;
}

Rung Tracker::rung_for(const Address& from, const Request& request) const {
  return request.sought != kWholeStream || level_.rungs.empty() ? request.sought
                                                                : level_for(from, request).base();
}

bool Tracker::offers_origin(Rung rung) const {
  return !config_.shard_relay && origin_.run() &&
         (roster_.census().receiving(rung) < kSmallAudience || origin_.run()->offers_left > 0);
}

}  // namespace mixcast
