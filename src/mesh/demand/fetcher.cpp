#include "mesh/demand/fetcher.h"

#include "mesh/tuning.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxWants = 1024;
// A neighbor is asked no longer than this before it is expected to have what we lack.
constexpr Duration kEarliest = 80ms;
// So much of the stream may be on order, and less behind a full downlink.
constexpr Duration kWindow = 600ms;
constexpr int kLeastWindow = 16;
// What it costs to ask a neighbor that may not have the segment yet, and one that probably lacks what we
// lack.
constexpr Duration kUnsure = 20ms;
constexpr Duration kUnlikely = 120ms;
// Each order counts against a neighbor that has never delivered, until it does.
constexpr Duration kUntried = 30ms;
// A neighbor that has let an order run out is not asked for the same segment again for this long.
constexpr Duration kSecondChance = 300ms;
// A plan costs more the more is missing, so a host that is short of CPU rests this long for each shortfall.
constexpr Duration kRestPerShortfall = 1ms;

}  // namespace

int Fetcher::Want::on_order(Instant now) const {
  int packets = 0;
  for (const Order& order : orders) packets += now < order.expires ? order.count : 0;
  return packets;
}

SeatUse Fetcher::Shortfall::seat_use() const {
  return !slack ? SeatUse::kBacklog : *slack < tuning::kTwoTries ? SeatUse::kLane : SeatUse::kRepair;
}

Fetcher::Fetcher(Neighborhood& neighbors, const Store& store, schedule::Solver solver, const Lanes& lanes,
                 const Assembler& assembler)
    : neighbors_(neighbors), store_(store), solver_(solver), lanes_(lanes), assembler_(assembler) {
  lane_moved_.fill(kLongAgo);
}

void Fetcher::note_holdings(Instant now, const Neighbor& from, const Situation& situation) {
  const SegmentId newest = from.holdings.newest;
  // While the stream flows, anything far ahead of it is made up.
  if (newest - store_.holdings().newest > store_.segments_in(1s) && store_.flowing(now)) return;

  const Duration age = from.path.one_way() + from.offer.decode_age;
  SegmentId id = std::max(situation.first_wanted,
                          newest - store_.segments_in(situation.deadline - tuning::kTwoTries - age));
  if (const HeldSegment* last = store_.last_in_row(id)) id = last->header().id + 1;
  for (; id <= newest && wants_.size() < kMaxWants / 2; ++id) {
    if (from.holdings.has(id) && store_.find(id) == nullptr && find(id) == nullptr)
      add(id, now - age - store_.interval() * (newest - id));
  }
}

void Fetcher::note_packet(Instant now, NeighborId from, const wire::Coded& packet,
                          const Assembler::Outcome& outcome) {
  const SegmentId id = packet.header.id;
  Want* want = find(id);
  if (outcome.first && want == nullptr) want = add(id, {});
  if (outcome.first && want != nullptr) want->born = outcome.segment->born();

  if (packet.lane) {
    lane_moved_[*packet.lane] = now;
    stalled_ &= ~wire::only(*packet.lane);
    for (Want& each : wants_) {
      if (each.id >= id) each.lane_moved[*packet.lane] = now;
    }
  } else if (want != nullptr) {
    const auto fills = [&](const Order& each) { return each.supplier == from && each.count > 0; };
    if (const auto order = std::ranges::find_if(want->orders, fills); order != want->orders.end()) {
      arrivals_.push_back(now);
      if (KNOB(EXTEND, 1)) order->expires = std::max(order->expires, now + tuning::kRepairMargin);
      if (--order->count == 0) want->orders.erase(order);
    }
    if (!outcome.useful && want->repaired) timer_.note_needless();
  }
  if (outcome.verified && want != nullptr) close(now, *want, *outcome.segment);
}

void Fetcher::handle_refusal(Instant now, const Neighbor& from, SegmentId segment) {
  MIXCAST_TRACE("repair.refused", {"segment", segment}, {"peer", from.peer});
  Want* want = find(segment);
  if (want == nullptr) return;
  for (Order& order : want->orders) {
    if (order.supplier == from.id) order = {from.id, 0, std::min(order.expires, now)};
  }
}

