#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace mixcast::ingest {

// How far `to` is after `from`. SRT's packet numbers have 31 bits.
constexpr std::int32_t packets_between(std::uint32_t from, std::uint32_t to) {
  return static_cast<std::int32_t>((to - from) << 1) >> 1;
}

// Decides when a missing SRT packet will never come. Some senders forget a packet after their latency, and do
// not say so. No time limit tells that from a congested line, on which the packet does come in the end.
//
// So while libsrt asks for the missing packet, we ask for *witnesses*: later packets that we already have.
// Senders resend the oldest first. One that resends witness after witness, and not the missing packet, hears
// us, has room on its line, and no longer has that packet.
class SrtHoleJudge {
 public:
  struct Verdict {
    std::optional<std::uint32_t> ask_for;
    std::optional<std::uint32_t> give_up_before;  // A packet that has come.
  };

  explicit SrtHoleJudge(std::uint32_t first_packet)
      : acknowledged_(first_packet), newest_(first_packet - 1) {}

  // libsrt has told the encoder that this is the first packet that it lacks.
  void handle_ack(std::uint32_t number);
  [[nodiscard]] Verdict handle_data(Instant now, std::uint32_t number);
  [[nodiscard]] std::uint32_t acknowledged() const { return acknowledged_; }

 private:
  // From the first packet after the acknowledgement last moved.
  struct Wait {
    Duration length{};  // Silences count for little.
    Instant next_question;
    std::optional<std::uint32_t> first_witness;
    std::optional<std::uint32_t> witness;  // Asked for, and not yet resent.
    int resent_in_a_row = 0;
  };

  std::uint32_t acknowledged_;
  std::uint32_t newest_;
  Instant last_data_;
  std::optional<Wait> wait_;
};

}  // namespace mixcast::ingest
