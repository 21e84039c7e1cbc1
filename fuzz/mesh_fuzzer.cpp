// A small event in which any neighbor may turn hostile. Nobody crashes or spins, and whatever is played is
// exact, in order, and has no gap that was not reported.
#include <map>

#include "fuzz/harness/network.h"
#include "lab/stand_in_crypto.h"
#include "mesh/origin.h"
#include "mesh/viewer.h"
#include "tracker/tracker.h"

using namespace mixcast;
using fuzz::Network;

namespace {

constexpr EventTime kWallClock{500'000h};
constexpr Duration kDelay = 700ms;
constexpr Duration kFrame = 100ms;
constexpr int kViewers = 4;
constexpr Rate kOriginUplink = Rate::kbps(900);  // Too little for all, so that viewers must relay.

using Published = std::map<SegmentId, Bytes>;

class Watcher {
 public:
  Watcher(const ChannelId& channel, std::uint8_t seed)
      : viewer(Network::kStart, lab::stand_in_crypto(), {channel, {Network::address(0)}}, {seed}) {}

  void check(const Published& published) {
    while (const auto event = viewer.poll_event()) {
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

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const Crypto& crypto = lab::stand_in_crypto();
  const EventKey key = crypto.event_key({});
  Network network{{data, size}};
  Tracker tracker{network.now(), crypto, {key.channel, kWallClock}, {1}};
  Origin origin{
      network.now(), crypto, {{key, {Network::address(0)}, kDelay, kWallClock}, kOriginUplink}, {2}};
  network.add(tracker);
  network.add(origin);
  std::deque<Watcher> watchers;
  for (int i = 0; i < kViewers; ++i) network.add(watchers.emplace_back(key.channel, 3 + i).viewer);

  Published published;
  const auto step = [&] {
    network.run_for(kFrame);
    for (Watcher& watcher : watchers) watcher.check(published);
  };
  for (int frame = 0, after_script = 0; frame < 60 && after_script < 10; ++frame) {
    if (origin.ready()) publish_frame(network.now(), origin, published);
    step();
    after_script += network.script_is_done();
  }
  origin.end_event(network.now());
  for (Duration left = kDelay; left >= 0ms; left -= kFrame) step();
  return 0;
}
