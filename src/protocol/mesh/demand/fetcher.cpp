#include "protocol/mesh/demand/fetcher.h"

#include "protocol/mesh/playback/playback.h"

namespace mixcast {
namespace {

// A repair that can wait is left to viewers, since a server's bytes cost money.
constexpr Duration kEdgeToll = 200ms;
constexpr std::size_t kMaxWants = 1024;
// In ordinary frames, until its first packet tells. Few keyframes are smaller.
constexpr int kKeyframeSize = 4;

// So much of the stream may be on order. The window closes as our downlink's queue nears this.
struct Window {
  Duration most;
  Duration least;
  Duration full_queue;
};
// A smaller least would leave a short buffer idle for part of each round trip.
constexpr Window kWindow{700ms, 250ms, 250ms};
// A joiner has no picture to save, and its queue would hold up the lanes that bring the next keyframe.
constexpr Window kJoinersWindow{400ms, 0ms, 60ms};
constexpr int kUsualRow = 1000;  // Bytes, for a segment of unknown size.
constexpr int kLeastPackets = 16;
// Packets for which the window must have room, and which any neighbor is asked for if the picture waits.
constexpr int kBatch = 4;
constexpr Duration kLeastSlack = 16ms;  // One step on the wire.
constexpr int kMostBlocking = 4;        // Wants.

// In percent of the slack.
constexpr int kLeafsPatience = 30;
constexpr int kRelaysPatience = 18;
// Patience ends this long before a segment is played: two tries, and then the time that a page's stream
// needs.
constexpr Duration kTimeToMend = 2 * tuning::kTwoTries + tuning::kLiveAge;

// An order that is this late is placed elsewhere, and its neighbor is not asked again for a while.
constexpr Duration kOrderMargin = 50ms;
constexpr Duration kSecondChance = 300ms;
// A neighbor is asked no longer than this before it is expected to have what we lack.
constexpr Duration kEarliest = 80ms;
// What it costs to ask a neighbor that may not have the segment yet, one that offers no room, and one that
// probably lacks what we lack.
constexpr Duration kUnsure = 20ms;
constexpr Duration kBusy = 50ms;
constexpr Duration kUnlikely = 120ms;
// A *hub* uploads more than so many streams, and is booked up. Frames are late mostly behind a keyframe, and
// just then a repair waits there behind the lanes of many. Only with headroom do others have upload for it.
constexpr int kHubStreams = 2;
constexpr Duration kHubQueue = 100ms;
// Each order counts against a neighbor that has never delivered, until it does.
constexpr Duration kUntried = 30ms;
// A plan costs more the more is missing, so a host that is short of CPU rests this long for each shortfall.
constexpr Duration kRestPerShortfall = 1ms;

// A joiner hurries through all that came before its first picture, so that may be older than the event's
// delay.
Duration useful_for(SegmentId id, const Situation& situation) {
  const bool hurried = id < situation.live_edge || !situation.playing;
  return std::max(situation.deadline, hurried ? Playback::kLongestWait : 0ms);
}

// In step, the picture waits for nothing: what is late is skipped. Pressing for it would only deepen a
// shortage.
bool picture_waits(const Situation& situation) { return situation.playing && !situation.in_step; }

// A joiner's backlog has no deadline, since it plays only once that has come.
std::optional<Duration> slack_of(Duration age, bool live, const Situation& situation, Duration live_age) {
  if (!situation.playing && !live) return std::nullopt;
  // One that has waited long presses for the few packets that a keyframe from the lanes lacks.
  if (!situation.playing) return situation.overdue() > 0ms ? tuning::kLastTry : tuning::kLiveAge;
  const Duration due = live ? std::min(situation.playout, live_age) : situation.playout;
  // No slack at all asks for a rescue.
  return std::max<Duration>(due - age, picture_waits(situation) ? 0ms : kLeastSlack);
}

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
  // While the stream flows, anything that cannot have been born yet is made up.
  const HeldSegment* ours = store_.find(store_.holdings().newest);
  const Duration since = ours != nullptr ? now - ours->born() : 0ms;
  if (newest - store_.holdings().newest > store_.segments_in(since + 1s) && store_.flowing(now)) return;

