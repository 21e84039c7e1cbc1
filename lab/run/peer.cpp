#include "lab/run/peer.h"

#include <unistd.h>

#include "host/hex.h"
#include "host/run_viewer.h"
#include "host/stop.h"
#include "lab/hostile/hostile.h"

namespace mixcast::lab {

Result<> run_peer(const PeerOptions& options, char** argv) {
  const auto channel = from_hex(options.channel);
  const auto listen = Address::parse(options.listen);
  if (!channel || !listen) return fail("--channel or --listen is malformed");
  ViewerConfig config{.channel = *channel};
  for (const std::string& text : options.trackers) {
    const auto tracker = Address::parse(text);
    if (!tracker) return fail("--tracker: {}", tracker.error());
    config.trackers.push_back(*tracker);
  }

  ViewerOptions host{.listen = *listen, .output = options.output, .events = options.events};
  if (const auto life = lifetime(options.behavior)) {
    host.on_stats = [argv, end = host_now() + *life](const ViewerStats&) {
      if (host_now() >= end && !stop_requested()) execv("/proc/self/exe", argv);
    };
  }
  handle_signals();
  return run_viewer(host, behaving(options.behavior, Random(getpid()), std::move(config)));
}

}  // namespace mixcast::lab
