#pragma once

#include "lab/sim/webrtc/association.h"
#include "protocol/webrtc/sctp.h"

namespace mixcast::lab {

// Chromium's end of a data channel, in real SCTP. The simulator's Association makes the decisions: its
// window, its acknowledgements and its fragments. This opens the association, and translates the packets.
class SctpChannel {
 public:
  explicit SctpChannel(rtc::Sctp::Send send) : send_(std::move(send)) {}
  SctpChannel(const SctpChannel&) = delete;

  // One end calls it, until the channel is open.
  void begin();
  void abort();
  // Returns the message that the packet completes, or an empty one.
  [[nodiscard]] Bytes receive(Instant now, ByteSpan packet);
  void send(Instant now, ByteView message);
  void tick(Instant now);

  [[nodiscard]] bool is_open() const { return open_; }
  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] std::size_t buffered() const { return association_.buffered(); }

 private:
  void handle_opening(ByteSpan packet);
  void flush();
  void write(const webrtc::Association::Header& header, ByteView bytes);

  rtc::Sctp::Send send_;
  rtc::Sctp answerer_;
  webrtc::Outbox decided_;
  webrtc::Association association_{webrtc::Association::End::kBrowser, decided_, {}};
  webrtc::Sack sack_;  // The other end's latest.
  bool open_ = false;
  bool ended_ = false;
};

}  // namespace mixcast::lab