  // The advert may have waited out a hiccup.
  const Duration queued = std::min(from.path.liveness().queued(), tuning::kLongestHiccup);
  const Duration age = from.path.one_way() + queued + from.offer.decode_age;
  const Duration reach = useful_for(situation.first_wanted, situation) - tuning::kTwoTries - age;
  SegmentId id = std::max(situation.first_wanted, newest - store_.segments_in(reach));
  if (const HeldSegment* last = store_.last_in_row(id)) id = last->header().id + 1;
  for (; id <= newest && wants_.size() < kMaxWants / 2; ++id) {
    if (!from.holdings.has(id) || find(id) != nullptr) continue;
    // One that we hold in part has lost its want if it came while we waited for a place.
    const HeldSegment* held = store_.find(id);
    if (held == nullptr) add(id, now - age - store_.interval() * (newest - id));
    if (held != nullptr && !held->body()) add(id, held->born());
  }
}

void Fetcher::note_packet(Instant now, NeighborId from, const wire::Coded& packet,
                          const Assembler::Outcome& outcome) {
  const SegmentId id = packet.header.id;
  pacer_.note_received(now, packet.header.size / outcome.segment->blocks(), store_.stream_rate());
  Want* want = find(id);
  if (outcome.first && want == nullptr) want = add(id, {});
  if (outcome.first && want != nullptr) want->born = outcome.segment->born();
  if (want != nullptr) want->stored = true;

  if (packet.lane) {
    lane_moved_[*packet.lane] = now;
    stalled_ &= ~wire::only(*packet.lane);
    for (Want& each : wants_) {
      if (each.id >= id) each.lane_moved[*packet.lane] = now;
    }
  } else if (want != nullptr) {
    const auto fills = [&](const Order& each) { return each.supplier == from && each.count > 0; };
    if (const auto order = std::ranges::find_if(want->orders, fills); order != want->orders.end()) {
      order->expires = std::max(order->expires, now + kOrderMargin);
      if (--order->count == 0) want->orders.erase(order);
    }
    if (!outcome.useful) timer_.note_needless();
  }
  if (outcome.verified) note_verified(now, *outcome.segment);
}

void Fetcher::note_verified(Instant now, const HeldSegment& segment) {
  if (Want* want = find(segment.header().id)) close(now, *want, segment);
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
  timer_.advance(now, neighbors_.jitter(), store_.headroom().hedging && is_on(Rule::kEarlyRepair));
  const auto time_left = [&](const Want& want) {
    return want.born + useful_for(want.id, situation) + tuning::kOverdue - now;
  };
  std::erase_if(wants_, [&](const Want& want) {
    return time_left(want) < 0ms || (want.stored && store_.find(want.id) == nullptr);
  });
  // A join or a fault opens ten times as many as are usual.
  if (wants_.capacity() > 4 * wants_.size() + 16) wants_.shrink_to_fit();

  const Neighbors& neighbors = neighbors_.all();
  const Instant clock = std::min(now, neighbors_.clock().now() + tuning::kTick);
  const Duration blocking_age = std::max(situation.playout - 2 * tuning::kTwoTries, neighbors_.live_age());
  int may_block = picture_waits(situation) && is_on(Rule::kRescue) ? kMostBlocking : 0;
  int paced = pacer_.allowance(now, neighbors_.inbound_loss(), store_.stream_rate(), lanes_share(now));
  int room = window(now, clock, situation.playing);
  schedule::RepairSnapshot snapshot;
  std::vector<Shortfall> shortfalls;
  bool blocked = false;
  for (Want& want : wants_) {
    if (want.id < situation.first_wanted || want.id >= situation.end_wanted) continue;
    // Those that block are planned by themselves, as if nothing were on order for other wants.
    const bool blocking = may_block-- > 0 && now - want.born > blocking_age;
    if (paced <= 0 || (!blocking && (blocked || room < kBatch))) break;
    Shortfall shortfall = this->shortfall(clock, want, situation, blocking);
    if (shortfall.packets <= 0) continue;
    const std::size_t options = snapshot.options.size();
    for (int i = 0; i < std::ssize(neighbors); ++i) {
      if (const auto wait = wait_for(now, *neighbors[i], shortfall))
        snapshot.options.push_back({static_cast<int>(shortfalls.size()), i, *wait});
    }
    shortfalls.push_back(shortfall);
    const int most = std::min(blocking ? std::max(room, kLeastPackets) : room, paced);
    snapshot.deficits.push_back({std::min(shortfall.packets, most), time_left(want)});
    if (snapshot.options.size() == options) continue;
    room -= shortfall.packets;
    paced -= shortfall.packets;
    blocked = blocked || blocking;
  }
  next_plan_ = now + std::min(kRestPerShortfall * std::ssize(shortfalls), neighbors_.clock().lag().strain());
  if (snapshot.options.empty()) return false;

  snapshot.neighbors = rooms(clock, blocked);
  // Penalties steer the choice, but delay nothing. They are noted now, since an order may raise them.
  std::vector<Duration> penalties;
  for (const Neighbor* neighbor : neighbors) penalties.push_back(neighbor->path.penalty());
  for (const schedule::Share& share : schedule::plan_repairs(snapshot, solver_)) {
    const auto option = std::ranges::find_if(snapshot.options, [&](const auto& each) {
      return each.deficit == share.need && each.neighbor == share.supplier;
    });
    auto& supplier = snapshot.neighbors[share.supplier];
    supplier.queued += share.units;
    // A supplier drops a push that has waited longer, whatever pace it claims.
    const Duration queue = std::min(supplier.packet_time * supplier.queued, tuning::kLiveAge);
    order(
        now, *neighbors[share.supplier], shortfalls[share.need], share.units,
        option->wait - penalties[share.supplier] - neighbors_.lan().toll(*neighbors[share.supplier]) + queue);
  }
  return true;
}

bool Fetcher::ordered(SegmentId segment, NeighborId from) const {
  const auto want = std::ranges::lower_bound(wants_, segment, {}, &Want::id);
  return want != wants_.end() && want->id == segment &&
         std::ranges::count(want->orders, from, &Order::supplier) > 0;
}

Duration Fetcher::arrears(Instant now, const Situation& situation) const {
  int packets = 0;
  for (const Want& want : wants_) {
    if (want.id >= situation.first_wanted && now - want.born > tuning::kLiveAge)
      packets += deficit(want.id, situation);
  }
  return Duration{1s} * packets / packets_in(1s);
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
    if (order.count > 0) tell(order.supplier);
  }
  for (wire::Lane lane = 0; lane < wire::kLanes && want.repaired; ++lane) {
    const Placed* placed = lanes_[lane].covering(want.id);
    if (placed != nullptr && segment.owed(lane) > 0) tell(placed->supplier);
  }
  wants_.erase(wants_.begin() + (&want - wants_.data()));
}

