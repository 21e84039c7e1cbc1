#include "lab/sim/world.h"

#include "lab/scenario/facts_of.h"
#include "lab/stand_in_crypto.h"

namespace mixcast::lab {
namespace {

// The true time when the source starts: any recent date will do.
constexpr EventTime kEventStart{1'800'000'000s};

EventKey draw_key(const Scenario& scenario, const Crypto& crypto) {
  Random random = random_for(scenario, "event key");
  return crypto.event_key(draw_seed(random));
}

std::vector<Address> tracker_addresses(const Scenario& scenario) {
  std::vector<Address> addresses;
  if (scenario.origin.own_tracker) addresses.push_back(address_of({kOriginHost}));
  for (HostId host = kOriginHost + 1; host <= scenario.origin.trackers; ++host)
    addresses.push_back(address_of({host}));
  return addresses;
}

}  // namespace

World::World(Scenario plan, const Options& options, int threads)
    : rival(find_rival(options.strategy)),
      options(options),
      scenario(std::move(plan)),
      hosts(draw_hosts(scenario)),
      frames(plan_frames(scenario.stream, scenario.duration, scenario.seed)),
      crypto(options.gullible ? gullible_crypto() : stand_in_crypto()),
      key(draw_key(scenario, crypto)),
      trackers(tracker_addresses(scenario)),
      has_browsers(std::ranges::count(hosts, Client::kNative, &Host::client) < std::ssize(hosts)),
      network(scenario, hosts),
      record(facts_of(scenario, options, Mode::kSimulation), threads) {}

EventTime World::wall_clock(HostId host, Duration now) const {
  return kEventStart + now + hosts[host].clock_skew;
}

Seed draw_seed(Random& random) {
  Seed seed;
  for (Writer writer{seed}; writer.room() > 0;) writer.u64(random.next());
  return seed;
}

}  // namespace mixcast::lab
