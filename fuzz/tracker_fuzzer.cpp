// A tracker, the origin's announcer and a few clients, each of which sees the others turn hostile.
#include "edge/tracker/tracker.h"

#include "fuzz/harness/network.h"
#include "lab/scenario/tickets.h"
#include "lab/stand_in_crypto.h"
#include "protocol/tracking/announcer/announcer.h"
#include "protocol/tracking/client/tracker_client.h"

using namespace mixcast;
using fuzz::Driven;
using fuzz::Network;

namespace {

constexpr EventTime kWallClock{500'000h};
constexpr PeerId kOrigin{100};

void use(Instant now, Announcer& announcer) {
  while (announcer.poll_introduction() || announcer.poll_warning()) continue;
  if (announcer.first_segment()) (void)announcer.event_time(now);
  (void)announcer.audience(now);
}

void use(Instant now, TrackerClient& client, Random& random) {
  while (const auto news = client.poll_news()) {
    if (const auto* retry = std::get_if<RetryLater>(&*news)) MIXCAST_CHECK(retry->after <= 5s);
  }
  // The one thing that the origin signs.
  if (client.beacon()) MIXCAST_CHECK(client.beacon()->origin == kOrigin && client.beacon()->delay == 1s);
  (void)client.origin();
  if (client.event_time(now) && random.chance(0.3))
    client.note_birth(now, kWallClock + (now - Network::kStart));
  if (random.chance(0.3)) client.want_candidates(now);
  if (random.chance(0.5)) client.miss_origin(now);
  if (random.chance(0.2))
    client.set_presence({.receiving = true, .spare_lanes = static_cast<int>(random.below(3))});
  if (random.chance(0.005)) client.leave(now);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const Crypto& crypto = lab::stand_in_crypto();
  const EventKey key = crypto.event_key({});
  const std::vector trackers = {Network::address(0), Network::address(1)};
  Network network{{data, size}};
  const Instant start = network.now();

  Tracker first{start, crypto, {.channel = key.channel, .wall_clock = kWallClock, .max_viewers = 64}, {1}};
  Tracker second{start, crypto, {.channel = key.channel, .wall_clock = kWallClock, .max_viewers = 64}, {2}};
  const AnnouncerConfig event{
      .key = key, .trackers = trackers, .delay = 1s, .wall_clock = kWallClock, .own_tickets = size % 4 >= 2};
  Driven<Announcer> announcer{start, crypto, event, kOrigin, Seed{3}};
  for (Node* node : std::initializer_list<Node*>{&first, &second, &announcer}) network.add(*node);
  std::deque<Driven<TrackerClient>> clients;
  for (std::uint8_t i = 4; i < 7; ++i) {
    network.add(clients.emplace_back(start, crypto, key.channel, trackers, PeerId{i}, Seed{i}));
    clients.back().part.set_ticket(lab::ticket_for(crypto, key, i / 2));  // Two share one.
  }
  clients.back().part.keep_to_one_tracker(start);

  Random random{1};
  std::optional<Driven<Announcer>> restarted;
  for (int step = 0, after_script = 0; step < 100 && after_script < 10; ++step) {
    network.run_for(200ms);
    // For half of the scripts, both trackers die and the origin restarts.
    if (step == 3 && size % 2 == 1) {
      for (Tracker* tracker : {&first, &second}) tracker->handle_stop(network.now());
      network.replace(2, restarted.emplace(network.now(), crypto, event, kOrigin, Seed{7}));
    }
    use(network.now(), restarted ? restarted->part : announcer.part);
    for (auto& client : clients) use(network.now(), client.part, random);
    after_script += network.script_is_done();
  }
  return 0;
}
