#include "host/run_tracker.h"

#include "host/loop.h"
#include "host/parallel_sender.h"

namespace mixcast {

Result<> run_tracker(const TrackerOptions& options) {
  return UdpSocket::bind(options.listen).map([&](UdpSocket socket) {
    Tracker tracker{
        host_now(), real_crypto(), {.channel = options.channel, .wall_clock = wall_clock()}, fresh_seed()};
    ParallelSender sender{tracker, socket};
    Loop loop{socket, sender};
    SecondTicker ticker;
    while (!tracker.finished()) {
      loop.turn(ticker.next());
      const Instant now = host_now();
      if (ticker.take(now) && options.each_second) options.each_second(now, tracker);
    }
  });
}

}  // namespace mixcast
