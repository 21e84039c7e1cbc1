#include "lab/machines/shared_clock.h"

#include <poll.h>

namespace mixcast::lab {
namespace {

constexpr Duration kAskPeriod = 50ms;
constexpr Duration kMaxWait = 60s;
constexpr std::size_t kReadingsToSet = 10;

enum Kind { kQuestion, kAnswer };

// Questions are as long as answers, so that the keeper amplifies nothing.
void send(UdpSocket& socket, const Address& to, Kind kind, const ClockReading& reading) {
  Writer writer(socket.send_buffer());
  writer.u8(kind);
  writer.u64(reading.asked.count());
  writer.u64(reading.told.count());
  socket.queue(to, writer.size());
  socket.flush();
}

template <typename Handler>
void receive_for(Duration span, UdpSocket& socket, Kind kind, RunClock clock, Handler handle) {
  for (const Duration until = clock.now() + span; clock.now() < until;) {
    pollfd readable{.fd = socket.fd(), .events = POLLIN};
    poll(&readable, 1, static_cast<int>(std::max(until - clock.now(), 0us) / 1ms + 1));
    for (const Datagram& datagram : socket.receive()) {
      Reader reader(datagram.bytes);
      if (reader.u8() != kind) continue;
      const auto time = [&] { return Duration{static_cast<std::int64_t>(reader.u64())}; };
      const ClockReading reading{.asked = time(), .told = time(), .answered = clock.now()};
      if (reader.ok()) handle(datagram.from, reading);
    }
  }
}

void ask(UdpSocket& socket, const Address& keeper, RunClock clock,
         const std::function<void(const ClockReading&)>& sink) {
  send(socket, keeper, kQuestion, {.asked = clock.now()});
  receive_for(kAskPeriod, socket, kAnswer, clock, [&](const Address& from, const ClockReading& reading) {
    if (from == keeper) sink(reading);
  });
}

template <typename Turn>
Result<std::jthread> repeat_on(const Address& listen, Turn turn) {
  return UdpSocket::bind(listen).map([&](UdpSocket bound) {
    return std::jthread([turn, socket = std::move(bound)](const std::stop_token& stop) mutable {
      make_thread_urgent();
      while (!stop.stop_requested()) turn(socket);
    });
  });
}

}  // namespace

Result<std::jthread> keep_time(const Address& listen, RunClock clock) {
  return repeat_on(listen, [clock](UdpSocket& socket) {
    receive_for(kAskPeriod, socket, kQuestion, clock, [&](const Address& from, const ClockReading& question) {
      send(socket, from, kAnswer, {.asked = question.asked, .told = clock.now()});
    });
  });
}

Result<RunClock> set_clock_by(const Address& keeper) {
  auto socket = UdpSocket::bind(Address::v4(0, 0));
  if (!socket) return tl::unexpected{socket.error()};
  const RunClock own(0s);
  std::vector<ClockReading> readings;
  while (readings.size() < kReadingsToSet) {
    if (own.now() > kMaxWait) return fail("nobody tells the time at {}", keeper.to_string());
    ask(*socket, keeper, own, [&](const ClockReading& reading) { readings.push_back(reading); });
  }
  return RunClock(own.now() + std::ranges::min(readings, {}, &ClockReading::round_trip).offset());
}

Result<std::jthread> watch_clock(const Address& keeper, RunClock clock,
                                 const std::function<void(const ClockReading&)>& sink) {
  return repeat_on(Address::v4(0, 0), [=](UdpSocket& socket) { ask(socket, keeper, clock, sink); });
}

}  // namespace mixcast::lab
