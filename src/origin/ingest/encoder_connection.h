#pragma once

#include <openssl/types.h>

#include <memory>

#include "platform/os/system.h"

namespace mixcast::ingest {

// A blocking TCP connection, with or without TLS.
class EncoderConnection {
 public:
  explicit EncoderConnection(Fd socket) : socket_(std::move(socket)) {}

  // Before the first read, which then shakes hands as the server.
  void use_tls(SSL_CTX& context);
  // As recv(): 0 at the end, and -1 with errno.
  [[nodiscard]] ssize_t read(ByteSpan into);
  [[nodiscard]] bool read_all(ByteSpan into);
  bool write(ByteView bytes);
  [[nodiscard]] bool has_unread() const;
  [[nodiscard]] const Fd& socket() const { return socket_; }

 private:
  Fd socket_;
  std::shared_ptr<SSL> tls_;
};

}  // namespace mixcast::ingest