bool Fetcher::plan(Instant now, const Situation& situation) {
  if (now < next_plan_) return false;
  keyframe_ = situation.keyframe;
  timer_.advance(now, neighbors_.jitter());
  timer_.eager = store_.headroom().steps > 0 && store_.headroom().steps < 8;
  const Duration oldest = situation.deadline + tuning::kOverdue;
  std::erase_if(wants_, [&](const Want& want) { return now - want.born > oldest; });
  // A join or a fault opens ten times as many as are usual.
  if (wants_.capacity() > 4 * wants_.size() + 16) wants_.shrink_to_fit();

  int overdue = 0;
  for (const Want& want : wants_) {
    if (situation.playing && want.id >= situation.first_wanted && now - want.born > tuning::kLiveAge)
      overdue += deficit(want.id);
  }
  debt_ = Duration{1s} * overdue / packets_in(1s);

  const auto& neighbors = neighbors_.all();
  const Instant clock = std::min(now, neighbors_.clock().now() + tuning::kTick);
  schedule::RepairSnapshot snapshot;
  std::vector<Shortfall> shortfalls;
  int room = window(now, clock);
  int heads = KNOB(HOL, 4);
  bool any_blocks = false;
  for (Want& want : wants_) {
    if (want.id < situation.first_wanted) continue;
    const bool blocks = heads > 0 && (situation.playing ? now - want.born > std::max(situation.playout - KMS(HOLEARLY, 500), tuning::kLiveAge) : KNOB(JPRESS, 1) && situation.overdue() > 0ms && want.id >= situation.keyframe && now - want.born > tuning::kLiveAge);
    heads -= blocks;
    if (!blocks && room < KNOB(BATCH, 4)) break;
    Shortfall shortfall = this->shortfall(clock, want, situation);
    shortfall.blocks = blocks;
    if (blocks && !situation.playing) shortfall.slack = 0ms;
        for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
      if (KNOB(STALL, 1) && (store_.headroom().steps > 0 || KNOB(STALL, 1) > 1) &&
          wire::contains(shortfall.late_lanes, lane) && store_.find(want.id) != nullptr &&
          lanes_[lane].covering(want.id) != nullptr &&
          lane_moved_[lane] < want.born + lanes_[lane].usual_age() &&
          clock - lane_moved_[lane] > KMS(STALLMS, 60) + timer_.margin())
        stalled_ |= wire::only(lane);
    }
    if (shortfall.packets <= 0) continue;
    const std::size_t options = snapshot.options.size();
    for (int i = 0; i < std::ssize(neighbors); ++i) {
      if (const auto wait = wait_for(now, *neighbors[i], shortfall))
        snapshot.options.push_back({static_cast<int>(shortfalls.size()), i, *wait});
    }
    shortfalls.push_back(shortfall);
    snapshot.deficits.push_back({std::min(shortfall.packets, blocks ? std::max(room, kLeastWindow) : room), want.born + oldest - now});
    if (snapshot.options.size() > options) room -= shortfall.packets, any_blocks |= blocks;
  }
  next_plan_ = now + std::min(kRestPerShortfall * std::ssize(shortfalls), neighbors_.clock().lag().strain());
  if (snapshot.options.empty()) return false;

  snapshot.neighbors = rooms(clock);
  if (any_blocks) {
    // Only the heads are planned now, as if nothing else were on order.
    std::erase_if(snapshot.options, [&](const auto& option) { return !shortfalls[option.deficit].blocks; });
    for (auto& each : snapshot.neighbors) each = {std::max<int>(each.room, KNOB(HOLROOM, 4)), each.packet_time, 0};
  }
  for (const schedule::Share& share : schedule::plan_repairs(snapshot, solver_)) {
    const auto option = std::ranges::find_if(snapshot.options, [&](const auto& each) {
      return each.deficit == share.need && each.neighbor == share.supplier;
    });
    auto& supplier = snapshot.neighbors[share.supplier];
    supplier.queued += share.units;
    order(now, *neighbors[share.supplier], shortfalls[share.need], share.units,
          option->wait + supplier.packet_time * supplier.queued);
  }
  return true;
}

