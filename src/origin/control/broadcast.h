#pragma once

#include "media/input_plan.h"
#include "origin/control/source.h"
#include "origin/control/watch_page.h"
#include "origin/run_origin.h"
#include "origin/status/gauges.h"

namespace mixcast {

struct BroadcastOptions {
  OriginOptions origin;  // Its key is made if it is missing. Empty is event.key in the archive's folder.
  OriginConfig config;
  bool uplink_assumed = false;
  std::vector<std::string> tracker_names;  // Besides our own. look_up_names() puts them into `config`.
  bool port_mapping = true;
  std::vector<Source> sources;
  InputPlan plan;
  std::string public_name;  // HOST or HOST:PORT, as viewers reach this machine. Empty is a guess.
  std::string stream_key;   // Empty is one that follows from the event's key.
  std::string api_token;    // Empty is one that follows from the event's key.
  Address control;
  WatchPageOptions page;
  bool exit_at_end = false;  // Otherwise the page stays, to say that the event has ended.
};

// Runs an origin, its tracker, the ingest and the control room, until a stop is requested.
Result<> run_broadcast(BroadcastOptions options, const Report& report);

}  // namespace mixcast
