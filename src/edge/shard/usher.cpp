#include "edge/shard/usher.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/trace.h"
#include "edge/shard/usher_guest.h"
#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

using tracking::Applicant;
using namespace ushering;

// The higher rung gets only this share of the booked places. With all of them, three times as many
// minutes are bad when much upload vanishes at once (journal/a-full-edge.md).
constexpr double kLiftedShare = 0.85;
// Joiners may take the places that are kept for urgent orders too, since they bring their own in seconds.
constexpr double kFillToEnter = tuning::kUrgentBookable / tuning::kBookable;
// An uplink has been measured by then.
constexpr Duration kSettling = 10s;
// Until then it counts as the others' mean, and while they are few, as a usual home's.
constexpr Rate kUsualUplink = Rate::kbps(10'000);
constexpr int kUsualWeight = 8;
constexpr double kGivenAtFirst = 0.3;
// Of a rung's rate: the uplink that its acknowledgements and statuses need, with room for their bursts.
constexpr double kToAnswer = 0.22;
constexpr double kToAnswerHigher = 0.4;
// Uplinks have fallen together if their sum is this much under its mean of the last seconds.
constexpr double kShock = 0.05;
constexpr Duration kUplinkMemory = 4s;
// A viewer that is not in its granted rung by then has its own reasons.
constexpr Duration kMoving = 12s;
// So many may be on their way to a rung that has nobody yet. Each of its relays takes two more,
constexpr int kPioneers = 6;
// as long as no more than this share of the audience takes two rungs at once.
constexpr double kMostMoving = 0.2;
// Of the audience, beside the pioneers: so many whose rung comes in time may be on their way down.
constexpr double kMostFalling = 0.04;
constexpr Duration kBaseDwell = 12s;
constexpr Duration kBorrowing = 2s;
// So many may join before the next count.
constexpr int kUnseenJoiners = 8;
// The top rung is the dearest to be wrong about. Joiners begin there only if so many more could.
constexpr int kUnseenCrowd = 50;

// The highest rung with video that fits, or else the lowest.
Rung highest(const Level& level, const auto& fits) {
  Rung lowest = kTopRung;
  for (auto rung = level.below(kWholeStream); rung; rung = level.below(*rung)) {
    lowest = *rung;
    if (fits(lowest)) break;
  }
  return lowest;
}

Rung live_from(const Level& level, Rung rung) {
  return highest(level, [&](Rung each) { return each >= rung; });
}

}  // namespace

void Usher::update(Instant now, const Facts& facts, std::span<Applicant> applicants) {
  std::vector<Guest> guests = line_up(now, facts, applicants);
  call_hosts(facts, live_from(facts.level, std::max(base_, facts.lent)),
             static_cast<double>(applicants.size() - guests.size()), guests);
  follow_uplinks(now, guests);
  follow_delivery(now, guests);
  const Places booked = empty_places(facts, guests, booking_.share());
  // To leave the base rung, most must move at once to where there is no mesh yet. So only the count does
  // that, or lateness that has outlasted the higher rung.
  const Places to_stay = empty_places(facts, guests, std::min(booking_.share() / Booking::kAfterShock, 1.0));
  choose_base(now, facts.level, booked, to_stay, guests);
  choose_entry(now, facts, to_stay, guests);
  lift(facts.level, empty_places(facts, guests, booking_.share() * kLiftedShare), guests);
  if (!booking_.is_shocked(now)) spread_falls(guests);
  grant(now, facts.lent, guests);
  // Lateness calls none: each would take a stream of the late rung before it gave any.
  call_carriers(facts.level, empty_places(facts, guests, 1), guests);
  for (Applicant& applicant : applicants) {
    if (!applicant.captive) continue;
    const Rung rung = std::max({base_, facts.lent, applicant.plays ? kWholeStream : applicant.grant.watch});
    applicant.grant = {.watch = rung, .joined = applicant.grant.joined, .in_place = now};
  }
  trace(now, facts, guests);
  updated_ = now;
}

