#pragma once

#include <atomic>

#include "origin/api/admissions.h"
#include "origin/api/event_store.h"
#include "origin/api/ingest_remote.h"
#include "origin/api/orders.h"
#include "origin/api/reports.h"
#include "origin/api/settings_store.h"
#include "origin/api/webhooks.h"

namespace mixcast::api {

// How far this server has come with its event.
enum class Phase { kStarting, kOpen, kEnded };

// What the API acts on. It lasts as long as the process.
struct Controls {
  const bool has_next_event = false;  // Otherwise the process runs only one.
  Webhooks webhooks;
  Reports reports;
  IngestRemote ingest;
  std::optional<Admissions> admissions;  // With partners. Only the store's thread judges them.
  Orders orders;
  std::atomic<Phase> phase = Phase::kStarting;
  std::atomic<bool> is_leaving = false;  // So a request that is held must get its answer now.
  std::atomic<EventNumber> event = 0;    // That this server serves, or last served. 0 until it knows which.
  std::atomic<Duration> clock_offset{};  // The event clock less the wall clock.
  standby::Worker worker;                // For calls to `ingest`.
  std::unique_ptr<SettingsStore> store;
  std::unique_ptr<EventStore> events;
};

// The newest event, counting the one that this server's start is about to open.
[[nodiscard]] EventNumber newest_event(const Controls& controls, const Events& now);
// The same, unless only a partner's restart has opened that, and this server rests.
[[nodiscard]] EventNumber shown_event(const Controls& controls);

}  // namespace mixcast::api