bool Fetcher::ordered(SegmentId segment, NeighborId from) const {
  const auto want = std::ranges::lower_bound(wants_, segment, {}, &Want::id);
  return want != wants_.end() && want->id == segment &&
         std::ranges::count(want->orders, from, &Order::supplier) > 0;
}

Fetcher::Want* Fetcher::find(SegmentId id) {
  const auto found = std::ranges::lower_bound(wants_, id, {}, &Want::id);
  return found == wants_.end() || found->id != id ? nullptr : &*found;
}

Fetcher::Want* Fetcher::add(SegmentId id, Instant born) {
  if (wants_.size() == kMaxWants) return nullptr;
  return &*wants_.insert(std::ranges::upper_bound(wants_, id, {}, &Want::id), {id, born, lane_moved_});
}

// Our holdings tell those who may still push for the segment that there is no need.
void Fetcher::close(Instant now, Want& want, const HeldSegment& segment) {
  if (want.repaired) MIXCAST_TRACE("repair.done", {"segment", want.id}, {"age_ms", now - segment.born()});
  const auto tell = [&](NeighborId supplier) {
    if (const Neighbor* neighbor = neighbors_.find(supplier)) neighbors_.send_status(*neighbor);
  };
  for (const Order& order : want.orders) {
    if (order.count > 0 && want.repaired) tell(order.supplier);
  }
  for (wire::Lane lane = 0; lane < wire::kLanes && want.repaired; ++lane) {
    const Placed* placed = lanes_[lane].covering(want.id);
    if (placed != nullptr && segment.owed(lane) > 0) tell(placed->supplier);
  }
  wants_.erase(wants_.begin() + (&want - wants_.data()));
}

// How many more packets may be ordered.
int Fetcher::window(Instant now, Instant clock) {
  while (!arrivals_.empty() && now - arrivals_.front() > wire::kRoomSpan) arrivals_.pop_front();
  int room = std::max(packets_in(neighbors_.full() ? KMS(FULLWIN, 150) : KMS(WIN, 600)), kLeastWindow);
  if (KNOB(GROW, 1) && !neighbors_.full()) room = std::max<int>(room, arrivals_.size());
  if (KNOB(QT, 250) > 0) {
    const double open = std::min(1 - to_ms(neighbors_.clock().own_delay(now)) / KNOB(QT, 250),
                                 1 - (neighbors_.loss() - 0.04) / KNOB(LT, 0.12));
    room = std::max(packets_in(from_ms(std::max(KNOB(WIN, 600) * std::min(open, 1.0), KNOB(MINWIN, 100)))),
                    kLeastWindow);
  }
  for (const Want& want : wants_) room -= want.on_order(clock);
  return room;
}

// Until a packet tells its size, it is a guess: a segment that has passed all lanes by alone is a small one.
int Fetcher::deficit(SegmentId id) const {
  if (const HeldSegment* segment = store_.find(id)) return segment->deficit();
  if (id == keyframe_ && KNOB(KEYGUESS, 4) > 0) return packets_in(store_.interval()) * KNOB(KEYGUESS, 4);
  return store_.find(id + 1) != nullptr ? 2 : packets_in(store_.interval());
}

int Fetcher::packets_in(Duration span) const {
  return static_cast<int>(store_.stream_rate().bytes_in(span) / kPacketBytes) + 1;
}

