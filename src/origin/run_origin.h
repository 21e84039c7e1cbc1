#pragma once

#include <functional>

#include "edge/tracker/tracker.h"
#include "origin/archive/retention.h"
#include "origin/closing.h"
#include "origin/failover/host/driver.h"
#include "origin/status/holdup.h"
#include "platform/os/system.h"
#include "protocol/mesh/origin.h"

namespace mixcast {

// Why input that has come may not be published yet.
struct InputWait {
  Duration storing{};  // How long the disk takes for a commit, now.
  bool waits_for_number = false;
  std::optional<Holdup> flaw;
  std::optional<std::string> ladder_refusal;  // Why some of its programs are no rungs.
};

struct OriginOptions {
  Address listen;
  Path data;
  Path key_file;
  Retention retention;
  int input = STDIN_FILENO;         // MPEG-TS. Its end is the end of the event.
  Instant input_opened = kLongAgo;  // If known. None of it is older.
  Path events;                      // Empty is nowhere.
  // Runs a tracker too, on the same port. This is that port as viewers reach it.
  std::optional<Address> own_tracker;
  // Optional, for a web server on the same uplink: who has come to its page, and what its lasting streams
  // take.
  std::function<std::vector<Address>()> take_visits;
  std::function<Rate()> web_rate;
  standby::Config standby;  // Without partners it is the only origin.
  // Optional. They are called on the loop's thread, and must not block.
  std::function<void()> on_started;
  std::function<void(const Segment&)> on_published;
  std::function<void(const std::string&)> on_warning;      // It is logged in any case.
  std::function<void(const std::string&)> on_news;         // So is this.
  std::function<void()> on_input_ended;                    // From then on, just before on_stats.
  std::function<void(const Closing&)> on_ended;            // The event's end is stored.
  std::function<bool()> end_requested;                     // By the organizer, for the partners.
  std::function<standby::Request(Term)> take_request;      // Likewise, if it is for the current term.
  std::function<bool()> input_is_paused;                   // The program that writes it.
  std::function<void()> end_input;                         // After End, once no backlog waits.
  std::function<standby::ApiProgress()> api_progress;      // For partners.
  std::function<std::vector<Note>()> take_notes;           // Likewise.
  std::function<void(const std::string&)> on_admitted;     // As a ConnectionMark names it.
  std::function<void(const standby::Status&)> on_standby;  // Just before on_stats.
  std::function<void(Tracker&)> on_own_tracker;            // Just before on_stats.
  std::function<void(const InputWait&)> on_input_wait;     // Just before on_stats.
  std::function<void(const OriginStats&)> on_stats;        // Once a second.
  // On each turn, with the event clock, and with whether the event is being ended here.
  std::function<standby::Serving(Instant, EventTime, bool)> serving;
  // On each turn, if there are partners. The flag says that one of them acts, and this server does not.
  std::function<void(const Horizon&, bool)> on_standing;
  // With these three it *rests* after the event: its tracker and its replication go on.
  std::function<void()> on_rest;
  std::function<void(Instant)> while_resting;  // Once a second, in place of on_stats.
  std::function<bool()> rest_is_over;
};

// Runs an origin on this thread until the event ends, the input or the disk fails, or a stop is requested.
// Only the first of these ends the event for viewers: after the others they wait for the next origin.
// It fills in the wall clock and the last stored time of `config`.
Result<> run_origin(const OriginOptions& options, OriginConfig config);

}  // namespace mixcast
