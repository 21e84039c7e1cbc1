#include "protocol/tracking/client/tracker_client.h"

namespace mixcast {

tracking::Reply TrackerClient::stand_in(Instant now, const tracking::Request& request,
                                        const Address& self) const {
  Reply reply{.token = request.token,
              .sent_us = request.sent_us,
              .edition = edition(),
              .proven = true,
              .heartbeat = 1s,
              .wait = 500ms,
              .time = event_time(now)};
  if (!beacon_ || !reply.time) {
    reply.refusal = tracking::Refusal::kNoOrigin;
  } else {
    if (request.edition < reply.edition) reply.beacon = retelling(now).beacon;
    // We have only our own rung to give.
    reply.rung = presence_.ladder.watched;
    if (!level().ladder.empty()) reply.level = level();
    for (std::size_t i = 0; i < level().rungs.size(); ++i)
      reply.level->rungs[i] = {.price = i + kTopRung < reply.rung ? Level::kUnaffordable : Rate{}};
    if (request.wants_candidates) reply.batch = tracking::Batch{.candidates = {{self, self_}}};
  }
  return reply;
}

}  // namespace mixcast
