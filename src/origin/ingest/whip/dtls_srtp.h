#pragma once

#include <openssl/types.h>

#include <memory>

#include "base/bytes.h"
#include "origin/ingest/whip/sdp.h"

struct srtp_ctx_t_;  // NOLINT(readability-identifier-naming): libsrtp's name.

namespace mixcast::ingest::whip {

// One publisher's DTLS handshake, and the SRTP that it gives the keys for (RFC 5764). It has no socket.
// Each has a fresh certificate, since the key of the mesh's certificate is public.
class DtlsSrtp {
 public:
  explicit DtlsSrtp(const Offer& offer);

  [[nodiscard]] std::string fingerprint() const;
  // For each datagram of DTLS, and every few milliseconds with none. Returns one to send, which may be empty.
  Result<Bytes> advance(ByteView datagram);
  [[nodiscard]] bool is_established() const { return incoming_ != nullptr; }
  // By the publisher.
  [[nodiscard]] bool is_closed() const;
  // The datagram that tells the publisher.
  [[nodiscard]] Bytes close();

  // Both work in place, and say whether the packet can be used.
  [[nodiscard]] bool decrypt(Bytes& packet);
  [[nodiscard]] bool encrypt_rtcp(Bytes& packet);

 private:
  Result<> take_keys();
  [[nodiscard]] Bytes take_output();

  std::string expected_fingerprint_;
  std::shared_ptr<SSL> dtls_;
  std::shared_ptr<srtp_ctx_t_> incoming_;
  std::shared_ptr<srtp_ctx_t_> outgoing_;
};

}  // namespace mixcast::ingest::whip
