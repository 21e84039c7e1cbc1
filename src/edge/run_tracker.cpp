#include "edge/run_tracker.h"

#include "platform/net/loop.h"
#include "protocol/webrtc/gateway.h"

namespace mixcast {

// The kernel takes over 3 us for a datagram, and a tracker in a join storm sends 280,000 a second.
constexpr int kSendThreads = 3;

Result<> run_tracker(const TrackerOptions& options) {
  claim_priority();
  Tracker tracker{host_now(),
                  real_crypto(),
                  {.channel = options.channel, .wall_clock = wall_clock(), .credential = options.credential},
                  fresh_seed()};
  return run_tracker(options, tracker);
}

Result<> run_tracker(const TrackerOptions& options, Tracker& tracker) {
  return UdpSocket::bind(options.listen).map([&](UdpSocket socket) {
    socket.answer_from_address_asked();
    rtc::Gateway gateway{tracker, real_crypto(), kTrackerChannels, fresh_seed(),
                         std::bind_front(&Tracker::counts_in, &tracker)};
    Loop loop{socket, gateway, {.send_threads = kSendThreads}};
    SecondTicker ticker;
    while (!tracker.finished()) {
      loop.turn(ticker.next());
      if (options.is_done && options.is_done()) break;
      const Instant now = host_now();
      if (!ticker.take(now)) continue;
      tracker.set_wall_clock(host_now(), wall_clock());
      if (options.each_second) options.each_second(now, tracker);
    }
  });
}

}  // namespace mixcast