bool Fetcher::counts_on(Instant clock, const Want& want, wire::Lane lane) const {
  const Placed* placed = lanes_[lane].covering(want.id);
  const Neighbor* supplier = placed != nullptr ? neighbors_.find(placed->supplier) : nullptr;
  if (supplier == nullptr) return false;
  if (KNOB(NOCUT, 0) && lanes_[lane].state() == Subscription::State::kCutOff &&
      placed == &*lanes_[lane].current())
    return false;
  const Duration age = std::min<Duration>(
      std::max(lanes_[lane].usual_age(), placed->standing ? 0ms : placed->promised), tuning::kStillLive);
  const Instant due = std::max(want.born + age, placed->placed + supplier->path.round_trip());
  if (wire::contains(stalled_, lane) &&
      clock > placed->placed + supplier->path.round_trip() + timer_.margin() &&
      lane_moved_[lane] + timer_.margin() < clock)
    return false;
  const HeldSegment* segment = store_.find(want.id);
  return clock <
         timer_.overdue_at({due, want.lane_moved[lane]}, segment != nullptr ? segment->burst() : Burst{});
}

Fetcher::Shortfall Fetcher::shortfall(Instant clock, Want& want, const Situation& situation) const {
  const HeldSegment* segment = store_.find(want.id);
  Shortfall result{.want = &want, .packets = deficit(want.id)};
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const int owed = segment != nullptr ? segment->owed(lane) : deficit(want.id);
    if (owed > 0)
      counts_on(clock, want, lane) ? result.packets -= owed : result.late_lanes |= wire::only(lane);
  }
  if (KNOB(SPARE, 0) > 0 && segment != nullptr && situation.playing && result.late_lanes == 0 &&
      !want.spared && result.packets <= 0 && store_.decode_age() + segment->burst().total() > KMS(SPARE, 0)) {
    result.packets += 1;
    result.spare = true;
  }
  result.packets -= want.on_order(clock);
  result.mixes = segment != nullptr && !situation.wary && result.late_lanes != 0;
  const bool live = want.id >= situation.live_edge;
  const Duration slack = want.born + situation.playout - clock;
  if (situation.playing && (live || slack < KMS(SOON, 9000)))
    result.slack = live ? std::min(slack, want.born + tuning::kLiveAge - clock) : slack;
  if (situation.playing && live && result.packets <= KNOB(PRESS, 0)) result.slack = KMS(PRESSAT, 250);
  if (!situation.playing && live && KNOB(JLIVE, 1)) result.slack = tuning::kLiveAge;
  return result;
}

std::optional<Duration> Fetcher::wait_for(Instant now, const Neighbor& neighbor,
                                          const Shortfall& shortfall) const {
  const Want& want = *shortfall.want;
  const auto failed = [&](const Order& order) {
    return order.supplier == neighbor.id && now >= order.expires && now < order.expires + kSecondChance;
  };
  if ((neighbor.offer.repair_room == 0 && !(shortfall.blocks && neighbor.offer.packet_time > 0ms)) || neighbor.holdings.newest == 0 ||
      !neighbors_.takes_orders(now, neighbor) || std::ranges::any_of(want.orders, failed) ||
      assembler_.suspects(want.id, neighbor.peer) ||
      !neighbors_.seats().available(now, neighbor.id, shortfall.seat_use())) {
    return std::nullopt;
  }
  const auto more = neighbor.holdings.has(want.id) ? 0ms : guess_wait(now, neighbor, shortfall);
  if (!more) return std::nullopt;
  return neighbor.path.round_trip() + neighbor.offer.packet_time + neighbor.path.penalty() + *more + (neighbor.offer.repair_room == 0 ? 50ms : 0ms) +
         (neighbors_.seats().held_by(now, neighbor.id) ? 0ms : KMS(NEWSEAT, 0));
}

