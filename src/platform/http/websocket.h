#pragma once

#include "platform/http/connection.h"
#include "platform/http/message.h"

// A streamed body as the binary messages of a WebSocket (RFC 6455), in one direction. A browser has only six
// connections for HTTP/1.1 to a server, and a WebSocket takes none of them.
namespace mixcast::http::websocket {

// The head that accepts a request with this Sec-WebSocket-Key.
[[nodiscard]] std::string acceptance(std::string_view key);
[[nodiscard]] std::shared_ptr<const Bytes> message(ByteView payload);
// The client has nothing to say but goodbye, so whatever it sends closes the connection.
Task close_at_first_word(std::shared_ptr<Connection> connection);

}  // namespace mixcast::http::websocket
