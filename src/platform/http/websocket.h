#pragma once

#include "platform/http/message.h"

// A streamed body as the binary messages of a WebSocket (RFC 6455), in one direction. A browser has only six
// connections for HTTP/1.1 to a server, and a WebSocket takes none of them.
namespace mixcast::http::websocket {

// The head that accepts a request with this Sec-WebSocket-Key.
[[nodiscard]] std::string acceptance(std::string_view key);
// What goes before a payload of that size.
[[nodiscard]] std::shared_ptr<const Bytes> message_head(std::uint64_t size);

}  // namespace mixcast::http::websocket
