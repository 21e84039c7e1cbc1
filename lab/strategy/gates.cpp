// Gates: standing orders with plain rank gates. A receiver has one slot for each packet of a typical segment:
// "push me a mix of each segment once your rank reaches this gate". A useless packet raises its slot's gate,
// a useful one lowers it a little, and the slot that is filled last moves to whoever could fill it sooner.

#include "lab/strategy/orders.h"

namespace mixcast::lab {
namespace {

constexpr int kSlots = 14;  // Gates count in these parts of a segment too.
constexpr double kRaise = 2;
constexpr double kLower = 0.003;
constexpr double kBookable = 0.82;
constexpr double kOriginBookable = 0.9;
constexpr Duration kStall = 40ms;
constexpr Duration kMovePeriod = 100ms;
constexpr Duration kMoveMargin = 30ms;
constexpr Duration kAgeStep = 16ms;
constexpr Duration kLease = 700ms;

int eighth_of(int part, int whole) { return (8 * part + whole - 1) / whole - 1; }

struct Slot {
  Mate* from = nullptr;
  double gate = 0;
  SegmentId first = 0;
  Duration arrives = 1h;  // The age of its packets.
  Instant filled = kLongAgo;
};

class Gates final : public Orders {
 public:
  explicit Gates(Swarm& swarm) : Orders(swarm, false, kStall) {}

  void handle_note(Instant now, Mate& from, const Note& note) override {
    Orders::handle_note(now, from, note);
    if (note.kind == Note::kRank || note.kind == Note::kHeld) newest_ = std::max(newest_, note.segment);
    if (note.kind == Note::kStand) handle_stand(now, from, note);
    if (note.kind == Note::kOffer) from.offer = note;
    if (note.kind == Note::kDecline && slots_[note.value % kSlots].from == &from) {
      slots_[note.value % kSlots] = {};
      from.offer.segment = 0;
    }
  }

  void handle_packet(Instant now, Mate& from, const HeldSegment& segment, const Note& tag,
                     bool useful) override {
    Orders::handle_packet(now, from, segment, tag, useful);
    newest_ = std::max(newest_, segment.header().id);
    Slot& slot = slots_[tag.value % kSlots];
    if (tag.kind != Note::kPushed || slot.from != &from) return;
    slot.arrives += (now - segment.born() - slot.arrives) * 3 / 10;
    slot.filled = now;
    if (!useful && segment.body()) return;
    slot.gate = std::clamp<double>(slot.gate + (useful ? -kLower : kRaise), 1, kSlots);
    if (!useful) from.post(stand_of(slot), now);
  }

  void handle_gain(Instant now, const HeldSegment& segment, int gain, const Mate* from) override {
    Orders::handle_gain(now, segment, gain, from);
    const int rank = rank_of(segment);
    for (int i = 8 * (rank - gain) / segment.blocks(); i < 8 * rank / segment.blocks(); ++i)
      ages_[i] += (now - segment.born() - ages_[i]) / (ages_[i] == 0ms ? 1 : 5);
    for (Stand& stand : stands_) release(now, stand, segment);
  }

  void tick(Instant now) override {
    Orders::tick(now);
    std::erase_if(stands_, [&](const Stand& stand) { return now > stand.lease; });
    if (swarm_.is_origin || now < next_move_) return;
    next_move_ = now + kMovePeriod;
    for (Slot& slot : slots_) {
      if (slot.from != nullptr && !slot.from->alive(now)) slot = {};
      if (now - slot.filled > 1s) slot.arrives += 50ms;
    }
    const auto vacant = std::ranges::count(slots_, nullptr, &Slot::from);
    for (auto i = std::clamp<std::ptrdiff_t>(vacant, 1, kSlots / 2); i > 0; --i) move_latest(now);
  }

  void describe(Instant now, Mate& to) override {
    std::uint64_t ages = 0;
    for (int i = 0; i < 8; ++i)
      ages |= std::uint64_t(std::min<std::int64_t>((ages_[i] + kAgeStep - 1us) / kAgeStep, 255)) << 8 * i;
    to.post({Note::kOffer, room_for(to), ages}, now);
    for (const Slot& slot : slots_) {
      if (slot.from == &to) to.post(stand_of(slot), now);
    }
  }

  void forget(const Mate& mate) override {
    Orders::forget(mate);
    std::erase_if(stands_, [&](const Stand& stand) { return stand.to == &mate; });
    std::ranges::replace(slots_, &mate, Slot{}, &Slot::from);
  }

