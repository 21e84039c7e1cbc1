#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/node.h"

namespace mixcast::rtc {
namespace sctp {
class Packet;
}

// The largest packet, which leaves room in a datagram for DTLS's header, nonce and tag.
inline constexpr std::size_t kMaxSctpPacket = (kMaxDatagram - 13 - 8 - 16) / 4 * 4;

// As much of SCTP (RFC 9260, 3758) as one data channel needs that is unordered, never resent, and agreed on
// beforehand as stream 0. It is the answering side, and runs inside DTLS.
//
// It departs from the RFCs on purpose. It has no congestion window, and it acknowledges the highest number
// seen, so that the browser's window never sees a loss. Both ends' pacers govern what they send, as on UDP.
// With a standard stack, 0.5% loss holds packets back for seconds: see journal/data-channels.md.
class Sctp {
 public:
  // What these are given lasts for the call.
  using Send = std::function<void(ByteView packet)>;
  using Deliver = std::function<void(ByteSpan message)>;

  // False if it is malformed. Messages longer than kMaxDatagram are dropped.
  bool handle_packet(ByteSpan packet, const Send& send, const Deliver& deliver);
  // Does nothing before the browser has begun the association.
  void send_message(ByteView message, const Send& send);
  [[nodiscard]] static bool takes_one_packet(std::size_t message_size);
  // For when no message has left that could carry the acknowledgement.
  void acknowledge(const Send& send);

  // DATA chunks that have come since the last acknowledgement.
  [[nodiscard]] int unacknowledged() const { return unacknowledged_; }
  // Whether it holds parts of a message, of up to 8 kB together.
  [[nodiscard]] bool has_fragments() const { return !fragments_.empty(); }
  void drop_fragments() { fragments_.clear(); }
  [[nodiscard]] bool ended() const { return ended_; }

 private:
  using Tsn = std::uint32_t;  // Transmission sequence number: one for each DATA chunk.

  struct Fragment {
    Tsn tsn = 0;
    std::uint8_t flags = 0;
    Bytes bytes;
  };

  void handle_init(Reader& in, const Send& send);
  void handle_data(std::uint8_t flags, ByteSpan chunk, const Deliver& deliver);
  void handle_sack(Reader& in);
  void note_received(Tsn tsn);
  void reassemble(Fragment fragment, const Deliver& deliver);
  void add_acknowledgements(sctp::Packet& packet);

  std::optional<std::uint32_t> peer_tag_;
  Tsn next_tsn_ = 1;
  Tsn received_ = 0;
  std::optional<Tsn> abandoned_;  // The browser is to be told to wait for nothing up to here.
  int unacknowledged_ = 0;
  bool ended_ = false;
  std::vector<Fragment> fragments_;  // The newest few.
};

}  // namespace mixcast::rtc
