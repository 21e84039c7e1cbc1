#pragma once

#include <functional>
#include <memory>

#include "base/crypto/crypto.h"
#include "base/node.h"
#include "protocol/webrtc/records.h"

// The server's side of DTLS 1.2, without a socket. OpenSSL makes the handshake, and Records takes over.
namespace mixcast::rtc {

constexpr bool is_dtls(ByteView datagram) {
  return !datagram.empty() && datagram[0] >= 20 && datagram[0] < 64;
}
// The record and handshake types of a ClientHello in the clear.
constexpr bool is_client_hello(ByteView datagram) {
  return datagram.size() > 13 && datagram[0] == 22 && datagram[3] == 0 && datagram[4] == 0 &&
         datagram[13] == 1;
}

// What it is given lasts for the call.
using DatagramSink = std::function<void(ByteView datagram)>;

class DtlsSession {
 public:
  // The other side, for the lab's clients. It checks no certificate. Its first receive(), of nothing, sends
  // the hello.
  static DtlsSession call();
  DtlsSession(DtlsSession&&) noexcept;
  DtlsSession& operator=(DtlsSession&&) noexcept;
  ~DtlsSession();

  // Calls `deliver` with each record's plaintext.
  void receive(ByteView datagram, const DatagramSink& send, const std::function<void(ByteSpan)>& deliver);
  void write(ByteView plaintext, const DatagramSink& send);
  // The same into `buffer`. Returns the record's size, or 0 if there is none.
  [[nodiscard]] std::size_t seal(ByteView plaintext, ByteSpan buffer);
  // Of a datagram's first record: whether its number is a little above the newest, and whether it opens.
  [[nodiscard]] bool may_come_next(ByteView datagram) const;
  [[nodiscard]] bool is_authentic(ByteView datagram) const;
  // Repeats the handshake's last flight, if its answer is overdue by OpenSSL's own clock.
  void resend(const DatagramSink& send);

  [[nodiscard]] bool established() const { return records_.has_value(); }
  [[nodiscard]] bool ended() const { return ended_; }

 private:
  friend class DtlsListener;
  struct State;
  explicit DtlsSession(std::unique_ptr<State> state);

  void advance_handshake(ByteView datagram, const DatagramSink& send);

  // Until the caller's first data shows that it has our last flight.
  std::unique_ptr<State> state_;
  std::optional<Records> records_;
  bool ended_ = false;
};

// Keeps nothing for a caller until it has returned a cookie, and the cookie is shorter than the hello.
class DtlsListener {
 public:
  DtlsListener();
  ~DtlsListener();

  // A session, if the hello shows one of `cookies`. Nothing is computed or sent for it until its first
  // receive(), which may be of nothing. Otherwise the caller is sent the first.
  [[nodiscard]] std::optional<DtlsSession> listen(ByteView hello, const std::array<Tag, 2>& cookies,
                                                  const DatagramSink& send);

 private:
  struct Context;
  std::unique_ptr<Context> context_;
  std::unique_ptr<DtlsSession::State> waiting_;
};

}  // namespace mixcast::rtc
