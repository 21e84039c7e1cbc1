#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace mixcast::ingest {

// Congestion control for an SRT sender, which has none of its own. On a line that is too narrow it sends all
// new packets and resends all lost ones, so that the oldest seldom gets through, and nothing can be passed
// on.
//
// So once a loss has outlasted any usual repair, the sender gets a small flow window, and is asked only for
// the packets in it. The window holds eight RTTs of the stream, so it does not slow a line that has room. It
// grows while nothing is overdue, since other traffic may keep the line's queue long.
class SrtWindow {
 public:
  explicit SrtWindow(std::uint32_t first_packet)
      : acknowledged_(first_packet), newest_(first_packet - 1), second_began_(first_packet) {}

  // `timestamp_us` is when the encoder wrote the packet.
  void handle_data(Instant now, std::uint32_t number, std::uint32_t timestamp_us);
  // Of an ACK that libsrt sends. A light one has no RTT.
  void handle_ack(std::uint32_t number, std::optional<Duration> rtt);
  // Whether to send the last ACK again, with the present window: libsrt sends none while it waits. If the end
  // of a window is lost, only a further packet can show that, so silence widens it.
  [[nodiscard]] bool poll_probe(Instant now);

  // In packets, from the acknowledged one on. None while the line has never been congested.
  [[nodiscard]] std::optional<std::int32_t> size() const;

 private:
  std::uint32_t acknowledged_;
  std::uint32_t newest_;
  std::uint32_t second_began_;  // The packet, and its timestamp.
  std::uint32_t second_began_us_ = 0;
  std::int32_t most_per_second_ = 0;
  std::int64_t acks_ = 0;
  Duration least_rtt_ = 1s;
  Instant waiting_since_ = kNever;  // For the acknowledged packet, though a later one has come.
  Instant quiet_since_ = kNever;
  Instant probed_ = kLongAgo;
  double earned_ = 0;
  std::int32_t widened_ = 0;        // By probes.
  std::int32_t probe_packets_ = 0;  // Doubles while the silence lasts.
  bool overdue_ = false;
  bool congested_ = false;
};

}  // namespace mixcast::ingest
