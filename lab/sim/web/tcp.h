#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "base/node.h"

namespace mixcast::lab::web {

// No protocol on UDP begins with this byte.
inline constexpr std::uint8_t kTcp = 0x04;
constexpr bool is_tcp(ByteView packet) { return packet[0] == kTcp; }

// One end of a simulated TCP connection, with Linux's initial window, RACK loss detection and CUBIC's
// decrease. Every packet crosses the network, and so competes with the mesh for the same buffers.
//
// It carries messages. Each takes as many bytes as the real one, but holds only what the model needs.
class Tcp {
 public:
  // A host has one port, so a connection has a number, which its client chooses.
  Tcp(const Address& peer, std::uint16_t number) : peer_(peer), number_(number) {}

  // `content` must fit in one packet.
  void send(Instant now, Bytes content, std::size_t size);
  // Discards what is unsent, and resets the other end.
  void abort();
  // `packet` is past the connection's number. Returns whether it carried data.
  bool handle_packet(Instant now, Reader& packet);
  void tick(Instant now);
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  [[nodiscard]] std::optional<Bytes> poll_message();

  [[nodiscard]] bool closed() const { return closed_; }
  // For how long the oldest unacknowledged message has waited.
  [[nodiscard]] Duration backlog(Instant now) const;
  // For how long packets have been in flight without any being acknowledged.
  [[nodiscard]] Duration stalled_for(Instant now) const { return flight_.empty() ? 0ms : now - progress_; }

 private:
  struct Packet {
    Bytes content;  // Only in a message's first.
    std::size_t size = 0;
    bool ends_message = false;
    bool acked = false;
    Instant queued;
  };
  struct InFlight {
    std::uint32_t sequence = 0;
    Instant sent;
  };

  void handle_ack(Instant now, Reader& packet);
  void handle_data(Reader& packet);
  void detect_losses(Instant now);
  void write_data(Instant now, Writer& out, Transmit& transmit);
  [[nodiscard]] bool has_data() const;
  [[nodiscard]] bool is_acked(std::uint32_t sequence) const;

  Address peer_;
  std::uint16_t number_;
  bool closed_ = false;
  bool owes_reset_ = false;

  std::deque<Packet> unacked_;
  std::uint32_t first_unacked_ = 0;
  std::uint32_t next_unsent_ = 0;
  std::set<std::uint32_t> lost_;
  std::map<std::uint32_t, InFlight> flight_;  // By transmission, so a repeat has a number of its own.
  std::uint32_t transmissions_ = 0;
  std::uint32_t newest_acked_ = 0;
  double window_ = 10;
  double threshold_ = 1e9;
  bool window_limited_ = false;
  bool probe_due_ = false;
  int timeouts_ = 0;
  std::optional<Duration> rtt_;
  Duration latest_rtt_{};
  Instant progress_;
  Instant reduced_ = kLongAgo;

  std::map<std::uint32_t, Packet> arrived_;
  std::uint32_t next_expected_ = 0;
  Bytes partial_;
  std::deque<Bytes> messages_;
  std::vector<std::uint32_t> recent_;  // Transmissions that the next acknowledgement names.
  int unacknowledged_ = 0;
};

}  // namespace mixcast::lab::web