Usher::Guest Usher::guest_of(Instant now, const Facts& facts, Applicant& applicant) const {
  const Level& level = facts.level;
  const RungPresence& told = applicant.ladder;
  tracking::Grant& grant = applicant.grant;
  grant.watch = live_from(level, grant.watch == kWholeStream ? entry_ : grant.watch);
  Guest guest{.applicant = &applicant,
              .uplink = applicant.uplink,
              .settled = told.measured && now - grant.joined > kSettling};
  if ((guest.settled || applicant.plays) && applicant.uplink > Rate{}) {
    // A young estimate may still grow, so it only holds a climb back.
    guest.answered = highest(level, [&](Rung rung) {
      if (rung < std::max(grant.watch, told.watched))
        return applicant.uplink >= level[rung].rate * kToAnswerHigher;
      return !guest.settled || applicant.uplink >= level[rung].rate * kToAnswer;
    });
  }
  guest.ceiling = std::max(live_from(level, told.ceiling), guest.answered);
  const bool is_stuck = told.watched < grant.watch && told.late;
  if (!applicant.plays || is_stuck || told.watched == guest.place()) grant.in_place = now;
  guest.fixed = now - grant.in_place > kMoving;
  if (guest.fixed) guest.ceiling = live_from(level, told.watched);
  // A site's many members might be one liar. They are believed to bring no more than they take.
  if (!applicant.votes)
    guest.uplink = std::min(guest.uplink, facts.loads[guest.place()].stream * (1 / tuning::kBookable));
  guest.merit = (guest.uplink.to_kbps() + 1) * (grant.watch < base_ ? kIncumbency : 1);
  return guest;
}

// In the order in which they get the higher rung.
std::vector<Usher::Guest> Usher::line_up(Instant now, const Facts& facts,
                                         std::span<Applicant> applicants) const {
  std::vector<Guest> guests;
  double sampled_kbps = kUsualWeight * kUsualUplink.to_kbps();
  int samples = kUsualWeight;
  for (Applicant& applicant : applicants) {
    if (applicant.captive || !guests.emplace_back(guest_of(now, facts, applicant)).is_sample()) continue;
    sampled_kbps += applicant.uplink.to_kbps();
    ++samples;
  }
  for (Guest& guest : guests) {
    const bool shares = guest.uplink > Rate{} || !guest.told().measured;
    if (guest.settled || !shares || !guest.applicant->votes) continue;
    // It takes at once, and gives only by and by.
    const double grown = std::lerp(
        kGivenAtFirst, 1.0, std::min(to_seconds(now - guest.grant().joined) / to_seconds(kSettling), 1.0));
    guest.uplink = std::max(guest.uplink, Rate::kbps(grown * sampled_kbps / samples));
  }
  std::ranges::stable_sort(guests, std::greater{}, &Guest::merit);
  return guests;
}

// Each uplink is compared with its own past, so that those who come and go change nothing.
void Usher::follow_uplinks(Instant now, Guests guests) {
  const double weight = std::min(to_seconds(now - updated_) / to_seconds(kUplinkMemory), 1.0);
  double present_kbps = 0;
  double usual_kbps = 0;
  double greatest_kbps = 0;
  for (const Guest& guest : guests) {
    Rate& usual = guest.grant().usual_uplink;
    const double kbps = guest.applicant->uplink.to_kbps();
    if (guest.is_sample() && usual > Rate{}) {
      present_kbps += kbps;
      usual_kbps += usual.to_kbps();
      greatest_kbps = std::max(greatest_kbps, usual.to_kbps() - kbps);
    }
    usual = Rate::kbps(usual > Rate{} ? std::lerp(usual.to_kbps(), kbps, weight) : kbps);
  }
  // One viewer's trouble is no shock.
  if (present_kbps + 2 * greatest_kbps < usual_kbps * (1 - kShock)) booking_.note_shock(now);
}