// How many more packets may be ordered.
int Fetcher::window(Instant now, Instant clock, bool playing) const {
  const Window& limits = playing ? kWindow : kJoinersWindow;
  const double fullness = to_ms(neighbors_.clock().own_delay(now)) / to_ms(limits.full_queue);
  const Duration open = from_ms(to_ms(limits.most) * std::max(1 - fullness, 0.0));
  int room = std::max(packets_in(std::max(open, limits.least)), kLeastPackets);
  for (const Want& want : wants_) room -= want.on_order(clock);
  return room;
}

double Fetcher::lanes_share(Instant now) const {
  int flowing = 0;
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane)
    flowing += lanes_[lane].state() == Subscription::State::kFlowing && !lanes_[lane].paused(now);
  return static_cast<double>(flowing) / wire::kLanes;
}

// Until a packet tells its size, it is a guess: a segment that has passed all lanes by alone is a small one.
int Fetcher::deficit(SegmentId id, const Situation& situation) const {
  if (const HeldSegment* segment = store_.find(id)) return segment->deficit();
  const bool keyframe = !situation.playing && id == situation.first_wanted;
  if (!keyframe && store_.find(id + 1) != nullptr) return 2;
  const int mean = packets_in(store_.interval());
  // Most frames are smaller than the mean, and a full downlink has no room for a guess that is too high.
  if (!keyframe && neighbors_.full()) return std::clamp(mean * 3 / 10, 1, coding::kMaxBlocks);
  return std::min(mean * (keyframe ? kKeyframeSize : 1), coding::kMaxBlocks);
}

int Fetcher::packets_in(Duration span) const {
  return static_cast<int>(store_.stream_rate().bytes_in(span) / kPacketBytes) + 1;
}

// For how much longer it waits for a lane than it would in a hurry. A relay repairs sooner than a leaf, so
// that one repair serves all below it.
Duration Fetcher::patience(Instant clock, const Want& want, wire::Lane lane,
                           const Situation& situation) const {
  const bool is_live = situation.playing && want.id >= situation.live_edge && lanes_share(clock) > 0;
  if (!is_live) return 0ms;
  const Placed* placed = lanes_[lane].covering(want.id);
  const Neighbor* parent = placed != nullptr ? neighbors_.find(placed->supplier) : nullptr;
  // What an edge's lane still owes waits in its queue, and a repair would only lengthen that.
  const bool is_lent = parent != nullptr && neighbors_.is_edge(parent->peer);
  if (clock - want.born > situation.playout - (is_lent ? tuning::kLiveAge : kTimeToMend)) return 0ms;
  if (lanes_.receivers(lane) == 0) return neighbors_.slack() * kLeafsPatience / 100;
  // A parent that still speaks is mending the lane itself. If it is quiet, we are the first below the break.
  const bool is_first =
      parent != nullptr && parent->path.liveness().suspect(neighbors_.clock().now(), Cadence::kKeepalive);
  return is_first ? 0ms : neighbors_.slack() * kRelaysPatience / 100;
}

