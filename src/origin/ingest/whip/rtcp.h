#pragma once

#include "origin/ingest/whip/rtp.h"

// What a receiver of RTP reads and says (RFC 3550 and 4585). Each function that writes appends to a compound
// packet.
namespace mixcast::ingest::whip {

constexpr bool is_rtcp(ByteView datagram) {
  return datagram.size() > 1 && datagram[1] >= 192 && datagram[1] < 224;
}

// It ties a track's timestamps to the sender's clock.
struct SenderReport {
  std::uint32_t source = 0;
  std::uint64_t clock = 0;  // Seconds, with 32 bits of fraction.
  std::uint32_t timestamp = 0;
};

[[nodiscard]] std::vector<SenderReport> read_sender_reports(ByteView compound);

// What has come of one track. The sender learns its losses and the RTT from the reports.
class Reception {
 public:
  // Not for retransmissions.
  void note(const RtpPacket& packet);
  void note(Instant now, const SenderReport& report);
  void write_report(Instant now, Bytes& out);
  void write_nack(std::span<const std::uint16_t> missing, Bytes& out) const;
  void write_keyframe_request(Bytes& out) const;

  [[nodiscard]] std::optional<std::uint32_t> source() const { return source_; }
  // The latest of this track.
  [[nodiscard]] std::optional<SenderReport> report() const;

 private:
  std::optional<std::uint32_t> source_;
  // By source, since a track's first report may come before its first packet.
  std::map<std::uint32_t, std::pair<Instant, SenderReport>> reports_;
  std::int64_t highest_ = 0;
  std::int64_t lost_ = 0;
  std::int64_t reported_highest_ = 0;
  std::int64_t reported_lost_ = 0;
};

// A compound packet must begin with a report.
void write_empty_report(Bytes& out);

// Tells when each packet came (transport-wide congestion control). A browser sets its bitrate by that.
class Arrivals {
 public:
  void note(Instant now, std::uint16_t transport_number);
  // Nothing if none has come since the last time. Chromium ignores it unless it names one of its own sources.
  void write(std::uint32_t source, Bytes& out);

 private:
  std::optional<std::int64_t> next_;
  std::map<std::int64_t, Instant> arrivals_;
  std::uint8_t count_ = 0;
};

}  // namespace mixcast::ingest::whip
