#include "protocol/mesh/ladder/switcher.h"

#include <ranges>

#include "protocol/mesh/tuning.h"

namespace mixcast {
namespace {

constexpr Duration kProbeStep = 350ms;
// For how long the new rung must have come in time. A climb sees at least one keyframe.
constexpr Duration kProofOfClimb = 1500ms;
constexpr Duration kProof = 400ms;
// Time to find neighbors and six suppliers, and for the playout delay to grow.
constexpr Duration kLongestApproach = 10s;
constexpr Duration kShortestCarry = 30s;
constexpr Duration kStall = 300ms;
// Without a new piece for this long, the old rung is not worth keeping.
constexpr Duration kDry = 1s;

double luck_of(PeerId self) { return Random{static_cast<std::uint64_t>(self)}.unit(); }

bool is_modest(const Swarm& swarm, std::optional<SwitchReason> move, const Level& level) {
  return move == SwitchReason::kRoom && swarm.rung() < level.base();
}

void leave(std::unique_ptr<Swarm>& swarm) {
  if (swarm) swarm->exchange().leave();
  swarm.reset();
}

}  // namespace

Switcher::Switcher(Swarm::Host& host, Swarm::Player& player, RungWish wish, bool keeps_all)
    : host_(host),
      player_(player),
      chooser_(std::move(wish), luck_of(host.table->links.self())),
      watched_(std::make_unique<Swarm>(host, player, kWholeStream)),
      keeps_all_(keeps_all),
      played_(&watched_->store()) {}

void Switcher::handle_datagram(Instant now, const Datagram& datagram) {
  Swarm* swarm = all().size() > 1 ? find(rung_of(datagram).value_or(watched_->rung())) : nullptr;
  if (const auto arrival = (swarm != nullptr ? *swarm : *watched_).handle_datagram(now, datagram)) {
    downlink_.note(*arrival);
  } else if (watched_->rung() != kWholeStream && rung_of(datagram)) {
    // Most are coded packets of a swarm that it has left. A simulation omits their media.
    downlink_.note_stray(datagram.arrived, host_.channel.omit_media ? kPacketBytes : datagram.bytes.size());
  }
}

void Switcher::steer(Instant now, Playback& playback, Joiner& joiner) {
  const Ladder& ladder = host_.trackers.level().ladder;
  if (ladder.empty() && switched_ == kLongAgo) return;
  if (keeps_all_) {
    keep_all(now, host_.trackers.level(), playback, joiner);
  } else if (!ladder.empty()) {
    choose(now, ladder, playback, joiner);
  } else if (watched_->rung() != kWholeStream) {
    jump(now, {kWholeStream, SwitchReason::kChoice}, playback, joiner);
  }
  if (played_ != &watched_->store() && (!playback.playing() || playback.played() == 0)) {
    playback.move_to(watched_->store(), jumped_for_);
    follow_playback(now, playback, joiner);
  }
  if (!keeps_all_) tidy(now, playback);
}

void Switcher::follow_playback(Instant now, const Playback& playback, Joiner& joiner) {
  if (std::exchange(played_, &playback.store()) == &playback.store()) return;
  if (played_ != &watched_->store()) promote_second(now, joiner);
  joiner.follow_playback(watched_->live_edge());
}

Swarm* Switcher::find(Rung rung) const {
  const auto swarms = all();
  const auto found = std::ranges::find(swarms, rung, &Swarm::rung);
  return found != swarms.end() ? *found : nullptr;
}

wire::Few<Swarm*, kMaxRungs> Switcher::all() const {
  wire::Few<Swarm*, kMaxRungs> swarms{watched_.get()};
  if (second_) swarms.push_back(second_.get());
  if (retired_) swarms.push_back(retired_.get());
  for (const auto& swarm : lower_) swarms.push_back(swarm.get());
  return swarms;
}

int Switcher::lanes_wanted(Instant now, const Swarm& swarm) const {
  return probes(swarm)
             ? std::min<int>(1 + (now - std::max(second_since_, probing_since_)) / kProbeStep, wire::kLanes)
             : wire::kLanes;
}

bool Switcher::can_step_down() const {
  if (watched_->rung() == kWholeStream) return false;
  const Level& level = host_.trackers.level();
  return std::ranges::any_of(level.rungs | std::views::drop(watched_->rung()), &Level::Terms::live) &&
         !chooser_.pinned(level.ladder);
}

RungPresence Switcher::presence() const {
  return {.watched = watched_->rung(),
          .carried = second_ && !move_ ? second_->rung() : kWholeStream,
          .lacking = watched_->lacking(),
          .climbing = chooser_.climbing(),
          .measured = !watched_->exchange().uplink().unmeasured()};
}

void Switcher::choose(Instant now, const Ladder& ladder, Playback& playback, Joiner& joiner) {
  const Uplink& uplink = watched_->exchange().uplink();
  const RungChooser::Facts facts{
      .ladder = ladder,
      .level = host_.trackers.level(),
      .watched = watched_->rung(),
      .uplink = uplink.unmeasured() ? std::nullopt : std::optional{uplink.capacity()},
      .playing = playback.playing() && now - playback.played_at() < kDry,
      .lacking = watched_->lacking()};
  const bool valid = facts.watched != kWholeStream && facts.watched <= ladder.size();
  if (second_ && second_->rung() > ladder.size()) leave(second_);
  playback.aim_at(&watched_->store(), jumped_for_);
  if (valid) watch_downlink(now, facts.level);
  const RungChooser::Choice choice = chooser_.choose(now, facts);
  if (choice.rung == facts.watched || (choice.reason == SwitchReason::kRoom && downlink_.strained()))
    return carry(now, chooser_.choose_carried(facts, presence().carried),
                 now - playback.played_at() > kStall);
  const bool overlaps =
      valid && facts.playing && played_ == &watched_->store() && choice.reason != SwitchReason::kDownlink;
  overlaps ? approach(now, choice, playback, joiner) : jump(now, choice, playback, joiner);
}

void Switcher::keep_all(Instant now, const Level& level, Playback& playback, Joiner& joiner) {
  const Rung top = level.ladder.empty() ? kWholeStream : kTopRung;
  if (watched_->rung() != top) jump(now, {top, SwitchReason::kChoice}, playback, joiner);
  for (; top + lower_.size() > level.ladder.size(); lower_.pop_back()) leave(lower_.back());
  while (top + lower_.size() < level.ladder.size()) {
    lower_.push_back(std::make_unique<Swarm>(host_, player_, top + lower_.size() + 1));
    lower_.back()->exchange().set_measures(false);
  }
  Rung neediest = top;
  for (Swarm* swarm : all()) {
    swarm->exchange().set_share(level.share_of(swarm->rung()));
    if (swarm->lanes().any_urgent(now)) neediest = swarm->rung();
  }
  host_.trackers.seek_rung(now, neediest);
}

// A second swarm that fills the downlink goes before the picture suffers, without waiting for a measurement.
void Switcher::watch_downlink(Instant now, const Level& level) {
  if (const auto bandwidth = downlink_.take()) {
    MIXCAST_TRACE("downlink.full", {"kbps", bandwidth->to_kbps()});
    chooser_.note_downlink(now, *bandwidth);
  }
  const bool optional = second_ && (!move_ || move_ == SwitchReason::kRoom);
  if (!optional || !downlink_.strained()) return;
  // The queue began a step or two ago.
  const double share =
      probes(*second_) ? std::max(lanes_wanted(now - 3 * kProbeStep, *second_), 0) / double{wire::kLanes} : 1;
  const double watched = level[watched_->rung()].rate.to_kbps();
  MIXCAST_TRACE("rung.withdrawn", {"rung", second_->rung()}, {"reason", "downlink"});
  chooser_.note_strain(now, Rate::kbps(watched + level[second_->rung()].rate.to_kbps() * share));
  leave(second_);
}

void Switcher::jump(Instant now, RungChooser::Choice choice, Playback& playback, Joiner& joiner) {
  MIXCAST_TRACE("rung.jumped", {"rung", choice.rung}, {"reason", name_of(choice.reason)});
  set_second(now, choice.rung);
  promote_second(now, joiner);
  leave(retired_);
  jumped_for_ = choice.reason;
  playback.aim_at(&watched_->store(), jumped_for_);
}

void Switcher::approach(Instant now, RungChooser::Choice choice, Playback& playback, Joiner& joiner) {
  set_second(now, choice.rung);
  if (!std::exchange(move_, choice.reason)) second_since_ = flowing_since_ = now;
  const bool climbs = choice.reason == SwitchReason::kRoom;
  if (second_->live_edge() == 0) probing_since_ = now;
  if (!second_->lanes().supplied()) supplied_since_ = now;
  if (!second_flows(now, playback.delay())) flowing_since_ = now;
  if (now - flowing_since_ >= (climbs ? kProofOfClimb : kProof))
    playback.aim_at(&second_->store(), choice.reason);
  if (flowing_since_ - second_since_ < kLongestApproach) return;
  if (!climbs) return jump(now, choice, playback, joiner);
  MIXCAST_TRACE("rung.withdrawn", {"rung", choice.rung});
  chooser_.note_failed_climb(now);
  leave(second_);
}

void Switcher::carry(Instant now, Rung rung, bool stalled) {
  // Its own picture comes first, and may need the seats.
  if (stalled || downlink_.strained())
    may_carry_ = std::max(may_carry_, now + (second_ ? kShortestCarry : kDry));
  if (now < may_carry_) return leave(second_);
  const bool was_moving = std::exchange(move_, std::nullopt).has_value();
  if (second_ && !was_moving && now - second_since_ < kShortestCarry) return;
  const bool settled = played_ == &watched_->store() && !retired_;
  rung != kWholeStream&& settled ? set_second(now, rung) : leave(second_);
}

void Switcher::set_second(Instant now, Rung rung) {
  if (second_ && second_->rung() == rung) return;
  MIXCAST_TRACE("rung.joined", {"rung", rung});
  leave(second_);
  if (retired_ && retired_->rung() == rung) leave(retired_);
  if (&host_.stores[rung] != played_) host_.stores[rung] = {};
  second_ = std::make_unique<Swarm>(host_, player_, rung);
  second_->exchange().set_measures(false);
  second_since_ = flowing_since_ = now;
}

void Switcher::promote_second(Instant now, Joiner& joiner) {
  chooser_.note_switch(now, watched_->rung(), second_->rung());
  leave(retired_);
  retired_ = std::exchange(watched_, std::move(second_));
  retired_->retire();
  retired_->exchange().set_measures(false);
  watched_->exchange().set_measures(true);
  joiner.set_neighbors(watched_->neighbors().all());
  move_.reset();
  switched_ = now;
}

bool Switcher::second_flows(Instant now, Duration delay) const {
  // Above the base rung, it takes only places that are free.
  const bool modest = is_modest(*second_, move_, host_.trackers.level());
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const auto& order = second_->lanes()[lane].current();
    if (!order || (modest && order->standing != wire::Standing::kGranted)) return false;
  }
  const HeldSegment* last =
      second_->store().last_in_row(second_->first_born_since(std::max(now - delay, wanted_since(*second_))));
  return last != nullptr && now - last->born() < delay;
}

void Switcher::tidy(Instant now, const Playback& playback) {
  if (retired_ && (retired_->exchange().supplier().booked() == 0 || now - switched_ > tuning::kEvictionGrace))
    leave(retired_);
  for (Rung rung = 0; rung <= kMaxRungs; ++rung) {
    Store& store = host_.stores[rung];
    if (store.from(0).empty() || find(rung) != nullptr) continue;
    store.drop_expired(now);
    if (&store != &playback.store()) store = {};
  }
  if (!second_) move_.reset();
  // A probe above the base rung gives nothing there, since it may well withdraw. When the base rung rises,
  // the whole audience climbs, and must bring its upload along.
  const double lent = second_ && !is_modest(*second_, move_, host_.trackers.level()) ? kCarriedShare : 0;
  watched_->exchange().set_share(1 - lent);
  if (second_) second_->exchange().set_share(lent);
  const bool second_needs =
      second_ && (move_ || !watched_->lanes().any_urgent(now)) &&
      (second_->lanes().any_urgent(now) || second_->neighbors().size() < watched_->neighbors().size());
  host_.trackers.seek_rung(now, (second_needs ? second_ : watched_)->rung());
}

}  // namespace mixcast
