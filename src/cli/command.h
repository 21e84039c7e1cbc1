#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/result.h"

namespace mixcast {

// Makes `run` what a subcommand does. A failure becomes one line on stderr and exit status 1.
void set_action(CLI::App& command, std::function<Result<>()> run);

// Flags that several commands share. What they fill must outlive the parsing.
CLI::Option* add_listen(CLI::App& command, Address& listen);
CLI::Option* add_trackers(CLI::App& command, std::vector<Address>& trackers);
CLI::Option* add_channel(CLI::App& command, ChannelId& channel);
CLI::Option* add_events(CLI::App& command, std::filesystem::path& events);

// Fails if a socket at `listen` could never reach one of them.
Result<> check_reachable(const Address& listen, const std::vector<Address>& trackers);

void add_keygen_command(CLI::App& app);
void add_tracker_command(CLI::App& app);
void add_origin_command(CLI::App& app);
void add_view_command(CLI::App& app);
void add_archive_command(CLI::App& app);

}  // namespace mixcast