 private:
  // A neighbor's slot, which we fill.
  struct Stand {
    Mate* to = nullptr;
    int slot = 0;
    int gate = 0;
    SegmentId first = 0;
    SegmentId until = wire::kNoEnd;
    Instant lease;
    Held served;
  };

  [[nodiscard]] Note stand_of(const Slot& slot) const {
    return {Note::kStand, slot.first,
            static_cast<std::uint64_t>(static_cast<int>(slot.gate) << 8 | (&slot - slots_.data()))};
  }

  [[nodiscard]] int room_for(const Mate& mate) const {
    const double slots =
        Swarm::usable(swarm_.uplink.capacity()).to_kbps() / (swarm_.stream_rate().to_kbps() * 1.1) * kSlots;
    const auto lasting = [](const Stand& stand) { return stand.until == wire::kNoEnd; };
    const int room = static_cast<int>(slots * (swarm_.is_origin ? kOriginBookable : kBookable)) -
                     std::ranges::count_if(stands_, lasting);
    if (!swarm_.is_origin) return std::max(room, 0);
    // The origin deals thinly, so that all its neighbors have something to pass on at once.
    const int share = static_cast<int>(slots * kOriginBookable) / static_cast<int>(swarm_.mates.size()) + 1;
    return std::max<int>(std::min<int>(room, share - std::ranges::count(stands_, &mate, &Stand::to)), 0);
  }

  void handle_stand(Instant now, Mate& from, const Note& note) {
    const int slot = static_cast<int>(note.value & 63);
    const int gate = static_cast<int>(note.value >> 8);
    auto stand = std::ranges::find_if(stands_, [&](const Stand& known) {
      return known.to == &from && known.slot == slot && known.until == wire::kNoEnd;
    });
    if (stand != stands_.end()) {
      gate == 0 ? stand->until = note.segment : stand->gate = gate;
      stand->lease = now + kLease;
    } else if (gate != 0 && (!from.seated || room_for(from) == 0)) {
      from.post({Note::kDecline, 0, note.value & 63}, now);
    } else if (gate != 0) {
      stands_.push_back({&from, slot, gate, note.segment, wire::kNoEnd, now + kLease});
      for (const auto& entry : swarm_.store.from(note.segment)) release(now, stands_.back(), *entry.segment);
    }
  }

  // Segments differ in length, so a segment's packets are dealt over the slots in turn.
  void release(Instant now, Stand& stand, const HeldSegment& segment) {
    const SegmentId id = segment.header().id;
    const int blocks = segment.blocks();
    if (stand.gate > 1 && rank_of(segment) * kSlots < stand.gate * blocks) return;
    if (id < stand.first || id >= stand.until || stand.served.has(id) || !stand.to->alive(now)) return;
    stand.served.add(id);
    const int place = static_cast<int>((stand.slot + id * 7) % kSlots);
    for (int count = (place + 1) * blocks / kSlots - place * blocks / kSlots; count > 0; --count)
      swarm_.jobs.push_back({stand.to, id, std::uint64_t{1} << stand.slot, now, now + 400ms});
  }

  void move_latest(Instant now) {
    Slot& latest = *std::ranges::max_element(
        slots_, {}, [](const Slot& slot) { return slot.from == nullptr ? 2h : slot.arrives; });
    Slot best{.arrives = latest.arrives - kMoveMargin};
    for (Mate& mate : swarm_.mates) {
      if (mate.offer.segment == 0 || !mate.alive(now) || &mate == latest.from) continue;
      const auto held = std::ranges::count(slots_, &mate, &Slot::from);
      const int gate = std::min<int>(2 * held + 1, kSlots);
      const Duration age = static_cast<int>(mate.offer.value >> 8 * eighth_of(gate, kSlots) & 255) * kAgeStep;
      const Duration arrives = age + mate.round_trip / 2 + 20ms;
      if (age > 0ms && arrives < best.arrives)
        best = {&mate, static_cast<double>(gate), newest_ + 2, arrives, now};
    }
    if (best.from == nullptr) return;
    if (latest.from != nullptr)
      latest.from->post({Note::kStand, best.first, stand_of(latest).value & 63}, now);
    latest = best;
    --best.from->offer.segment;
    best.from->post(stand_of(latest), now);
  }

  std::array<Slot, kSlots> slots_;
  std::vector<Stand> stands_;
  std::array<Duration, 8> ages_{};  // When we typically reach each eighth of full rank.
  SegmentId newest_ = 0;
  Instant next_move_ = kLongAgo;
};

}  // namespace

std::unique_ptr<Policy> make_gates(Swarm& swarm) { return std::make_unique<Gates>(swarm); }

}  // namespace mixcast::lab