// For a neighbor whose last advert is older than the segment: how much longer it will take than one that has
// it.
std::optional<Duration> Fetcher::guess_wait(Instant now, const Neighbor& neighbor,
                                            const Shortfall& shortfall) const {
  const HeldSegment* segment = store_.find(shortfall.want->id);
  if (segment == nullptr || now - segment->born() > tuning::kLiveAge + segment->burst().total())
    return std::nullopt;
  const Instant paced = segment->born() + segment->burst().total() * 3 / 4;
  const Instant decodes = paced + neighbor.offer.decode_age;
  bool unlikely = *neighbor.status_heard - neighbor.path.one_way() > decodes + 50ms;
  Duration lanes_age{};
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (!wire::contains(shortfall.late_lanes, lane)) continue;
    const auto& age = neighbor.offer.lanes[lane].age;
    unlikely = unlikely || !age || lanes_[lane].uses(neighbor.id);
    lanes_age = std::max(lanes_age, age.value_or(kMaxDelay));
  }
  const Instant ready = shortfall.mixes ? std::min(decodes, paced + lanes_age) : decodes;
  const Duration left = ready - now - neighbor.path.one_way();
  if (left > KMS(EARLIEST, 80)) return std::nullopt;
  return std::max<Duration>(left, 0ms) + (unlikely ? KMS(UNLIKELY, 120) : KMS(UNSURE, 20));
}

std::vector<schedule::RepairSnapshot::Neighbor> Fetcher::rooms(Instant clock) const {
  const auto& neighbors = neighbors_.all();
  std::vector<schedule::RepairSnapshot::Neighbor> rooms;
  for (const Neighbor* neighbor : neighbors) {
    const Duration spacing =
        KNOB(SPACING, 1) ? wire::kRoomSpan / std::max<int>(neighbor->offer.repair_room, 1) : 0ms;
    const Duration own = neighbor->offer.packet_time;
    rooms.push_back(
        {neighbor->offer.repair_room,
         std::max<Duration>(std::clamp<Duration>(spacing, 2 * own, int(KNOB(MAXSP, 4)) * own), 4ms)});
  }
  for (const Want& want : wants_) {
    for (const Order& order : want.orders) {
      const auto supplier = std::ranges::find(neighbors, order.supplier, &Neighbor::id);
      if (supplier != neighbors.end() && clock < order.expires)
        rooms[supplier - neighbors.begin()].queued += order.count;
    }
  }
  return rooms;
}

void Fetcher::order(Instant now, const Neighbor& supplier, const Shortfall& shortfall, int count,
                    Duration wait) {
  Want& want = *shortfall.want;
  const auto same = std::ranges::find_if(want.orders, [&](const Order& each) { return each.supplier == supplier.id && now < each.expires; });
  const bool extends = same != want.orders.end();
  if (!extends && want.orders.size() == want.orders.capacity()) {
    const auto oldest = std::ranges::min_element(want.orders, {}, &Order::expires);
    if (now < oldest->expires) return;
    want.orders.erase(oldest);
  }
  HeldSegment* segment = store_.find(want.id);
  wire::RepairOrder message{want.id, static_cast<std::uint8_t>(count), shortfall.slack};
  if (shortfall.mixes) {
    message.lanes = shortfall.late_lanes;
    // Orders that are still open may bring the same packets.
    message.held =
        std::min(segment->arrived_in(shortfall.late_lanes) + want.on_order(now), coding::kMaxBlocks);
  }
  if (!neighbors_.take_seat(now, supplier, shortfall.seat_use()) || !neighbors_.post(supplier, message))
    return;
  MIXCAST_TRACE("repair.ordered", {"segment", want.id}, {"peer", supplier.peer}, {"count", count},
                {"age_ms", now - want.born}, {"lanes", shortfall.late_lanes}, {"wait_ms", wait});
  const Instant expires = now + wait - supplier.path.penalty() + KMS(RMARGIN, 50) + timer_.margin();
  (shortfall.spare ? want.spared : want.repaired) = true;
  if (extends) *same = {supplier.id, same->count + count, std::max(same->expires, expires)};
  else want.orders.push_back({supplier.id, count, expires});
  if (!supplier.path.has_delivered()) neighbors_.penalize(supplier, supplier.path.penalty() + kUntried);
  if (segment != nullptr && supplier.holdings.has(want.id)) segment->expect_repair(expires);
}

}  // namespace mixcast