bool Fetcher::counts_on(Instant clock, const Want& want, wire::Lane lane, Duration patience) {
  const Placed* placed = lanes_[lane].covering(want.id);
  const Neighbor* supplier = placed != nullptr ? neighbors_.find(placed->supplier) : nullptr;
  // A new supplier would bring the lane's past too.
  if (supplier == nullptr)
    return patience > 0ms && lanes_[lane].covering(wire::kNoEnd - 1) == nullptr &&
           clock - want.born < store_.decode_age() + patience;
  const Instant answered = placed->placed + supplier->path.round_trip();
  if (wire::contains(stalled_, lane) && clock > answered + timer_.margin()) return false;

  const Duration age = std::max(lanes_[lane].usual_age(), placed->standing ? 0ms : placed->promised);
  const Instant due = std::max(want.born + std::min(age, tuning::kStillLive), answered);
  const HeldSegment* segment = store_.find(want.id);
  if (clock - patience <
      timer_.overdue_at({due, want.lane_moved[lane]}, segment != nullptr ? segment->burst() : Burst{}))
    return true;
  if (segment != nullptr && timer_.stalled(clock, {due, lane_moved_[lane]})) stalled_ |= wire::only(lane);
  return false;
}

Fetcher::Shortfall Fetcher::shortfall(Instant clock, Want& want, const Situation& situation, bool blocking) {
  const HeldSegment* segment = store_.find(want.id);
  int deficit = this->deficit(want.id, situation);
  // A guess that is too low costs another round trip, and the picture waits for that.
  if (segment == nullptr && blocking && clock - want.born > tuning::kLiveAge)
    deficit = std::clamp(packets_in(store_.interval()), deficit, coding::kMaxBlocks);
  Shortfall result{
      .want = &want,
      .packets = deficit - want.on_order(clock),
      .blocking = blocking,
      .slack = slack_of(clock - want.born, want.id >= situation.live_edge, situation, neighbors_.live_age()),
      .stalls_at = picture_waits(situation) ? want.born + situation.playout : kNever};
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    const int owed = segment != nullptr ? segment->owed(lane) : deficit;
    if (owed == 0) continue;
    if (counts_on(clock, want, lane, patience(clock, want, lane, situation)))
      result.packets -= owed;
    else
      result.late_lanes |= wire::only(lane);
  }
  result.mixes = segment != nullptr && !situation.wary && result.late_lanes != 0;
  return result;
}

std::optional<Duration> Fetcher::wait_for(Instant now, const Neighbor& neighbor,
                                          const Shortfall& shortfall) const {
  const Want& want = *shortfall.want;
  const auto failed = [&](const Order& order) {
    return order.supplier == neighbor.id && now >= order.expires && now < order.expires + kSecondChance;
  };
  const bool busy = neighbor.offer.repair_room == 0;
  if ((busy && !shortfall.blocking) || neighbor.offer.packet_time == 0ms || neighbor.holdings.newest == 0 ||
      !neighbors_.takes_orders(now, neighbor) || std::ranges::any_of(want.orders, failed) ||
      assembler_.suspects(want.id, neighbor.peer) ||
      !neighbors_.seats().available(now, neighbor.id, shortfall.seat_use())) {
    return std::nullopt;
  }
  if (!neighbors_.lan().may_repair_from(neighbor, now - want.born, neighbor.holdings.has(want.id)))
    return std::nullopt;
  const auto more = neighbor.holdings.has(want.id) ? 0ms : guess_wait(now, neighbor, shortfall);
  if (!more) return std::nullopt;
  const bool hub = store_.headroom().steps > 0 && neighbor.offer.room == 0 &&
                   store_.stream_rate().bytes_in(neighbor.offer.packet_time * kHubStreams) < kPacketBytes;
  const bool can_wait =
      shortfall.slack && (*shortfall.slack > 2 * kEdgeToll || now - want.born < neighbors_.slack());
  return neighbor.path.round_trip() + neighbor.offer.packet_time + neighbor.path.penalty() + *more +
         (busy ? kBusy : 0ms) + (hub ? kHubQueue : 0ms) + neighbors_.lan().toll(neighbor) +
         (neighbors_.is_edge(neighbor.peer) && can_wait ? kEdgeToll : 0ms);
}

