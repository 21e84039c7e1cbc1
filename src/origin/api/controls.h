#pragma once

#include <atomic>

#include "origin/api/ingest_remote.h"
#include "origin/api/settings_store.h"
#include "origin/api/webhooks.h"
#include "origin/failover/heartbeat.h"

namespace mixcast::api {

// What passes between the API and the origin's loop. Each order names the event or the term that it is for,
// so one that is late or repeated does nothing.
class Orders {
 public:
  void end(EventNumber event) {
    const std::scoped_lock lock{mutex_};
    end_of_ = std::max(end_of_, event);
  }
  [[nodiscard]] bool ends(EventNumber event) const {
    const std::scoped_lock lock{mutex_};
    return end_of_ >= event;
  }

  void ask(standby::Request request, Term term) {
    const std::scoped_lock lock{mutex_};
    request_ = request;
    term_ = term;
  }
  [[nodiscard]] standby::Request take_request(Term term) {
    const std::scoped_lock lock{mutex_};
    const standby::Request request = std::exchange(request_, standby::Request::kNone);
    return term == term_ ? request : standby::Request::kNone;
  }

 private:
  mutable std::mutex mutex_;
  EventNumber end_of_ = 0;
  standby::Request request_ = standby::Request::kNone;
  Term term_ = 0;
};

// How far this server has come with its event.
enum class Phase { kStarting, kOpen, kEnded };

// What the API acts on. It lasts as long as the process.
struct Controls {
  const bool has_next_event = false;  // Otherwise the process runs only one.
  Webhooks webhooks;
  IngestRemote ingest;
  Orders orders;
  std::atomic<Phase> phase = Phase::kStarting;
  // It has lately listened for partners without a pause, and none was in a later event. That holds until
  // then.
  std::atomic<Instant> in_step_until = kLongAgo;
  standby::Worker worker;  // For calls to `ingest`.
  std::unique_ptr<SettingsStore> store;
};

}  // namespace mixcast::api
