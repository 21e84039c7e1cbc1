#pragma once

#include <functional>
#include <string>

#include "base/address.h"
#include "origin/ingest/stage.h"
#include "platform/http/certificate.h"

namespace mixcast::ingest {

// Serves encoders from a port that is already open. It never returns.
using Listener = std::function<void()>;

Result<Listener> listen_rtmp(const Address& address, http::CurrentPair tls, Stage& stage);
// Callers that give `stream_id`, unless that is empty, are heard however many others call.
Result<Listener> listen_srt(const Address& address, std::string stream_id, Stage& stage);
struct SrtCall {
  Address encoder;
  std::string passphrase;  // Empty is the stream key.
  std::string stream_id;
  int latency_ms = 0;
};
// For an encoder or a gateway that listens. It calls again whenever it has no connection.
Listener call_srt(SrtCall call, Stage& stage);
// Offers come by HTTP, and media by UDP, to the same port number.
Result<Listener> listen_whip(const Address& address, const std::optional<http::Certificate>& tls,
                             Stage& stage);
// `senders` is a SenderList. Without one, none may have a public address, unless it sends to a multicast
// group.
Result<Listener> listen_udp(const Address& address, const std::string& senders, Stage& stage);

}  // namespace mixcast::ingest
