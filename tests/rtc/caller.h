#pragma once

#include <openssl/ssl.h>

#include <memory>

#include "base/node.h"
#include "tests/rtc/packets.h"

namespace mixcast::rtc {

// A DTLS client in a browser's place.
struct Caller {
  explicit Caller(const Address& from, const char* curves = "X25519:P-256") : address(from) {
    SSL_set1_groups_list(ssl.get(), curves);
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_options(ssl.get(), SSL_OP_NO_QUERY_MTU);
    SSL_set_mtu(ssl.get(), 1200);
    SSL_set_connect_state(ssl.get());
    SSL_do_handshake(ssl.get());
  }

  Bytes take_output() {
    Bytes datagram(BIO_pending(SSL_get_wbio(ssl.get())));
    BIO_read(SSL_get_wbio(ssl.get()), datagram.data(), static_cast<int>(datagram.size()));
    return datagram;
  }
  void receive(ByteView datagram) {
    BIO_write(SSL_get_rbio(ssl.get()), datagram.data(), static_cast<int>(datagram.size()));
    Bytes packet(kMaxDatagram);
    const int size = SSL_read(ssl.get(), packet.data(), kMaxDatagram);
    if (size <= 0) return;
    for (const TestChunk& chunk : chunks_of(ByteView{packet}.first(size))) {
      if (chunk.type == kDataChunk) messages.emplace_back(chunk.value.begin() + 12, chunk.value.end());
    }
  }
  [[nodiscard]] Address as_browser() const { return {address.ip, address.port, true}; }

  Address address;
  static inline const std::shared_ptr<SSL_CTX> context{SSL_CTX_new(DTLS_client_method()), SSL_CTX_free};
  std::shared_ptr<SSL> ssl{SSL_new(context.get()), SSL_free};
  std::uint32_t tsn = 1;
  std::vector<Bytes> messages;
};

}  // namespace mixcast::rtc
