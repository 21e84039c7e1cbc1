#pragma once

#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/units.h"

namespace mixcast::ingest::whip {

struct RtpPacket {
  int payload_type = 0;
  bool marker = false;
  std::uint16_t sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t source = 0;
  std::optional<std::uint16_t> transport_number;  // It counts the packets of all tracks.
  Bytes payload;                                  // Without padding.
  bool follows_loss = false;                      // RtpQueue sets it.
  bool may_begin = false;                         // A track may begin with its timestamp.
};

// RFC 3550. `transport_number_id` names that header extension.
[[nodiscard]] std::optional<RtpPacket> parse_rtp(ByteView bytes, int transport_number_id);
// The packet that a retransmission carries (RFC 4588). Nothing for mere padding.
[[nodiscard]] std::optional<RtpPacket> unwrap_rtx(RtpPacket packet);

// The number nearest to `near` that has these low 16 bits.
constexpr std::int64_t extend(std::uint16_t number, std::int64_t near) {
  return near + static_cast<std::int16_t>(number - near);
}

// Puts one track's packets in order. It waits `patience` for one that is missing. The first number is random,
// so at first that includes those before the lowest that has come.
class RtpQueue {
 public:
  explicit RtpQueue(Duration patience) : patience_(patience) {}

  void add(Instant now, RtpPacket packet);
  // With kNever, it waits for nothing more.
  [[nodiscard]] std::optional<RtpPacket> poll(Instant now);
  // Those to ask for now.
  [[nodiscard]] std::vector<std::uint16_t> poll_missing(Instant now);

 private:
  struct Arrival {
    Instant at;
    RtpPacket packet;
  };

  [[nodiscard]] bool has_the_first() const;

  Duration patience_;
  std::optional<std::int64_t> next_;  // Once one has been polled.
  std::map<std::int64_t, Arrival> waiting_;
  std::map<std::int64_t, Instant> asked_;
};

}  // namespace mixcast::ingest::whip
