#pragma once

#include "edge/http/shared_server.h"
#include "edge/http/stream_site.h"
#include "edge/past/upstream.h"
#include "edge/shard/coordinator.h"
#include "viewer/run_viewer.h"

namespace mixcast {

struct EdgeStatus {
  tracking::EdgeStanding standing{};
  tracking::EdgeReport report;
  tracking::Figures figures;
  std::vector<Coordinator::ShardStatus> shards;
  SiteStats http;
  std::uint64_t past_bytes = 0;
  bool has_stream = false;
  std::optional<ticket::Flaw> ticket_flaw;
  bool lacks_secrets = false;  // Its ticket is not a relay's.
  bool is_idle = false;        // It has been drained, or waits for the next event.
  bool is_drained = false;
  bool is_leaving = false;  // It is drained, or about to stop.
  bool is_warm = false;     // It has had all that players may ask for, or there was no video to be had.
  std::optional<std::string> version_mismatch;
};

struct EdgeOptions {
  Address listen;  // Of the first shard.
  http::PublicPort web;
  std::shared_ptr<SharedServer> server;  // At that port.
  double share = 1;                      // Of that server, for this link.
  std::string web_url;                   // By default it is made of the public address.
  std::string title;                     // For the watch page, unless the origin tells it.
  past::UpstreamOptions past;
  Duration longest_drain{};  // For which it serves on while players still come.
  // Optional. It is called once a second on the caller's thread, and must not block.
  std::function<void(const EdgeStatus&)> on_status;
};

// Why the trackers do not list an edge.
[[nodiscard]] std::string_view explain(tracking::EdgeStanding standing);

// Runs an edge for one event after another, until its credential is refused or a stop is requested. `feeder`
// names the link.
Result<> run_edge(const EdgeOptions& options, const EdgeConfig& config, ViewerConfig feeder);

}  // namespace mixcast
