#pragma once

#include "platform/http/connection.h"
//
#include <boost/asio/ssl/context.hpp>

namespace mixcast::http {

// A context for servers, as yet without a certificate.
[[nodiscard]] std::shared_ptr<asio::ssl::context> new_context();
[[nodiscard]] std::unique_ptr<Transport> tls_transport(tcp::socket& socket,
                                                       std::shared_ptr<asio::ssl::context> context);

// How long the calling thread has computed for TLS handshakes so far.
[[nodiscard]] Duration time_in_handshakes();

}  // namespace mixcast::http
