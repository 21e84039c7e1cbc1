#include "edge/websocket/tunnel_sockets.h"

#include "base/token_bucket.h"
#include "platform/os/system.h"

namespace mixcast {
namespace {

// A browser that uploads nothing sends a few dozen.
constexpr double kMessagesPerSecond = 500;

}  // namespace

// It lasts as long as its WebSocket.
class TunnelSockets::Tunnel final : public http::Receiver {
 public:
  Tunnel(TunnelSockets& owner, const Address& guest, const Address& caller)
      : owner_(owner), guest_(guest), caller_(caller) {}
  ~Tunnel() override {
    owner_.sockets_.erase(guest_);
    owner_.mail_.deliver(guest_, caller_, {});
  }
  void receive(Bytes message) override {
    if (!message.empty() && allowance_.take(host_now(), 1, kMessagesPerSecond))
      owner_.mail_.deliver(guest_, caller_, std::move(message));
  }

 private:
  TunnelSockets& owner_;
  Address guest_;
  Address caller_;
  TokenBucket allowance_;
};

http::Response TunnelSockets::accept(const http::Request& request, const Address& guest) {
  return {.socket = [this, guest, caller = Address{request.from.ip}](std::weak_ptr<http::Stream> socket) {
    sockets_[guest] = std::move(socket);
    return std::make_unique<Tunnel>(*this, guest, caller);
  }};
}

TunnelMail& TunnelSockets::connect_mail(http::Server& server) {
  mail_.send = [this, &server](const Address& to, Bytes message) {
    server.post([this, to, message = std::move(message)]() mutable { send(to, std::move(message)); });
  };
  return mail_;
}

void TunnelSockets::send(const Address& to, Bytes message) {
  const auto found = sockets_.find(to);
  if (const auto socket = found == sockets_.end() ? nullptr : found->second.lock())
    socket->send(std::make_shared<const Bytes>(std::move(message)));
}

}  // namespace mixcast
