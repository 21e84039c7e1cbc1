#pragma once

#include <openssl/types.h>

#include "platform/http/server.h"

namespace mixcast::http {

// Gives OpenSSL's context for the last pair that could be used. Any thread may call it.
using CurrentPair = std::function<std::shared_ptr<SSL_CTX>()>;
// For a server of another protocol. Fails if there has been no such pair.
Result<CurrentPair> follow_certificate(const Certificate& certificate);
// These two hand a pair to another process, which may start during a renewal. The text has the private key.
[[nodiscard]] std::string pair_as_pem(SSL_CTX& context);
void inherit_pair(const Certificate& certificate, const std::string& pem);

}  // namespace mixcast::http
