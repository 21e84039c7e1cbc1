#include "tracker/tracker_client.h"

namespace mixcast {

std::size_t TrackerClient::stand_in(Instant now, ByteView datagram, const Address& self,
                                    ByteSpan buffer) const {
  const std::optional<tracking::Message> message = tracking::decode(channel_, datagram);
  const auto* request = message ? std::get_if<tracking::Request>(&*message) : nullptr;
  if (request == nullptr || request->leaving) return 0;
  Reply reply{.token = request->token,
              .sent_us = request->sent_us,
              .edition = edition(),
              .proven = true,
              .heartbeat = 1s,
              .wait = 500ms,
              .time = event_time(now)};
  if (!beacon_ || !reply.time) {
    reply.refusal = tracking::Refusal::kNoOrigin;
  } else {
    if (request->edition < reply.edition) reply.beacon = retelling(now).beacon;
    if (request->wants_candidates) reply.batch = tracking::Batch{.candidates = {{self, self_}}};
  }
  return tracking::encode(channel_, reply, buffer);
}

}  // namespace mixcast
