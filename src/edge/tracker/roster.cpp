#include "edge/tracker/roster.h"

namespace mixcast::tracking {
namespace {

constexpr Rate kHighestBelievedNetRate = Rate::kbps(20'000);
constexpr Duration kBandWidth = 16ms;
// A neighborhood widens until it holds this many, so that its few members are not offered to everybody.
constexpr std::size_t kLeastNeighborhood = 20;
constexpr int kTriesForOurs = 8;
// Most offers lead to no order, so a spare lane is offered more than once.
constexpr int kOffersPerLane = 2;
// A boast buys no more than this until the next report.
constexpr int kMostOffers = 24;
// One liar must not fill the table.
constexpr int kMostMembersPerSite = 1000;
constexpr int kMostListedPerSite = 128;
constexpr int kMostDrawnPerSite = 3;
constexpr int kHousehold = 8;

}  // namespace

// Growing a full table would hold up every answer behind it.
Roster::Roster(Random random, int capacity)
    : random_(random),
      index_(capacity, AddressHash{random_.next()}),
      sites_(capacity, AddressHash{random_.next()}) {
  entries_.reserve(capacity);
  browsers_by_name_.reserve(capacity);
}

Member* Roster::find(const Address& address) {
  const auto found = index_.find(address);
  return found == index_.end() ? nullptr : &entries_[found->second];
}

const Member* Roster::find(const Address& address) const {
  const auto found = index_.find(address);
  return found != index_.end() ? &entries_[found->second] : nullptr;
}

bool Roster::has_room_at(const Address& address) const {
  const auto found = sites_.find(site_of(address));
  return found == sites_.end() || found->second.members < kMostMembersPerSite;
}

Member& Roster::hear(Instant now, const Address& from, const Request& request, Duration heartbeat,
                     const std::optional<Address>& sibling) {
  const auto [found, is_new] = index_.try_emplace(from, entries_.size());
  Entry& entry = is_new ? entries_.emplace_back() : entries_[found->second];
  if (is_new) {
    entry.site = &sites_[site_of(from)];
    entry.site->address = site_of(from);
    if (++entry.site->members == 2) lans_.note_giver(entry.site->first);
    if (entry.site->members == 1) entry.site->first = from;
    entry.first_address = from;
  } else {
    unlist(entry);
    count_in(entry, -1);
  }

  entry.address = from;
  entry.sibling = sibling;
  entry.contact = {from, request.id};
  if (!from.browser) entry.contact.address.port = request.mapped_port.value_or(from.port);
  entry.token = request.token;
  entry.reach = reach_of(from, request);
  entry.captive = request.reach == Reach::kSymmetric;
  entry.presence = request.presence;
  if (!sibling) entry.presence.net_rate = book_net(*entry.site, request.presence.net_rate);
  count_in(entry, +1);
  tally(now, entry, request);
  entry.overdue = now + heartbeat + 300ms;
  entry.expires = now + 3 * heartbeat;
  entry.offers_left = std::min(request.presence.spare_lanes * kOffersPerLane, kMostOffers);
  entry.secluded = is_secluded(from, request);
  entry.band = band_of(request.round_trip);
  entry.lan_port = request.lan_port;
  if (entry.site->members > 1 && entry.presence.upload_capacity > Rate{}) lans_.note_giver(from);
  const bool useless = entry.presence.shed && !entry.presence.receiving;
  if (!useless && entry.site->listed < kMostListedPerSite) list(found->second);
  return entry;
}

void Roster::follow(const Address& from, std::uint32_t token) {
  const auto known = browsers_by_name_.find(name_of(from, token));
  if (!from.browser || known == browsers_by_name_.end() || known->second == from) return;
  const Address old = std::exchange(known->second, from);
  remove(from);  // Whoever had that port has gone.
  const Index index = index_.extract(old).mapped();
  index_[from] = index;
  entries_[index].address = entries_[index].contact.address = from;
}

void Roster::hear_goodbye(Instant now, const Address& from, const Request& request) {
  if (const auto found = index_.find(from); found != index_.end())
    tally(now, entries_[found->second], request);
}

void Roster::remove(const Address& address) {
  if (const auto found = index_.find(address); found != index_.end()) remove_at(found->second);
}

void Roster::sweep(Instant now, int count) {
  for (; count > 0 && !entries_.empty(); --count) {
    if (sweep_cursor_ >= entries_.size()) sweep_cursor_ = 0;
    if (now >= entries_[sweep_cursor_].expires) {
      remove_at(sweep_cursor_);
    } else {
      ++sweep_cursor_;
    }
  }
}

std::vector<Member*> Roster::draw(Instant now, const Asker& asker, std::size_t count, Rung rung) {
  const Choice spare{rung, Supply::kSpare, static_cast<int>(asker.lowest), static_cast<int>(asker.highest)};
  const Choice full{rung, Supply::kFull, spare.lowest_reach, spare.highest_reach};
  const Choice waiting{rung, Supply::kWaiting, spare.lowest_reach, spare.highest_reach};
  std::vector<Member*> drawn;
  drawn.reserve(count);
  // A crowd that outnumbers those who have the stream would use up their links. So it is introduced to
  // itself, and the stream spreads over links that are ready when it comes.
  const int listed = std::max(census_.size(rung), 1);
  const int without = census_.size(rung) - census_.receiving(rung);
  draw_from(now, narrowed(waiting, asker), asker, std::min(count * without / listed, count * 7 / 10), drawn);
  // Of the rest, seven in ten near, two anywhere, and one that is full: it may still trade a weaker receiver
  // for us.
  const auto most_of_rest = [&] { return drawn.size() + ((count - drawn.size()) * 7 + 5) / 10; };
  draw_from(now, narrowed(spare, asker), asker, most_of_rest(), drawn);
  draw_from(now, spare, asker, count - (count + 5) / 10, drawn);
  draw_from(now, narrowed(full, asker), asker, most_of_rest(), drawn);
  draw_from(now, full, asker, count, drawn);
  draw_from(now, spare, asker, count, drawn);
  return drawn;
}

void Roster::note_offered(Member& member) {
  auto& entry = static_cast<Entry&>(member);
  if (entry.offers_left == 0 || --entry.offers_left > 0) return;
  leave_pool(entry);
  join_pool(static_cast<Index>(&entry - entries_.data()));
}

int Roster::site_members(const Member& member) { return static_cast<const Entry&>(member).site->members; }

bool Roster::is_in_census(const Member& member) { return static_cast<const Entry&>(member).counted; }

int Roster::band_of(Duration round_trip) {
  return static_cast<int>(std::min<std::int64_t>(round_trip / kBandWidth, kBands - 1));
}

// All or nothing, so that a full net gives some viewers a whole stream, and not all of them a broken one.
// A site that takes more than one viewer may gets a tenth of what is left, and so soon gives way.
Rate Roster::book_net(const Site& site, Rate claim) const {
  claim = std::min(claim, kHighestBelievedNetRate);
  const std::int64_t excess = std::max<std::int64_t>(
      site.net_rate.bits_per_second + claim.bits_per_second - kHighestBelievedNetRate.bits_per_second, 0);
  const bool fits = Rate{net_rate_.bits_per_second + claim.bits_per_second + 9 * excess} <= net_cap_;
  return fits || net_cap_ == Rate{} ? claim : Rate{};
}

std::uint64_t Roster::name_of(const Address& browser, std::uint32_t token) const {
  return index_.hash_function()({browser.ip}) ^ token;
}

void Roster::count_in(const Entry& entry, int sign) {
  lans_.count(entry.site->address, entry.presence, sign);
  shed_ -= std::min(entry.site->shed, kHousehold);
  entry.site->shed += sign * entry.presence.shed;
  shed_ += std::min(entry.site->shed, kHousehold);
  net_rate_.bits_per_second += sign * entry.presence.net_rate.bits_per_second;
  entry.site->net_rate.bits_per_second += sign * entry.presence.net_rate.bits_per_second;
  elsewhere_ += sign * entry.sibling.has_value();
  if (entry.address.browser) {
    browsers_ += sign;
    const std::uint64_t name = name_of(entry.address, entry.token);
    if (sign > 0) browsers_by_name_[name] = entry.address;
    if (sign < 0) browsers_by_name_.erase(name);
  }
  if (!entry.presence.relay) return;
  relays_ += sign;
  feeders_ += sign * int{entry.presence.reports_elsewhere};
  // Anyone can say that it is a relay, so a site is believed for no more than it could have as members.
  http_viewers_ -= std::min(entry.site->http_viewers, kMostMembersPerSite);
  entry.site->http_viewers += sign * std::min(entry.presence.http_viewers, kMostMembersPerSite);
  http_viewers_ += std::min(entry.site->http_viewers, kMostMembersPerSite);
  if ((relays_by_ip_[entry.address.ip] += sign) == 0) relays_by_ip_.erase(entry.address.ip);
}

void Roster::tally(Instant now, Entry& entry, const Request& request) {
  using enum ViewerReport::State;
  const Presence& told = entry.presence;
  if (told.relay) return tally_.forget(entry.site->votes, entry.account);
  if (told.receiving && !told.waiting) tally_.note_decode_age(told.decode_age);
  if (told.reports_elsewhere) return tally_.forget(entry.site->votes, entry.account);
  const bool has_started = request.start > 0s;
  // What came before was another tracker's to count.
  if (!entry.account.standing)
    entry.account = {.booked = request.viewing,
                     .booked_until = now - 1s,
                     .has_started = has_started,
                     .left_of_minute = has_started
                                           ? 1min - (request.viewing.played + request.viewing.stalled) % 1min
                                           : Duration{}};
  const bool plays = told.receiving && !told.waiting && !told.shed;
  tally_.hear(now, entry.site->votes, entry.account,
              {.state = plays         ? kPlaying
                        : has_started ? kStalled
                                      : kJoining,
               .device = entry.address.browser ? Device::kComputer : Device::kNative,
               .rung = told.ladder.watched,
               .on_time = plays ? told.on_time_share : 0,
               .start = has_started ? std::optional{request.start} : std::nullopt,
               .delay = told.play_age,
               .viewing = request.viewing});
}

Headcount Roster::headcount() const {
  Headcount heads = tally_.sums().heads;
  heads.unmeasured = http_viewers_;
  return heads;
}

void Roster::list(Index index) {
  Entry& entry = entries_[index];
  entry.listed = true;
  ++entry.site->listed;
  entry.counted = entry.site->counted < kHousehold;
  entry.site->counted += entry.counted;
  open_ += entry.counted && entry.reach == Reach::kOpen;
  if (entry.counted) census_.add(entry.presence);
  join_pool(index);
}

void Roster::unlist(Entry& entry) {
  if (!std::exchange(entry.listed, false)) return;
  --entry.site->listed;
  entry.site->counted -= entry.counted;
  open_ -= entry.counted && entry.reach == Reach::kOpen;
  if (entry.counted) census_.remove(entry.presence);
  leave_pool(entry);
}

void Roster::join_pool(Index index) {
  Entry& entry = entries_[index];
  // In a shard's ladder nearly half give nothing, and a call to one of those is wasted.
  const bool only_takes = entry.grant.watch != kWholeStream && entry.presence.ladder.measured &&
                          entry.presence.upload_capacity == Rate{};
  if (entry.secluded || only_takes) return;
  const Supply supply = !entry.presence.receiving ? Supply::kWaiting
                        : entry.offers_left > 0   ? Supply::kSpare
                                                  : Supply::kFull;
  // A carrier stands in one of its two rungs at a time. One that a shard has called has its places in that.
  const RungPresence& place = entry.presence.ladder;
  const bool called = entry.grant.carry != kWholeStream;
  const Rung rung = place.carried != kWholeStream && (called || random_.chance(kCarriedShare))
                        ? place.carried
                        : place.watched;
  entry.pool = pool_of(rung, supply, static_cast<int>(entry.reach), entry.band);
  entry.place = static_cast<Index>(pools_[entry.pool].size());
  pools_[entry.pool].push_back(index);
}

void Roster::leave_pool(Entry& entry) {
  if (entry.pool == kNoPool) return;
  std::vector<Index>& pool = pools_[entry.pool];
  entries_[pool.back()].place = entry.place;
  pool[entry.place] = pool.back();
  pool.pop_back();
  entry.pool = kNoPool;
}

// The last entry fills the hole.
void Roster::remove_at(Index index) {
  Entry& entry = entries_[index];
  unlist(entry);
  count_in(entry, -1);
  tally_.forget(entry.site->votes, entry.account);
  if (entry.site->members == 1) lans_.forget(entry.site->address);
  if (--entry.site->members == 0) sites_.erase(Address{entry.site->address});
  index_.erase(entry.address);
  if (&entry != &entries_.back()) {
    entry = entries_.back();
    index_[entry.address] = index;
    if (entry.pool != kNoPool) pools_[entry.pool][entry.place] = index;
  }
  entries_.pop_back();
}

std::size_t Roster::population(const Choice& choice) const {
  std::size_t total = 0;
  for (int reach = choice.lowest_reach; reach <= choice.highest_reach; ++reach) {
    for (int band = choice.first_band; band <= choice.last_band; ++band) {
      total += pools_[pool_of(choice.rung, choice.supply, reach, band)].size();
    }
  }
  return total;
}

Roster::Choice Roster::narrowed(Choice choice, const Asker& asker) const {
  if (!asker.round_trip) return choice;
  const int band = band_of(*asker.round_trip);
  for (int radius = 1; radius <= kBands; radius *= 2) {
    choice.first_band = std::max(band - radius, 0);
    choice.last_band = std::min(band + radius, kBands - 1);
    if (population(choice) >= kLeastNeighborhood) break;
  }
  return choice;
}

Roster::Entry& Roster::member_at(const Choice& choice, std::size_t position) {
  for (int reach = choice.lowest_reach;; ++reach) {
    for (int band = choice.first_band; band <= choice.last_band; ++band) {
      const std::vector<Index>& pool = pools_[pool_of(choice.rung, choice.supply, reach, band)];
      if (position < pool.size()) return entries_[pool[position]];
      position -= pool.size();
    }
  }
}

// A call to a sibling's browser crosses both trackers' lines, so one of ours is better, if it is soon found.
Roster::Entry& Roster::ours_for(Entry& drawn, const Choice& choice, std::size_t size) {
  for (int tries = 0; drawn.sibling && tries < kTriesForOurs; ++tries) {
    Entry& other = member_at(choice, random_.below(size));
    if (other.address.browser && !other.sibling) return other;
  }
  return drawn;
}

bool Roster::may_add(const Entry& entry, const std::vector<Member*>& drawn) {
  const auto same_site = [&](const Member* other) {
    return static_cast<const Entry*>(other)->site == entry.site;
  };
  return std::ranges::find(drawn, &entry) == drawn.end() &&
         std::ranges::count_if(drawn, same_site) < kMostDrawnPerSite;
}

// Tops `drawn` up to `total`, in a bounded number of tries. A small population is walked, so none is missed.
void Roster::draw_from(Instant now, const Choice& choice, const Asker& asker, std::size_t total,
                       std::vector<Member*>& drawn) {
  if (drawn.size() >= total) return;
  std::size_t size = population(choice);
  std::size_t position = random_.below(size);
  for (std::size_t tries = std::min(size, kLeastNeighborhood); tries > 0 && drawn.size() < total; --tries) {
    position = size <= kLeastNeighborhood ? (position + 1) % size : random_.below(size);
    Entry& first = member_at(choice, position);
    Entry& entry = asker.address.browser && size > kLeastNeighborhood ? ours_for(first, choice, size) : first;
    if (now > entry.overdue) {
      leave_pool(entry);
      --size;
    } else if (entry.address != asker.address && may_add(entry, drawn)) {
      drawn.push_back(&entry);
    }
  }
}

}  // namespace mixcast::tracking
