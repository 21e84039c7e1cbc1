#pragma once

#include "lab/sim/webrtc/congestion_window.h"
#include "lab/sim/webrtc/packets.h"

namespace mixcast::lab::webrtc {

// One end of an open data channel: Chromium's, or that of src/protocol/webrtc/sctp.h, which has no window and
// hides losses.
class Association {
 public:
  enum class End { kBrowser, kNativeHost };
  enum Flags : std::uint8_t {
    kFirst = 1,
    kLast = 2,
    kAcknowledgeAtOnce = 4,
    kAcknowledges = 8,
    kBeganInLastPacket = 16
  };

  // Of a simulated packet. The chunk's bytes follow.
  struct Header {
    Sack sack;  // Only with kAcknowledges.
    std::uint32_t abandoned = 0;
    std::uint32_t number = 0;  // 0 if there is no chunk.
    std::uint8_t flags = 0;

    static Header read(Reader& in);
  };

  // `overhead`: of DTLS and SCTP, for each packet.
  Association(End end, Outbox& outbox, const Route& route, std::size_t overhead = kSctpOverhead)
      : end_(end), outbox_(outbox), route_(route), overhead_(overhead) {}

  // Of `about`, only `omitted` and `coded` are used.
  void send(Instant now, ByteView message, const Transmit& about = {});
  // `in` is past the kind and the connection. Returns the message that the packet completes, or an empty one.
  [[nodiscard]] Bytes receive(Instant now, Reader& in);
  [[nodiscard]] Bytes receive(Instant now, const Header& header, ByteView bytes);
  // Every 20 ms.
  void tick(Instant now);
  // As Chromium's bufferedAmount, it falls only when nothing is left.
  [[nodiscard]] std::size_t buffered() const { return buffered_; }

 private:
  struct Chunk {
    Bytes bytes;
    std::size_t size = 0;  // With what is omitted.
    std::uint8_t flags = 0;
    bool coded = false;

    // Removes its first so many bytes.
    [[nodiscard]] Chunk split_off(std::size_t head);
  };

  void flush(Instant now);
  void write(const Chunk& chunk, std::uint32_t number);
  void note_received(Instant now, std::uint32_t number, bool urgent);

  End end_;
  Outbox& outbox_;
  Route route_;
  std::size_t overhead_;

  std::vector<Chunk> waiting_;
  std::size_t buffered_ = 0;
  std::uint32_t last_sent_ = 0;
  std::uint32_t told_abandoned_ = 0;
  CongestionWindow window_;

  Sack received_;
  Instant acknowledge_at_ = kNever;
  Bytes first_half_;
  std::uint32_t first_half_number_ = 0;
};

}  // namespace mixcast::lab::webrtc
