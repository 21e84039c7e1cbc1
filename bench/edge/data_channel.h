#pragma once

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>

#include "platform/net/udp_socket.h"
#include "protocol/webrtc/sctp.h"
#include "protocol/webrtc/stun.h"
#include "tests/rtc/packets.h"

namespace mixcast {

// A browser's end of a data channel to a server: ICE's checks, DTLS and SCTP. It has no congestion window, so
// it suits only a client that uploads no video.
class DataChannel {
 public:
  DataChannel(SSL_CTX* context, UdpSocket& socket, const Address& server)
      : context_(context), socket_(socket), server_(server) {}

  // Until the channel is open, only the newest message is kept.
  void send(ByteView message) {
    if (!open_) return waiting_.assign(message.begin(), message.end());
    sctp_.send_message(message, writer());
  }

  void handle_datagram(Instant now, ByteView datagram, const rtc::Sctp::Deliver& deliver) {
    if (rtc::is_stun(datagram)) return ssl_ ? void() : begin_dtls(now);
    if (!ssl_) return;
    const bool was_secure = is_secure();
    BIO_write(SSL_get_rbio(ssl_.get()), datagram.data(), static_cast<int>(datagram.size()));
    std::array<std::uint8_t, kMaxDatagram> packet{};
    const int size = SSL_read(ssl_.get(), packet.data(), kMaxDatagram);
    if (size > 0) return handle_sctp(now, ByteSpan{packet}.first(size), deliver);
    ERR_clear_error();
    flush();
    if (is_secure() && !was_secure) write(rtc::init_packet(1));
  }

  void tick(Instant now) {
    if (now < next_check_) return;
    next_check_ = now + (open_ ? kCheckPeriod : kResend);
    if (ssl_ && now - heard_ > kSilence) {
      ssl_.reset();
      open_ = false;
    }
    if (open_ || !ssl_) return check_path();
    if (is_secure()) return write(rtc::init_packet(1));
    DTLSv1_handle_timeout(ssl_.get());
    flush();
  }

  [[nodiscard]] bool is_open() const { return open_; }

 private:
  static constexpr Duration kResend = 250ms;
  static constexpr Duration kCheckPeriod = 2500ms;
  static constexpr Duration kSilence = 8s;

  [[nodiscard]] bool is_secure() const { return SSL_is_init_finished(ssl_.get()) != 0; }
  rtc::Sctp::Send writer() {
    return [this](ByteView packet) { write(packet); };
  }

  void check_path() {
    std::array<std::uint8_t, 100> request{};
    Writer out{request};
    // The last word begins its integrity, which a server does not look at.
    for (const std::uint32_t word : {0x0001'0050U, 0x2112a442U, 1U, 2U, 3U, 0x0008'0014U})
      rtc::write_be32(out, word);
    std::ranges::copy(request, socket_.send_buffer().begin());
    socket_.queue(server_, request.size());
  }

  void begin_dtls(Instant now) {
    heard_ = now;
    ssl_.reset(SSL_new(context_), SSL_free);
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_mtu(ssl_.get(), 1200);
    DTLS_set_timer_cb(ssl_.get(), [](SSL*, unsigned last_us) { return std::max(2 * last_us, 200'000U); });
    SSL_connect(ssl_.get());
    flush();
  }

  void handle_sctp(Instant now, ByteSpan packet, const rtc::Sctp::Deliver& deliver) {
    heard_ = now;
    if (!std::exchange(open_, true)) {
      // Sctp is an answering side, so it is made to believe that the server has begun.
      Bytes init = rtc::init_packet(1);
      sctp_ = {};
      sctp_.handle_packet(
          init, [](ByteView) {}, deliver);
      if (!waiting_.empty()) send(std::exchange(waiting_, {}));
      return;
    }
    sctp_.handle_packet(packet, writer(), deliver);
    if (sctp_.unacknowledged() >= 2) sctp_.acknowledge(writer());
  }

  void write(ByteView packet) {
    SSL_write(ssl_.get(), packet.data(), static_cast<int>(packet.size()));
    flush();
  }
  void flush() {
    const int size = BIO_read(SSL_get_wbio(ssl_.get()), socket_.send_buffer().data(), kMaxDatagram);
    if (size > 0) socket_.queue(server_, size);
  }

  SSL_CTX* context_;
  UdpSocket& socket_;
  Address server_;
  std::shared_ptr<SSL> ssl_;
  rtc::Sctp sctp_;
  Bytes waiting_;
  Instant next_check_ = kLongAgo;
  Instant heard_ = kLongAgo;
  bool open_ = false;
};

}  // namespace mixcast
