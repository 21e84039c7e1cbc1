// When a TrackerClient asks for candidates, and what its requests say.
#include "protocol/tracking/client/tracker_client.h"

namespace mixcast {

using namespace tracking;

// In a channel, each costs the tracker an acknowledgement too.
constexpr Duration kBrowserRetry = 700ms;
// Quick retries outlast an ordinary network cut. Then they slow down.
constexpr int kQuickAsks = 200;
constexpr int kQuickAsksWhileFed = 3;
constexpr Duration kSlowRetry = 1s;

void TrackerClient::ask(Instant now) {
  const std::size_t start = random_.below(sessions_.size());
  TrackerSession* chosen = nullptr;
  for (std::size_t i = 0; i < sessions_.size() && !chosen && asks_ == 0 && joined_; ++i) {
    TrackerSession& session = sessions_[(start + i) % sessions_.size()];
    if (session.responsive()) chosen = &session;
  }
  for (TrackerSession& session : sessions_) {
    if (!chosen || chosen == &session) session.ask_for_candidates();
  }
  ++asks_;
  last_unanswered_ = heard_ < last_ask_ ? last_ask_ : kNever;
  last_ask_ = now;
  echo_asks_ = false;
}

Instant TrackerClient::next_ask() const {
  if (!wanting_) return kNever;
  if (asks_ == 0) return may_ask_;
  Duration quick = reaches_browsers_ ? kBrowserRetry : kQuickRetry;
  Duration patient = kSlowRetry;
  for (const TrackerSession& session : sessions_) {
    quick = std::max(quick, std::min<Duration>(session.round_trip() * 5 / 4, kSlowRetry));
    patient = std::max(patient, session.heartbeat() / 2);
  }
  // If the stream still comes, it is the trackers that are gone, and the whole audience is waiting for them.
  if (rescheduled_ - last_birth_ < kFedFor) return last_ask_ + (asks_ < kQuickAsksWhileFed ? quick : patient);
  return last_ask_ + (asks_ < kQuickAsks ? quick : kSlowRetry);
}

Request TrackerClient::request_for(Instant now, TrackerSession& session) {
  Request request{.id = self_,
                  .edition = edition(),
                  .leaving = leaving_,
                  .reach = reach(),
                  .mapped_port = mapped_port(),
                  .presence = presence_,
                  .sought = sought_};
  request.lan_port = lan_port_;
  request.start = extras().start;
  request.viewing = extras().viewing;
  if (beacon_ && session.has_cookie() && (session.lacks_clock() || session.edition() < edition())) {
    request.retelling = retelling(now);
    request.receipt = highest_receipt();
  } else if (session.owes_receipt()) {
    request.receipt = receipts_->earlier;
  }
  const bool was_ignored = !session.matcher().answered();
  session.complete(now, request);
  wallet_.complete(now, session, request);
  // Our cookie may no longer hold, and in a forged flood the origin's own tracker has new ones only for
  // these.
  request.padded |= session.address() == origin_ && was_ignored && !reaches_browsers_;
  return request;
}

Retelling TrackerClient::retelling(Instant now) const {
  return {{*beacon_, beacon_signature_}, clock_.latest(now)};
}

}  // namespace mixcast
