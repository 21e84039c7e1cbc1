#pragma once

#include <filesystem>
#include <functional>

#include "base/address.h"
#include "base/crypto/crypto.h"
#include "lab/run/process.h"
#include "lab/scenario/hosts.h"
#include "lab/scenario/options.h"

namespace mixcast::lab {

// An event's key, and where its hosts are.
struct Venue {
  std::filesystem::path key;  // Needed only for the origin, and for tickets.
  std::string channel;
  std::function<Address(HostId)> bound;  // What a host listens on,
  std::function<Address(HostId)> seen;   // and how others reach it.
};

// Makes a key in `folder`, for hosts behind the forwarder.
Result<Venue> make_local_venue(const std::filesystem::path& folder);

// The command lines of docs/contract.md, for the `mixcast` that lies beside this program.
class Commands {
 public:
  static Result<Commands> make(const Scenario& scenario, const Options& options, Venue venue);

  [[nodiscard]] Command origin(const Host& host, const std::filesystem::path& data,
                               HostId id = kOriginHost) const;
  [[nodiscard]] Command handover(HostId id) const;
  [[nodiscard]] Command tracker(HostId id) const;
  [[nodiscard]] Command viewer(HostId id, const Host& host) const;
  [[nodiscard]] Command archive(const std::string& verb, const std::filesystem::path& data) const;
  [[nodiscard]] Duration delay() const { return options_.delay.value_or(kMaxDelay); }

 private:
  [[nodiscard]] Command with_mesh_flags(HostId id, Command command) const;

  std::string program_;
  std::string lab_;  // Runs the viewers that are never shipped.
  Options options_;
  Ladder ladder_;
  Venue venue_;
  std::optional<EventKey> ticket_key_;
  int trackers_ = 0;
  double told_ = 1;
};

}  // namespace mixcast::lab
