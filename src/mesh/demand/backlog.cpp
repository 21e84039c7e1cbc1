#include "mesh/demand/backlog.h"

namespace mixcast {
namespace {

// Packets under way. That is 10 Mbit/s at a round trip of 100 ms, and a queue of 250 ms at 4 Mbit/s.
constexpr int kWindow = 96;
constexpr int kLargestOrder = 8;
// In ordinary frames, until its first packet tells. Few are smaller.
constexpr int kKeyframeSize = 4;
// A neighbor's room for repair is what it can spare in this time.
constexpr Duration kRoomSpan = 200ms;

}  // namespace

template <typename Predicate>
int Backlog::expected(Instant now, Predicate matches) const {
  int packets = 0;
  for (const Order& order : orders_) packets += now < order.expires && matches(order) ? order.count : 0;
  return packets;
}

void Backlog::plan(Instant now, const Range& range) {
  // An order that ran out is remembered for a while: its packets are welcome, but its supplier is not asked.
  std::erase_if(orders_, [&](const Order& order) {
    return order.count == 0 || deficit(order.segment, range) == 0 || now > order.expires + kRoomSpan * 2;
  });
  int window = kWindow - expected(now, [](const Order&) { return true; });
  const SegmentId oldest = std::max(range.from, range.until - store_.segments_in(kMaxDelay));
  for (SegmentId id = oldest; id < range.until && window >= kLargestOrder; ++id) {
    int missing = deficit(id, range) - expected(now, [&](const Order& each) { return each.segment == id; });
    while (missing > 0 && window > 0) {
      const int count = std::min(missing, kLargestOrder);
      if (!order(now, id, count)) break;
      missing -= count;
      window -= count;
    }
  }
}

void Backlog::note_packet(NeighborId from, SegmentId id) {
  const auto order = std::ranges::find_if(orders_, [&](const Order& each) {
    return each.segment == id && each.supplier == from && each.count > 0;
  });
  if (order != orders_.end()) --order->count;
}

void Backlog::handle_refusal(Instant now, NeighborId from, SegmentId id) {
  for (Order& order : orders_) {
    if (order.segment == id && order.supplier == from) order.expires = std::min(order.expires, now);
  }
}

bool Backlog::ordered(SegmentId id, NeighborId from) const {
  return std::ranges::any_of(orders_,
                             [&](const Order& each) { return each.segment == id && each.supplier == from; });
}

// A guess, if no packet has come. A supplier sends no more than the segment has blocks.
int Backlog::deficit(SegmentId id, const Range& range) const {
  if (const HeldSegment* segment = store_.find(id)) return segment->deficit();
  const auto usual = static_cast<int>(store_.stream_rate().bytes_in(store_.interval()) / kPacketBytes) + 1;
  return std::min(usual, kLargestOrder) * (range.keyframe && id == range.from ? kKeyframeSize : 1);
}

std::optional<Duration> Backlog::wait_for(Instant now, const Neighbor& neighbor, SegmentId id,
                                          int count) const {
  const int room = neighbor.offer.repair_room;
  if (room == 0 || !neighbor.holdings.may_have(id) || !neighbors_.takes_orders(now, neighbor))
    return std::nullopt;
  const auto its = [&](const Order& order) { return order.supplier == neighbor.id; };
  const auto failed = [&](const Order& order) { return its(order) && now >= order.expires; };
  const int queued = expected(now, its);
  if ((queued > 0 && queued + count > room) || count > 2 * room || std::ranges::any_of(orders_, failed))
    return std::nullopt;
  if (!neighbors_.seats().available(now, neighbor.id, SeatUse::kBacklog)) return std::nullopt;
  return neighbor.round_trip + kRoomSpan * (queued + count) / room;
}

bool Backlog::order(Instant now, SegmentId id, int count) {
  Neighbor* best = nullptr;
  Duration soonest = Duration::max();
  for (Neighbor* neighbor : neighbors_.all()) {
    const auto wait = wait_for(now, *neighbor, id, count);
    if (!wait || *wait >= soonest) continue;
    best = neighbor;
    soonest = *wait;
  }
  if (best == nullptr || !neighbors_.post(*best, wire::BacklogOrder{id, static_cast<std::uint8_t>(count)}))
    return false;
  orders_.push_back({id, best->id, count, now + soonest + tuning::kRepairMargin + best->liveness.margin()});
  neighbors_.seats().keep(best->id, now + best->round_trip + kRepairSeatHold);
  return true;
}

}  // namespace mixcast
