#pragma once

#include "platform/http/chunk_queue.h"
#include "platform/http/framing.h"

namespace mixcast::http {

struct WebSocketHooks {
  std::function<void()> opened;
  // Returns for how long the client is not listened to.
  std::function<Duration(Bytes)> received;
};

// Answers the request for a WebSocket, and serves that until it fails or closes, or `outgoing` ends.
Task serve_websocket(Connection& connection, const RequestHead& head, ChunkQueue& outgoing,
                     const WebSocketHooks& hooks);

}  // namespace mixcast::http
