#pragma once

#include <map>

#include "lab/client/sctp_channel.h"
#include "lab/sim/webrtc/basic_tab.h"
#include "protocol/webrtc/dtls.h"

namespace mixcast::lab {

// A browser whose connections speak real STUN, DTLS and SCTP, to unchanged servers and to others like it.
// They share one port. Its ICE checks are not signed, so it cannot call a real browser. Its RTP packets have
// the real size, but are not encrypted a second time.
class RealTab final : public webrtc::BasicTab {
 public:
  using BasicTab::BasicTab;

  void handle_datagram(Instant now, const Datagram& datagram) override;

 private:
  struct Connection {
    Connection(webrtc::Outbox& outbox, Instant first_packet);

    Instant repeat_at;  // The last packet of its opening, or ICE's check.
    std::optional<Gathering> gathering;
    Address peer;
    bool leads = false;
    std::uint16_t far_id = 0;  // As the browser at the other end numbers it.
    rtc::DatagramSink wire;
    std::optional<rtc::DtlsSession> dtls;
    SctpChannel sctp;
  };

  void dial(Id id, const Address& host) override;
  void create(Id id, std::span<const Address> stun) override;
  void connect(Id id, const std::string& answer) override;
  void send(Id id, ByteView message) override;
  bool send_rtp(Id id, ByteView message) override;
  void close(Id id) override;
  [[nodiscard]] std::size_t buffered(Id id) const override { return connections_.at(id).sctp.buffered(); }
  void tick() override;
  [[nodiscard]] std::optional<Id> any_connection() const override;

  void handle_stun(const Datagram& datagram);
  void handle_dtls(Id id, Connection& connection, ByteView datagram);
  void end_gathering(Id id, Connection& connection);
  void repeat(Id id, Connection& connection);

  std::map<Id, Connection> connections_;
};

}  // namespace mixcast::lab
