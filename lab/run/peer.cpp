#include "lab/run/peer.h"

#include <poll.h>
#include <unistd.h>

#include "base/crypto/hex.h"
#include "lab/hostile/hostile.h"
#include "lab/strategy/hosts.h"
#include "origin/archive/key_file.h"
#include "platform/os/stop.h"
#include "viewer/run_viewer.h"

namespace mixcast::lab {

Result<> run_peer(const PeerOptions& options, char** argv) {
  const auto listen = Address::parse(options.listen);
  if (!listen) return fail("--listen: {}", listen.error());
  ViewerConfig config;
  for (const std::string& text : options.trackers) {
    const auto tracker = Address::parse(text);
    if (!tracker) return fail("--tracker: {}", tracker.error());
    config.trackers.push_back(*tracker);
  }

  handle_signals();
  const Strategy* rival = find_rival(options.strategy);
  if (rival != nullptr && !options.key.empty()) {
    return read_key_file(options.key).and_then([&](const EventKey& key) {
      return run_rival_origin(
          *rival,
          {.listen = *listen, .data = options.data, .key_file = options.key, .events = options.events},
          {{key, config.trackers, options.delay_ms * 1ms}, Rate::kbps(options.upload_kbps)});
    });
  }

  const auto channel = from_hex(options.channel);
  if (!channel) return fail("--channel is malformed");
  config.channel = *channel;
  config.ticket = options.ticket;
  ViewerOptions host{.listen = *listen, .output = options.output, .events = options.events};
  if (rival != nullptr) return run_rival_viewer(*rival, host, config);
  if (const auto life = lifetime(options.behavior)) {
    host.on_stats = [argv, end = host_now() + *life](const ViewerStats&) {
      if (host_now() < end) return;
      pollfd stop{.fd = stop_fd(), .events = POLLIN};
      if (poll(&stop, 1, kBetweenLives / 1ms) == 0) execv("/proc/self/exe", argv);
    };
  }
  return run_viewer(host, behaving(options.behavior, options.member, Random(getpid()), std::move(config)));
}

}  // namespace mixcast::lab
