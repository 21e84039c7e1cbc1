#pragma once

#include "platform/http/connection.h"
#include "platform/http/server.h"

namespace mixcast::http {

// TLS with the certificate, or plain TCP without one. Fails if the files cannot be used.
Result<Connection::MakeTransport> transport_for(const std::optional<Certificate>& certificate);

// How long the calling thread has computed for TLS handshakes so far.
[[nodiscard]] Duration time_in_handshakes();

}  // namespace mixcast::http
