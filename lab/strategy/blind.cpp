// Blind: random mixes, from partial rank on, pushed to any neighbor that has not said "I have it".
// Nobody orders anything, so the only brake on waste is how fast a sender lets itself push.

#include "lab/strategy/swarm.h"

namespace mixcast::lab {
namespace {

constexpr double kLoad = 0.9;  // Of an uplink.
constexpr double kOriginLoad = 0.8;
constexpr double kTrickle = 0.15;        // The chance of one more packet in each tick, once verified,
constexpr double kPartialTrickle = 0.1;  // and just short of that.
constexpr std::size_t kBusyJobs = 6;
constexpr Duration kStale = 150ms;

class Blind final : public Policy {
 public:
  explicit Blind(Swarm& swarm) : swarm_(swarm) {}

  // Each gain is passed on to as many neighbors as the uplink affords, in turn.
  void handle_gain(Instant now, const HeldSegment& segment, int gain, const Mate* from) override {
    const double copies = Swarm::usable(swarm_.uplink.capacity()).to_kbps() / swarm_.stream_rate().to_kbps();
    const double share =
        (swarm_.is_origin ? kOriginLoad : kLoad) * copies / static_cast<double>(swarm_.mates.size());
    for (Mate& mate : swarm_.mates) {
      if (segment.body()) mate.post(rank_note(segment), now);
      if (&mate == from || !mate.alive(now) || !mate.wants(segment.header().id)) continue;
      for (mate.credit += gain * std::min(share, 1.0); mate.credit >= 1; --mate.credit)
        push(now, mate, segment);
    }
  }

  // Then a segment trickles on until the neighbor says stop.
  void tick(Instant now) override {
    if (swarm_.jobs.size() > kBusyJobs) return;
    for (Mate& mate : swarm_.mates) {
      if (!mate.alive(now)) continue;
      for (const auto& [id, segment] : swarm_.store.from(mate.floor)) {
        if (!mate.wants(id)) continue;
        if (swarm_.random.chance(segment->body() ? kTrickle
                                                 : kPartialTrickle * rank_of(*segment) / segment->blocks()))
          push(now, mate, *segment);
      }
    }
  }

 private:
  // The older, the later.
  void push(Instant now, Mate& to, const HeldSegment& segment) {
    swarm_.jobs.push_back({&to, segment.header().id, 1, now + (now - segment.born()), now + kStale});
  }

  Swarm& swarm_;
};

}  // namespace

std::unique_ptr<Policy> make_blind(Swarm& swarm) { return std::make_unique<Blind>(swarm); }

}  // namespace mixcast::lab
