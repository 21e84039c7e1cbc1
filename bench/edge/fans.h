#pragma once

#include <sys/socket.h>

#include <map>

#include "bench/edge/data_channel.h"
#include "edge/http/stream_frames.h"
#include "platform/net/socket_address.h"
#include "protocol/mesh/viewer.h"
#include "protocol/webrtc/signals.h"

namespace mixcast {

// One client of a real edge.
class Fan {
 public:
  virtual ~Fan() = default;
  // It never blocks. Returns how many segments from the edge have played since the last call.
  virtual int turn(Instant now) = 0;
};

// The real Viewer, as in a phone that uploads nothing and can reach only servers.
class Phone final : public Fan {
 public:
  Phone(Instant now, SSL_CTX* context, const Address& from, const ChannelId& channel, const Address& tracker)
      : context_(context),
        socket_(UdpSocket::bind(from).value()),
        viewer_(now, real_crypto(),
                {.channel = channel,
                 .trackers = {tracker},
                 .max_upload = Rate{},
                 .held_back = [](const Address&) { return 0; }},
                fresh_seed()) {
    viewer_.set_reaches_browsers(false);
  }

  int turn(Instant now) override {
    for (std::size_t count = UdpSocket::kBatch; count == UdpSocket::kBatch;) {
      const auto datagrams = socket_.receive();
      count = datagrams.size();
      for (const Datagram& datagram : datagrams) receive(now, datagram);
    }
    if (now >= viewer_.next_wakeup()) viewer_.handle_wakeup(now);
    std::array<std::uint8_t, kMaxDatagram> buffer{};
    while (const auto out = viewer_.poll_transmit(now, buffer)) {
      if (!out->to.browser)
        channels_.try_emplace(out->to, context_, socket_, out->to)
            .first->second.send(ByteView{buffer}.first(out->size));
    }
    for (auto& [server, channel] : channels_) channel.tick(now);
    socket_.flush();
    int played = 0;
    while (const auto event = viewer_.poll_event()) played += std::holds_alternative<Played>(*event);
    return viewer_.trackers().edge() ? played : 0;
  }

 private:
  void receive(Instant now, const Datagram& datagram) {
    DataChannel& channel = channels_.at(datagram.from);
    const bool was_open = channel.is_open();
    channel.handle_datagram(now, datagram.bytes, [&](ByteSpan message) {
      if (!rtc::is_signal(message))
        viewer_.handle_datagram(now, {datagram.from, message, std::min(datagram.arrived, now)});
    });
    if (channel.is_open() && !was_open) viewer_.note_channel_open(now, datagram.from);
  }

  SSL_CTX* context_;
  UdpSocket socket_;
  Viewer viewer_;
  std::map<Address, DataChannel> channels_;
};

// Reads the HTTP stream over TLS, and asks again a second after a refusal. It checks no signature.
class StreamReader final : public Fan {
 public:
  StreamReader(SSL_CTX* context, const Address& from, const Address& server, const std::string& path)
      : context_(context),
        from_(from),
        server_(server),
        request_("GET " + path + " HTTP/1.1\r\nHost: edge\r\n\r\n") {}

  int turn(Instant now) override {
    if (!ssl_ && now >= retry_at_) connect();
    if (!ssl_) return 0;
    int result = asked_ ? 1 : SSL_write(ssl_.get(), request_.data(), static_cast<int>(request_.size()));
    asked_ = result > 0;
    thread_local std::array<char, 16384> piece;
    while (result > 0) {
      result = SSL_read(ssl_.get(), piece.data(), piece.size());
      unread_.append(piece.data(), std::max(result, 0));
    }
    const bool failed =
        SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ && !SSL_want_write(ssl_.get());
    if (!failed && (in_body_ || !unread_.starts_with("HTTP/1.1 5"))) return take_segments();
    ERR_clear_error();
    ssl_.reset();
    socket_ = {};
    retry_at_ = now + 1s;
    return 0;
  }

 private:
  void connect() {
    socket_ = Fd{::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
    const SocketAddress from = to_socket_address(from_, true);
    const SocketAddress to = to_socket_address(server_, true);
    MIXCAST_CHECK(::bind(socket_.get(), &from.any, sizeof from.v4) == 0);
    std::ignore = ::connect(socket_.get(), &to.any, sizeof to.v4);
    ssl_.reset(SSL_new(context_), SSL_free);
    SSL_set_fd(ssl_.get(), socket_.get());
    SSL_set_connect_state(ssl_.get());
    unread_.clear();
    asked_ = in_body_ = false;
  }

  int take_segments() {
    if (const std::size_t head = in_body_ ? std::string::npos : unread_.find("\r\n\r\n");
        head != std::string::npos) {
      unread_.erase(0, head + 4);
      in_body_ = true;
    }
    int segments = 0;
    while (in_body_ && unread_.size() >= 4) {
      const std::uint32_t head = Reader{bytes_of(unread_)}.u32();
      if (unread_.size() < 4 + (head >> 8)) break;
      segments += static_cast<stream::FrameType>(head & 0xff) == stream::FrameType::kSegment;
      unread_.erase(0, 4 + (head >> 8));
    }
    return segments;
  }

  SSL_CTX* context_;
  Address from_;
  Address server_;
  std::string request_;
  Fd socket_;
  std::shared_ptr<SSL> ssl_;
  std::string unread_;
  Instant retry_at_ = kLongAgo;
  bool asked_ = false;
  bool in_body_ = false;
};

}  // namespace mixcast
