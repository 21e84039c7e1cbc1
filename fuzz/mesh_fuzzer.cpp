// A small event in which any neighbor may turn hostile, and may have kept all the traffic of a rehearsal.
// Nobody crashes or spins, or ends before the event does. Whatever is played is exact, in order, and has no
// gap that was not reported.
#include <map>

#include "edge/tracker/tracker.h"
#include "fuzz/harness/network.h"
#include "lab/stand_in_crypto.h"
#include "protocol/mesh/origin.h"
#include "protocol/mesh/viewer.h"
#include "protocol/wire/codec.h"

using namespace mixcast;
using fuzz::Network;

namespace {

constexpr EventTime kWallClock{500'000h};
// A whole number of turns of a header's clock earlier, so that its packets look fresh.
constexpr EventTime kRehearsal = kWallClock - 100 * 65'536ms;
constexpr Duration kDelay = 700ms;
constexpr Duration kFrame = 100ms;
constexpr int kViewers = 4;
constexpr Rate kOriginUplink = Rate::kbps(900);  // Too little for all, so that viewers must relay.

using Published = std::map<SegmentId, Bytes>;

class Watcher {
 public:
  Watcher(const ChannelId& channel, std::uint8_t seed)
      : viewer(Network::kStart, lab::stand_in_crypto(), {channel, {Network::address(0)}}, {seed}) {}

  void check(const Published& published, bool over) {
    while (const auto event = viewer.poll_event()) {
      MIXCAST_CHECK(over || !std::holds_alternative<Ended>(*event));
      if (const auto* played = std::get_if<Played>(&*event)) {
        MIXCAST_CHECK(played->segment.media == published.at(played->segment.id));
        pass(published, played->segment.id, played->segment.id);
      } else if (const auto* skipped = std::get_if<Skipped>(&*event); skipped && last_) {
        pass(published, skipped->from, skipped->to);
      }
    }
    (void)viewer.take_stats();
  }

  Viewer viewer;

 private:
  void pass(const Published& published, SegmentId from, SegmentId to) {
    MIXCAST_CHECK(from <= to);
    MIXCAST_CHECK(!last_ || (from > *last_ && published.upper_bound(*last_) == published.lower_bound(from)));
    last_ = to;
  }

  std::optional<SegmentId> last_;
};

void publish_frame(Instant now, Origin& origin, Published& published) {
  const bool keyframe = published.size() % 4 == 0;
  const Bytes media(188 * (keyframe ? 40 : 1 + published.size() % 16),
                    static_cast<std::uint8_t>(published.size()));
  const Segment segment = origin.number({now, keyframe, media.size(), media});
  published[segment.id] = media;
  origin.publish(now, segment);
}

void run_event(Network& network, EventTime wall_clock, Duration encoder_comes) {
  const Crypto& crypto = lab::stand_in_crypto();
  const EventKey key = crypto.event_key({});
  // Tokens and cookies are new in each event.
  const std::uint8_t first_seed = wall_clock == kRehearsal ? 11 : 1;
  Tracker tracker{network.now(), crypto, {key.channel, wall_clock}, {first_seed}};
  Origin origin{network.now(),
                crypto,
                {{key, {Network::address(0)}, kDelay, wall_clock}, kOriginUplink},
                {first_seed, 1}};
  network.add(tracker);
  network.add(origin);
  std::deque<Watcher> watchers;
  for (int i = 0; i < kViewers; ++i)
    network.add(watchers.emplace_back(key.channel, first_seed + 2 + i).viewer);

  Published published;
  const auto step = [&](bool over) {
    network.run_for(kFrame);
    for (Watcher& watcher : watchers) watcher.check(published, over);
  };
  for (; encoder_comes > 0ms; encoder_comes -= kFrame) step(false);
  for (int frame = 0, after_script = 0; frame < 60 && after_script < 10; ++frame) {
    if (origin.ready()) publish_frame(network.now(), origin, published);
    step(false);
    after_script += network.script_is_done();
  }
  origin.end_event(network.now());
  for (Duration left = kDelay; left >= 0ms; left -= kFrame) step(true);
}

// What the trackers said, and the coded packets.
std::vector<fuzz::Packet> rehearse() {
  std::vector<fuzz::Packet> kept;
  Network network{{}};
  network.wiretap = [&](const fuzz::Packet& packet) {
    wire::Packet said;
    const ByteView bytes = packet.bytes;
    const bool coded =
        linking::parse_header(bytes) &&
        wire::parse(bytes.first(bytes.size() - kLinkTagBytes).subspan(kLinkHeaderBytes), said) &&
        !said.messages.empty() && std::holds_alternative<wire::Coded>(said.messages.back());
    if (coded || is_tracker_datagram(bytes)) kept.push_back(packet);
  };
  run_event(network, kRehearsal, 0s);
  return kept;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const std::vector<fuzz::Packet> rehearsal = rehearse();
  Network network{{data, size}, rehearsal};
  run_event(network, kWallClock, size % 2 * 3s);
  return 0;
}
