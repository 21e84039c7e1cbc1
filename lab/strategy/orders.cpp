#include "lab/strategy/orders.h"

#include <bit>
#include <ranges>

namespace mixcast::lab {
namespace {

constexpr Duration kPatience = 150ms;   // An order that could not be filled in this time is refused.
constexpr Duration kRescueAge = 900ms;  // Older segments go first, with a quarter of the uplink.
constexpr Duration kHeadStart = 200ms;  // Of a receiver with an uplink of kStrong over one with none.
constexpr Rate kStrong = Rate::kbps(8000);
constexpr Duration kStuck = 250ms;
constexpr Duration kExpirySlack = 100ms;
constexpr int kBatch = 3;

Duration packet_time(Rate uplink) { return Swarm::usable(uplink).time_for(kPacketBytes); }

}  // namespace

void Orders::handle_note(Instant now, Mate& from, const Note& note) {
  if (note.kind == Note::kOrder) return accept(now, from, note);
  if (note.kind == Note::kHeld) {
    for (std::uint64_t bits = note.value; bits != 0; bits &= bits - 1) {
      Want* wanted = want(now, note.segment + std::countr_zero(bits));
      if (wanted != nullptr && !std::exchange(wanted->offered, true)) wanted->moved = now;
    }
  }
  Want* wanted = note.kind == Note::kRank || note.kind == Note::kRefuse ? want(now, note.segment) : nullptr;
  if (wanted == nullptr) return;
  if (note.kind == Note::kRefuse) {
    from.busy_until = now + kPatience / 2;
    for (Order& order : wanted->orders) order.slots &= order.from == &from ? ~note.value : ~std::uint64_t{0};
  } else {
    wanted->blocks = static_cast<int>(note.value >> 8);
    std::erase_if(wanted->stuck, [&](const auto& stuck) { return stuck.first == &from; });
    if (!from.held.has(note.segment)) wanted->stuck.emplace_back(&from, note.value & 255);
    if (from.held.has(note.segment) && !std::exchange(wanted->offered, true)) wanted->moved = now;
  }
  plan(now, note.segment, *wanted);
}

void Orders::handle_packet(Instant now, Mate& from, const HeldSegment& segment, const Note& tag,
                           bool useful) {
  const SegmentId id = segment.header().id;
  Want* wanted = want(now, id);
  if (wanted == nullptr) return void(wants_.erase(id));
  wanted->blocks = segment.blocks();
  if (useful && tag.kind == Note::kPushed) wanted->moved = now;
  if (useful) wanted->told_stuck = std::min(wanted->told_stuck, now - 260ms);
  if (tag.kind != Note::kOrdered) return;
  const std::uint64_t slot = std::uint64_t{1} << tag.value % 64;
  wanted->received |= slot;
  for (Order& order : wanted->orders) {
    if (order.from != &from || (order.slots & slot) == 0) continue;
    order.slots &= ~(2 * slot - 1);  // Slots are filled in order, so the lower ones were lost.
    order.deadline = now + 30ms + 3 * packet_time(from.uplink);
  }
  plan(now, id, *wanted);
}

void Orders::handle_gain(Instant now, const HeldSegment& segment, int /*gain*/, const Mate* /*from*/) {
  if (!segment.body()) return;
  // Adverts that few are waiting for ride on other datagrams.
  const bool lazy = stall_ > 0ms || swarm_.uplink.capacity() < kStrong * 0.5;
  for (Mate& mate : swarm_.mates) {
    if (!mate.wants(segment.header().id)) continue;
    mate.post(rank_note(segment), now + (lazy ? 40ms : 0ms));
  }
}

void Orders::tick(Instant now) {
  if (swarm_.floor == wire::kNoEnd || wants_.size() > 512) wants_.clear();
  wants_.erase(wants_.begin(), wants_.lower_bound(swarm_.floor));
  refuse_what_must_wait(now);
  for (auto& [id, wanted] : wants_ | std::views::reverse) {
    plan(now, id, wanted);
    // Gates can wait for each other in a circle. Then whoever is ahead must give from partial rank.
    if (stall_ == 0ms || now - wanted.moved < kStuck || now - wanted.told_stuck < 300ms) continue;
    const HeldSegment* segment = swarm_.store.find(id);
    wanted.told_stuck = now;
    for (Mate& mate : swarm_.mates) {
      if (segment != nullptr && mate.wants(id)) mate.post(rank_note(*segment), now + 20ms);
    }
  }
}

void Orders::forget(const Mate& mate) {
  for (auto& [id, wanted] : wants_) {
    std::erase_if(wanted.orders, [&](const Order& order) { return order.from == &mate; });
    std::erase_if(wanted.stuck, [&](const auto& stuck) { return stuck.first == &mate; });
  }
}

Orders::Want* Orders::want(Instant now, SegmentId id) {
  const HeldSegment* segment = swarm_.store.find(id);
  if (id < swarm_.floor || (segment != nullptr && segment->body())) return nullptr;
  return &wants_.try_emplace(id, Want{.moved = now}).first->second;
}

std::vector<Orders::Option> Orders::options(Instant now, SegmentId id, Want& want, int rank) {
  std::vector<Option> found;
  const auto consider = [&](Mate& mate, int most) {
    if (most > 0 && mate.alive(now) && now >= mate.busy_until)
      found.push_back({&mate, most, mate.round_trip});
  };
  for (Mate& mate : swarm_.mates) consider(mate, mate.held.has(id) ? coding::kMaxBlocks : 0);
  if (found.empty() && want.orders.empty() && !want.stuck.empty()) {
    const auto ahead = std::ranges::max(want.stuck, {}, &std::pair<Mate*, int>::second);
    std::erase(want.stuck, ahead);
    consider(*ahead.first, ahead.second - rank);
  }
  return found;
}

void Orders::plan(Instant now, SegmentId id, Want& want) {
  std::erase_if(want.orders, [&](const Order& order) {
    return order.slots == 0 || now > order.deadline || !order.from->alive(now);
  });
  if (now - want.moved < stall_) return;
  std::uint64_t taken = 0;
  for (const Order& order : want.orders) taken |= order.slots;
  const HeldSegment* segment = swarm_.store.find(id);
  const int rank = segment != nullptr ? rank_of(*segment) : 0;
  // A first packet tells the number of blocks, if no advert has.
  int need = (want.blocks > 0 ? want.blocks : 1) - rank - std::popcount(taken);
  if (need <= 0) return;
  if (plain_) taken |= want.received;

  std::vector<Option> holders = options(now, id, want, rank);
  // For one deficit and convex costs, greedy gives the min-cost flow.
  while (need > 0 && !holders.empty()) {
    const int batch = std::min(need, kBatch);
    Option& best = *std::ranges::min_element(holders, {}, [&](const Option& option) {
      return option.most == 0 ? Duration::max() : option.done + batch * packet_time(option.mate->uplink);
    });
    if (best.most == 0) break;
    for (int i = 0; i < batch && best.most > 0; ++i, --best.most, --need) {
      best.done += packet_time(best.mate->uplink);
      best.slots |= ~taken & (taken + 1);
      taken |= best.slots;
    }
  }
  for (const Option& option : holders) {
    if (option.slots == 0) continue;
    option.mate->post({Note::kOrder, id, option.slots}, now);
    want.orders.push_back({option.mate, option.slots, now + option.mate->round_trip + kPatience + 40ms});
  }
}

void Orders::accept(Instant now, Mate& from, const Note& order) {
  const HeldSegment* segment = swarm_.store.find(order.segment);
  if (segment == nullptr || !from.seated || (plain_ && !segment->body()))
    return from.post({Note::kRefuse, order.segment, order.value}, now);
  // Far behind all that is urgent, and the further the older.
  Instant turn = kNever - (segment->born() - kLongAgo) -
                 kHeadStart * std::min(from.uplink, kStrong).bits_per_second / kStrong.bits_per_second;
  if (now - segment->born() > kRescueAge && rescued_until_ < now + 200ms) {
    rescued_until_ = std::max(rescued_until_, now) +
                     4 * std::popcount(order.value) * packet_time(swarm_.uplink.capacity());
    turn = now;
  }
  swarm_.jobs.push_back(
      {&from, order.segment, order.value, turn, now + kPatience + kExpirySlack, Note::kOrdered, plain_});
  refuse_what_must_wait(now);
}

void Orders::refuse_what_must_wait(Instant now) {
  std::ranges::stable_sort(swarm_.jobs, {}, &Job::turn);
  const Duration each = packet_time(swarm_.uplink.capacity());
  Instant free = now;
  for (Job& job : swarm_.jobs) {
    std::uint64_t rest = job.slots;
    const bool sure = job.tag != Note::kOrdered || job.turn == kLongAgo;
    for (; rest != 0 && (sure || free + each <= job.expires - kExpirySlack); rest &= rest - 1) free += each;
    if (rest != 0) job.to->post({Note::kRefuse, job.segment, rest}, now);
    job.slots &= ~rest;
  }
  std::erase_if(swarm_.jobs, [](const Job& job) { return job.slots == 0; });
}

std::unique_ptr<Policy> make_pull(Swarm& swarm) { return std::make_unique<Orders>(swarm, true, 0ms); }
std::unique_ptr<Policy> make_whole(Swarm& swarm) { return std::make_unique<Orders>(swarm, false, 0ms); }

}  // namespace mixcast::lab
