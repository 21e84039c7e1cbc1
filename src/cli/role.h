#pragma once

#include <map>

#include "cli/command.h"
#include "origin/status/gauges.h"
#include "platform/http/server.h"

namespace mixcast {

// An address that a role listens on.
struct ListeningPort {
  std::string flag;
  Address address;
  std::string protocol = "TCP";
};
using ListeningPorts = std::vector<ListeningPort>;

// A command that keeps running.
struct Role {
  std::function<Result<>()> check;  // Optional: what can be found wrong without starting. It comes first.
  std::function<Result<>(const Report&)> run;
  // If it is set, the terminal is told of each change of health, and this is how good health is put.
  std::string when_well;
  bool needs_terminal = false;  // It stops when that closes. A server goes on.
  // An expired certificate there fails `mixcast check` and the health, but not the start: the mesh needs
  // none.
  const http::PublicPort* web = nullptr;
  std::function<Result<>()>
      check_parts;  // Optional: it fails `mixcast check`. The rest of the role can start.
  std::function<ListeningPorts()> ports;       // Optional: all but those of --metrics and --web.
  std::map<std::string, const Path*> outputs;  // The files that it writes, by flag, besides --trace.
  const Path* folder = nullptr;                // It makes this before it opens those.
};

// Gives the command what every role has: --config, --metrics, --log-json, --trace, a check, and a clean stop.
void make_role(CLI::App& command, Role role);

void add_check_command(CLI::App& app);

// Runs the command that `words` name, with its settings from the file and the environment. Throws CLI::Error.
void parse_with_settings(CLI::App& app, std::vector<std::string> words);

}  // namespace mixcast