// For a neighbor whose last advert is older than the segment: how much longer it will take than one that has
// it.
std::optional<Duration> Fetcher::guess_wait(Instant now, const Neighbor& neighbor,
                                            const Shortfall& shortfall) const {
  const HeldSegment* segment = store_.find(shortfall.want->id);
  if (segment == nullptr || now - segment->born() > neighbors_.live_age() + segment->burst().total())
    return std::nullopt;
  const Instant paced = segment->born() + segment->burst().total() * 3 / 4;
  const Instant decodes = paced + neighbor.offer.decode_age;
  bool unlikely = *neighbor.status_heard - neighbor.path.one_way() > decodes + kOrderMargin;
  Duration lanes_age{};
  for (wire::Lane lane = 0; lane < wire::kLanes; ++lane) {
    if (!wire::contains(shortfall.late_lanes, lane)) continue;
    const auto& age = neighbor.offer.lanes[lane].age;
    unlikely = unlikely || !age || lanes_[lane].uses(neighbor.id);
    lanes_age = std::max(lanes_age, age.value_or(kMaxDelay));
  }
  const Instant ready = shortfall.mixes ? std::min(decodes, paced + lanes_age) : decodes;
  const Duration left = ready - now - neighbor.path.one_way();
  if (left > kEarliest) return std::nullopt;
  return std::max<Duration>(left, 0ms) + (unlikely ? kUnlikely : kUnsure);
}

std::vector<schedule::RepairSnapshot::Neighbor> Fetcher::rooms(Instant clock, bool blocking) const {
  const Neighbors& neighbors = neighbors_.all();
  std::vector<schedule::RepairSnapshot::Neighbor> rooms;
  for (const Neighbor* neighbor : neighbors) {
    const wire::Offer& offer = neighbor->offer;
    // Its room gives the pace at which it has time to spare, on average. A few packets leave sooner.
    const Duration spacing = std::clamp<Duration>(wire::kRoomSpan / std::max<int>(offer.repair_room, 1),
                                                  2 * offer.packet_time, 4 * offer.packet_time);
    rooms.push_back(
        {std::max<int>(offer.repair_room, blocking ? kBatch : 0), std::max<Duration>(spacing, 4ms)});
  }
  if (blocking) return rooms;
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
  const auto open = [&](const Order& each) { return each.supplier == supplier.id && now < each.expires; };
  if (want.orders.size() == want.orders.capacity() && std::ranges::none_of(want.orders, open)) {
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
  neighbors_.note_order(now, supplier);
  MIXCAST_TRACE("repair.ordered", {"segment", want.id}, {"peer", supplier.peer}, {"count", count},
                {"age_ms", now - want.born}, {"lanes", shortfall.late_lanes}, {"wait_ms", wait});

  // However long it may take, it is placed elsewhere too while that can still save the picture.
  const Instant last_try = shortfall.stalls_at - tuning::kLastTry;
  const Instant answered = now + supplier.path.round_trip() + kOrderMargin + timer_.margin();
  Instant expires = now + wait + kOrderMargin + timer_.margin();
  if (now < last_try) expires = std::min(expires, std::max(last_try, answered));
  // No lane is late, so a packet was dependent, and those near us may have had the same one. Two are asked.
  if (!want.repaired && shortfall.late_lanes == 0 && count == 1 && store_.headroom().hedging &&
      shortfall.stalls_at < now + tuning::kTwoTries)
    expires = now;
  const auto earlier = std::ranges::find_if(want.orders, open);
  Order& order =
      earlier != want.orders.end() ? *earlier : want.orders.emplace_back(Order{supplier.id, 0, now});
  order = {supplier.id, order.count + count, std::max(order.expires, expires)};
  want.repaired = true;
  pacer_.note_ordered(now, count * (segment ? segment->header().size / segment->blocks() : kUsualRow));
  if (!supplier.path.has_delivered()) neighbors_.penalize(supplier, supplier.path.penalty() + kUntried);
  if (segment != nullptr && supplier.holdings.has(want.id)) segment->expect_repair(expires);
}

}  // namespace mixcast
