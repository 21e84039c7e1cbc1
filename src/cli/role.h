#pragma once

#include "cli/command.h"
#include "origin/status/gauges.h"

namespace mixcast {

// A command that keeps running.
struct Role {
  std::function<Result<>()> check;  // Optional: what can be found wrong without starting. It comes first.
  std::function<Result<>(const Report&)> run;
  // If it is set, the terminal is told of each change of health, and this is how good health is put.
  std::string when_well;
  bool needs_terminal = false;  // It stops when that closes. A server goes on.
};

// Gives the command what every role has: --config, --metrics, --log-json, --trace, a check, and a clean stop.
void make_role(CLI::App& command, Role role);

void add_check_command(CLI::App& app);

// Runs the command that `words` name, with its settings from the file and the environment. Throws CLI::Error.
void parse_with_settings(CLI::App& app, std::vector<std::string> words);

}  // namespace mixcast
