#include "origin/ingest/encoder_connection.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "platform/os/backlog.h"
#include "platform/os/pipe.h"

namespace mixcast::ingest {

void EncoderConnection::use_tls(SSL_CTX& context) {
  tls_ = {SSL_new(&context), SSL_free};
  // RTMP's own framing shows whether a message was cut short.
  SSL_set_options(tls_.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_set_fd(tls_.get(), socket_.get());
  SSL_set_accept_state(tls_.get());
}

ssize_t EncoderConnection::read(ByteSpan into) {
  if (!tls_) return TEMP_FAILURE_RETRY(recv(socket_.get(), into.data(), into.size(), 0));
  for (;;) {
    ERR_clear_error();
    errno = 0;
    const int count = SSL_read(tls_.get(), into.data(), static_cast<int>(into.size()));
    if (count > 0) return count;
    if (SSL_get_error(tls_.get(), count) == SSL_ERROR_ZERO_RETURN) return 0;
    if (errno == 0) errno = EPROTO;
    if (errno != EINTR) return -1;
  }
}

bool EncoderConnection::read_all(ByteSpan into) {
  while (!into.empty()) {
    const ssize_t count = read(into);
    if (count <= 0) return false;
    into = into.subspan(count);
  }
  return true;
}

bool EncoderConnection::write(ByteView bytes) {
  return tls_ ? SSL_write(tls_.get(), bytes.data(), static_cast<int>(bytes.size())) > 0
              : write_all(socket_.get(), bytes);
}

bool EncoderConnection::has_unread() const {
  return unread_bytes(socket_.get()) > 0 || (tls_ && SSL_pending(tls_.get()) > 0);
}

}  // namespace mixcast::ingest
