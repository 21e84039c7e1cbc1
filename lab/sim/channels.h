#pragma once

#include <deque>
#include <map>

#include "base/node.h"
#include "base/random.h"

namespace mixcast::lab {

// A simulated browser's data channels, as its sender feels them: when each datagram reaches the line.
//
// A channel takes some round trips to open, and keeps only the newest datagram meanwhile. Toward another
// browser it then has Chromium's SCTP window: ten packets at first, slow start while it is full, halved to no
// fewer than four by a loss. The window's losses are drawn here, at the line's rate, and are not the very
// packets that the network drops. So it does not feel an overflowing modem. Nor are there timeouts, or the
// browser's own threads.
class Channels {
 public:
  // The most of a message that one packet holds, and what each packet has around it.
  static constexpr int kPacketPayload = 1160;
  static constexpr int kPacketOverhead = 28 + 37 + 28;

  struct Waiting {
    Transmit transmit;
    Bytes bytes;
  };

  Channels(Random random, double loss) : random_(random), loss_(loss) {}

  void send(Duration now, Duration round_trip, const Transmit& transmit, ByteView bytes);
  // The other side has opened the channel.
  void note_received(Duration now, const Address& from);
  [[nodiscard]] std::optional<Waiting> take_due(Duration now);
  [[nodiscard]] Duration next_due() const { return due_.empty() ? Duration::max() : due_.begin()->first; }
  [[nodiscard]] std::size_t held_back(const Address& to) const;

  static int packets_for(std::size_t bytes) { return bytes > kPacketPayload ? 2 : 1; }

 private:
  using Queue = std::multimap<Duration, Waiting>;

  struct Unacknowledged {
    Duration answered{};
    double packets = 0;
    bool lost = false;
  };
  struct Channel {
    Duration opens{};
    Duration last_sent{};
    std::size_t held_back = 0;
    double window = 10;
    double threshold = 1e9;
    double in_flight = 0;
    Duration recovered{};
    std::deque<Unacknowledged> sent;
  };

  [[nodiscard]] Duration pass_window(Channel& channel, Duration now, Duration round_trip, std::size_t bytes);
  static void acknowledge(Channel& channel, Duration round_trip);

  Random random_;
  double loss_;
  std::map<Address, Channel> channels_;
  Queue due_;
};

}  // namespace mixcast::lab
