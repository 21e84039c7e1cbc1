#include "lab/sim/web/tcp.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "lab/network/drop_tail_queue.h"

namespace mixcast::lab::web {
namespace {

// Two ends with an RTT of 80 ms, and a bottleneck toward the client.
class Path {
 public:
  Path(Rate rate, double loss) : bottleneck_(rate, 200ms), loss_(loss) {}

  void send(std::uint8_t name, std::size_t size) { ends_[0].send(Instant{now_}, {name}, size); }

  // When the client has so many messages, or the limit of a minute.
  Duration run_until(std::size_t messages) {
    for (; received.size() < messages && now_ < 1min; now_ += 1ms) {
      while (!flying_.empty() && flying_.begin()->first <= now_) {
        const auto [to, bytes] = flying_.extract(flying_.begin()).mapped();
        Reader in{ByteView{bytes}.subspan(3)};
        ends_[to].handle_packet(Instant{now_}, in);
      }
      while (const auto message = ends_[1].poll_message()) received.push_back(message->front());
      transmit(0);
      transmit(1);
    }
    return now_;
  }

  Bytes received;

 private:
  void transmit(int from) {
    ends_[from].tick(Instant{now_});
    std::array<std::uint8_t, kMaxDatagram> buffer{};
    while (const auto packet = ends_[from].poll_transmit(Instant{now_}, buffer)) {
      const auto passage = from == 0
                               ? bottleneck_.push(now_, static_cast<int>(packet->size + packet->omitted))
                               : DropTailQueue::Passage{.leaves = now_};
      if (!passage || random_.chance(loss_)) continue;
      flying_.emplace(passage->leaves + 40ms,
                      std::pair{1 - from, Bytes{buffer.begin(), buffer.begin() + packet->size}});
    }
  }

  std::array<Tcp, 2> ends_{Tcp{{}, 1}, Tcp{{}, 1}};
  DropTailQueue bottleneck_;
  double loss_;
  Random random_{1};
  Duration now_{};
  std::multimap<Duration, std::pair<int, Bytes>> flying_;
};

TEST(SimulatedTcp, SlowStartTakesFourFlightsForAKeyframe) {
  Path path{Rate::kbps(1e6), 0};
  path.send(1, 150'000);

  EXPECT_NEAR(to_ms(path.run_until(1)), 40 + 3 * 80, 10);
}

TEST(SimulatedTcp, FillsABottleneck) {
  Path path{Rate::kbps(4000), 0};
  path.send(1, 5'000'000);

  EXPECT_NEAR(to_seconds(path.run_until(1)), 10.8, 0.6);
}

TEST(SimulatedTcp, DeliversEveryMessageInOrderThroughLoss) {
  Path path{Rate::kbps(20'000), 0.05};
  Bytes sent;
  for (std::uint8_t name = 0; name < 100; ++name) path.send(sent.emplace_back(name), name * 100UL);

  path.run_until(sent.size());

  EXPECT_EQ(path.received, sent);
}

}  // namespace
}  // namespace mixcast::lab::web