void Usher::follow_delivery(Instant now, Guests guests) {
  std::array<int, kMaxRungs + 1> viewers{};
  std::array<int, kMaxRungs + 1> late{};
  for (const Guest& guest : guests) {
    const RungPresence& told = guest.told();
    // Those who are leaving their rung have been acted on.
    if (!guest.applicant->votes || guest.place() > told.watched) continue;
    for (const Rung rung : {kWholeStream, told.watched}) {
      ++viewers[rung];
      late[rung] += told.late || told.lacking;
    }
  }
  booking_.follow(now, late[kWholeStream], viewers[kWholeStream]);
  for (Rung rung = kTopRung; rung <= kMaxRungs; ++rung) rungs_[rung].follow(now, late[rung], viewers[rung]);
}

Places Usher::empty_places(const Facts& facts, Guests guests, double booking) {
  Places::Ladder ladder;
  for (auto rung = facts.level.below(kWholeStream); rung; rung = facts.level.below(*rung)) {
    const Lending::Load& load = facts.loads[*rung];
    ladder[*rung] = {load.stream.to_kbps(), load.roots * load.stream.to_kbps(), booking};
  }
  // Weighed by themselves, since the strongest carry.
  double sum = 1;
  double squares = 0;
  for (const Guest& guest : guests) {
    sum += guest.uplink.to_kbps();
    squares += guest.uplink.to_kbps() * guest.uplink.to_kbps();
  }
  return {ladder, facts.credit.to_kbps(), Rate::kbps(squares / sum)};
}

void Usher::choose_base(Instant now, const Level& level, const Places& to_rise, const Places& to_stay,
                        Guests guests) {
  const Rung before = base_;
  base_ = highest(level, [&](Rung rung) {
    if (rung < before && now - base_fell_ < kBaseDwell) return false;
    Places places = rung < base_ ? to_rise : to_stay;
    for (const Guest& guest : guests) places.add(guest.place_at(rung), guest.uplink);
    return places.fit(rung < base_ ? kFillToRise : kFillToStay);
  });
  if (base_ > before && before != kWholeStream) base_fell_ = now;
}

// Joiners borrow from the edge until they have found parents and upload. A crowd that is too fast for that
// begins only where places are free now, or else in the lent rung.
void Usher::choose_entry(Instant now, const Facts& facts, const Places& empty, Guests guests) {
  Places expected = empty;
  Places present = empty_places({facts.level, facts.loads}, guests, booking_.share());
  int joiners = 0;
  for (const Guest& guest : guests) {
    expected.add(guest.place(), guest.uplink);
    present.add(guest.place(),
                guest.applicant->plays ? std::min(guest.uplink, guest.applicant->uplink) : Rate{});
    joiners += now - guest.grant().joined < kBorrowing;
  }
  entry_ = highest(facts.level, [&](Rung rung) {
    const bool is_backed =
        facts.loads[rung].stream * std::max(joiners, 1) <= facts.capacity && !booking_.is_short(now);
    Places places = is_backed ? expected : present;
    places.add(rung, Rate{}, std::max(joiners / 2, rung == kTopRung ? kUnseenCrowd : kUnseenJoiners));
    const bool has_room =
        places.fit(is_backed ? kFillToEnter : kFillToStay) && (rung != kTopRung || facts.lent == kTopRung);
    return rung >= base_ && (rung > facts.lent || has_room);
  });
}

