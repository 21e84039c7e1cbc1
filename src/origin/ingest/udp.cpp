#include "origin/ingest/listeners.h"
#include "origin/ingest/rtp_payload.h"
#include "origin/ingest/socket.h"
#include "platform/os/backlog.h"

namespace mixcast::ingest {
namespace {

// UDP has no connections: the publisher is whoever sent first, until it falls silent.
class UdpPublisher {
 public:
  explicit UdpPublisher(Stage& stage) : stage_(stage) {}

  void receive(const Address& from, ByteView datagram) {
    if (!turn_ || from != sender_) {
      if (host_now() < next_claim_) return;
      auto turn = stage_.claim("UDP from " + from.to_string(), nullptr);  // It drops itself.
      if (!turn) {
        next_claim_ = host_now() + 1s;  // One refusal a second, not one a datagram.
        return;
      }
      turn_ = std::move(turn);
      if (std::exchange(sender_, from) == from) turn_->resume(std::exchange(stream_, {}));
    }
    turn_->write(turn_->is_in_mid_packet() ? datagram : without_rtp_header(datagram));
  }

  void expect_more(bool waits) {
    if (turn_) turn_->expect_more(waits);
  }

  void drop_if_silent() {
    if (!turn_ || !turn_->silent()) return;
    stream_ = turn_->take_stream();
    turn_.reset();
  }
  [[nodiscard]] const Address& sender() const { return sender_; }

 private:
  Stage& stage_;
  std::unique_ptr<Stage::Turn> turn_;
  Address sender_;
  Stage::Stream stream_;  // Of its last turn. Datagrams need not end where packets do.
  Instant next_claim_;
};

[[noreturn]] void receive_forever(const Fd& port, Stage& stage) {
  limit_silence(port, 1s);
  UdpPublisher publisher{stage};
  Bytes buffer(65'536);
  for (;;) {
    SocketAddress from{};
    socklen_t from_size = sizeof from;
    const ssize_t size = recvfrom(port.get(), buffer.data(), buffer.size(), 0, &from.any, &from_size);
    // After a pause of ours, the publisher's datagrams may still be waiting.
    const bool none_waits = recv(port.get(), nullptr, 0, MSG_PEEK | MSG_DONTWAIT) < 0;
    if (none_waits && (size < 0 || to_address(from) != publisher.sender())) publisher.drop_if_silent();
    if (size > 0) publisher.receive(to_address(from), ByteView{buffer}.first(static_cast<std::size_t>(size)));
    // It may have waited for the origin meanwhile. Others must not put off an End.
    publisher.expect_more(size > 0 && to_address(from) == publisher.sender() && unread_bytes(port.get()) > 0);
  }
}

}  // namespace

Result<Listener> listen_udp(const Address& address, Stage& stage) {
  return open_udp_input(address).map([&](const std::shared_ptr<Fd>& port) -> Listener {
    return [port, &stage] { receive_forever(*port, stage); };
  });
}

}  // namespace mixcast::ingest
