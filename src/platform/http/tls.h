#pragma once

#include "platform/http/connection.h"
#include "platform/http/server.h"

namespace mixcast::http {

// TLS with the certificate, or plain TCP without one. Fails if the files cannot be used.
Result<Connection::MakeTransport> transport_for(const std::optional<Certificate>& certificate);

}  // namespace mixcast::http