void Usher::lift(const Level& level, Places places, Guests guests) const {
  for (Guest& guest : guests) {
    guest.target = std::max(base_, guest.answered);
    places.add(guest.place_at(base_), guest.uplink);
  }
  const Rung upper = highest(level, [&](Rung rung) { return level.below(rung) == base_ || rung == base_; });
  bool takes_more = true;
  for (Guest& guest : guests) {
    const bool has_it = guest.grant().watch <= upper;
    if (has_it && guest.fixed && guest.ceiling > upper) guest.target = std::max(upper, guest.answered);
    if (guest.place_at(upper) == guest.place_at(base_) || !(has_it || (guest.settled && takes_more)))
      continue;
    Places lifted = places;
    lifted.remove(base_, guest.uplink);
    lifted.add(upper, guest.uplink);
    if (lifted.fit(has_it ? kFillToStay : kFillToRise)) {
      places = lifted;
      guest.target = upper;
    } else if (has_it) {
      return;
    } else {
      takes_more = false;
    }
  }
}

// Whoever steps down tears a tree, and takes the lower rung before it gives. Many at once would make both
// rungs late. So the weakest go first, and the others wait for them (journal/a-full-edge.md).
void Usher::spread_falls(Guests guests) const {
  double room = kPioneers + kMostFalling * static_cast<double>(guests.size());
  for (const Guest& guest : guests) room -= guest.applicant->plays && guest.place() > guest.told().watched;
  for (Guest& guest : std::views::reverse(guests)) {
    const bool can_wait = guest.target <= base_ && guest.applicant->plays && !guest.told().late;
    if (!can_wait || guest.place_at(guest.target) <= guest.place()) continue;
    if (room-- <= 0) guest.target = guest.grant().watch;
  }
}

void Usher::grant(Instant now, Rung lent, Guests guests) const {
  std::array<int, kMaxRungs + 1> room{};
  double movers = kPioneers + kMostMoving * static_cast<double>(guests.size());
  int unsettled = 0;
  for (const Guest& guest : guests) {
    unsettled += !guest.settled;
    if (!guest.applicant->plays) continue;
    room[guest.told().watched] += guest.uplink > Rate{} ? 2 : 0;
    ++room[guest.told().carried];
    if (guest.place() >= guest.told().watched) continue;
    --room[guest.place()];
    --movers;
  }
  // A rung's roots would take from the edge what a crowd needs for its first pictures.
  const bool is_crowd = unsettled > kUnseenJoiners && 2 * unsettled > std::ssize(guests);
  const auto admits = [&](Rung rung) {
    return !booking_.is_short(now) && !rungs_[rung].is_short(now) && room[rung] + kPioneers > 0 &&
           movers >= 1 && !(is_crowd && rung < entry_);
  };
  for (Guest& guest : guests) {
    tracking::Grant& grant = guest.grant();
    grant.hurries = guest.hurries(booking_.is_short(now));
    guest.target = std::max(guest.target, guest.restart(entry_, lent));
    const Rung place = guest.place_at(guest.target);
    const bool rises = guest.target < grant.watch;
    if (rises && (place < guest.place() || guest.fixed)) {
      if (!guest.applicant->plays || !admits(place)) continue;
      --room[place];
      --movers;
    }
    if (rises || place != guest.place()) grant.in_place = now;
    grant.watch = guest.target;
  }
}

void Usher::trace(Instant now, const Facts& facts, Guests guests) const {
  if (now.time_since_epoch() / 1s == updated_.time_since_epoch() / 1s) return;
  for (auto live = facts.level.below(kWholeStream); live; live = facts.level.below(*live)) {
    const Rung rung = *live;
    const auto count = [&](auto counts) { return std::ranges::count_if(guests, counts); };
    MIXCAST_TRACE(
        "shard.rung", {"rung", rung}, {"base", base_}, {"entry", entry_}, {"lent", facts.lent},
        {"booking", booking_.share()},
        {"granted", count([&](const Guest& each) { return each.place() == rung; })},
        {"viewers", count([&](const Guest& each) { return each.told().watched == rung; })},
        {"late", count([&](const Guest& each) { return each.told().watched == rung && each.told().late; })},
        {"carriers", count([&](const Guest& each) { return each.grant().carry == rung; })},
        {"loans", facts.loads[rung].loans}, {"captives", facts.loads[rung].captives});
  }
}

}  // namespace mixcast
