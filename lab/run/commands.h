#pragma once

#include <filesystem>
#include <functional>

#include "base/address.h"
#include "base/crypto/crypto.h"
#include "lab/run/process.h"
#include "lab/scenario/hosts.h"
#include "lab/scenario/options.h"
#include "platform/http/server.h"

namespace mixcast::lab {

// An event's key, and where its hosts are.
struct Venue {
  std::filesystem::path key;  // Needed only for the origin, and for tickets.
  std::string channel;
  std::function<Address(HostId)> bound;  // What a host listens on,
  std::function<Address(HostId)> seen;   // and how others reach it.
  http::Certificate certificate;         // Of the edges and the static hosts.
  bool standby_has_tracker = false;      // If the origin has one of its own.
};

// For hosts behind the forwarder. Any certificate goes into `folder`.
Result<Venue> make_forwarded_venue(const Scenario& scenario, const std::filesystem::path& folder,
                                   const std::filesystem::path& key, const std::string& channel);
// Makes a key in `folder` too.
Result<Venue> make_local_venue(const Scenario& scenario, const std::filesystem::path& folder);

// The command lines of docs/contract.md, for the `mixcast` that lies beside this program.
class Commands {
 public:
  static Result<Commands> make(const Scenario& scenario, const Options& options, Venue venue);

  [[nodiscard]] Command origin(const Host& host, const std::filesystem::path& data,
                               HostId id = kOriginHost) const;
  [[nodiscard]] Command handover(HostId id) const;
  [[nodiscard]] Command tracker(HostId id) const;
  // The origin's own tracker, as a process beside it.
  [[nodiscard]] std::optional<Command> own_tracker(HostId id = kOriginHost) const;
  [[nodiscard]] Command edge(HostId id, const Host& host) const;
  [[nodiscard]] Command static_site(HostId id) const;
  [[nodiscard]] Command viewer(HostId id, const Host& host) const;
  [[nodiscard]] Command archive(const std::string& verb, const std::filesystem::path& data) const;
  [[nodiscard]] Duration delay() const { return options_.delay.value_or(kMaxDelay); }

 private:
  [[nodiscard]] Command browser(HostId id, const Host& host) const;
  [[nodiscard]] std::string link(const std::string& ticket) const;
  [[nodiscard]] Command with_trace(HostId id, Command command) const;
  [[nodiscard]] Command with_mesh_flags(HostId id, Command command) const;

  std::string program_;
  std::string lab_;  // Runs the viewers that are never shipped.
  Options options_;
  Venue venue_;
  Scenario scenario_;
  EventKey key_;  // Only with tickets or edges.
  std::vector<std::string> trackers_;
};

}  // namespace mixcast::lab
