#pragma once

#include <filesystem>

#include "lab/run/process.h"
#include "lab/scenario/hosts.h"
#include "lab/scenario/options.h"

namespace mixcast::lab {

// The command lines of docs/contract.md, for the `mixcast` that lies beside this program.
class Commands {
 public:
  // Makes the event's key, in `folder`.
  static Result<Commands> make(const Scenario& scenario, const Options& options,
                               const std::filesystem::path& folder);

  [[nodiscard]] Command origin(const Host& host, const std::filesystem::path& data) const;
  [[nodiscard]] Command tracker(HostId id) const;
  [[nodiscard]] Command viewer(HostId id, const Host& host) const;
  [[nodiscard]] Command archive(const std::string& verb, const std::filesystem::path& data) const;

 private:
  [[nodiscard]] Command with_trackers(Command command) const;

  std::string program_;
  std::string lab_;  // Runs the viewers that are never shipped.
  std::string strategy_;
  std::string key_;
  std::string channel_;
  int trackers_ = 0;
  Duration delay_{};
};

}  // namespace mixcast::lab
