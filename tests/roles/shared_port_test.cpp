#include "edge/shared_port.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

struct QuietOrigin final : Node {
  void handle_datagram(Instant, const Datagram&) override {}
  void handle_wakeup(Instant) override {}
  void handle_stop(Instant) override {}
  void note_overhead(Instant, std::size_t bytes) override { overhead += bytes; }
  std::optional<Transmit> poll_transmit(Instant, ByteSpan) override { return std::nullopt; }
  Instant next_wakeup() const override { return kNever; }
  bool finished() const override { return false; }

  std::size_t overhead = 0;
};

TEST(SharedPort, TheOriginIsChargedForWhatItsTrackerSends) {
  const Instant now{1h};
  QuietOrigin origin;
  SharedPort port{origin, Tracker{now, real_crypto(), {}, {}}, Address::v4(1, 1), {}};
  std::array<std::uint8_t, kMaxDatagram> buffer;
  const std::size_t size = tracking::encode({}, tracking::Request{}, buffer);

  port.handle_datagram(now, {Address::v4(2, 2), ByteSpan{buffer}.first(size), now});
  const Transmit reply = port.poll_transmit(now, buffer).value();

  EXPECT_EQ(origin.overhead, reply.size + reply.to.header_bytes());
}

}  // namespace
}  // namespace mixcast
