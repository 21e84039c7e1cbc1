#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/result.h"
#include "origin/run_origin.h"

namespace mixcast {

struct EventLink;

// Makes `run` what a subcommand does. A failure becomes one line on stderr and exit status 1.
void set_action(CLI::App& command, std::function<Result<>()> run);

// For a flag's transform(). By itself the parser takes "nan" for a number in any range, and 010 for eight.
CLI::Validator decimal(double least, double most);

// Flags that several commands share. What they fill must outlive the parsing.
CLI::Option* add_address(CLI::App& command, const std::string& flag, Address& address,
                         const std::string& purpose);
CLI::Option* add_listen(CLI::App& command, Address& listen);
void add_least_delay(CLI::App& command, Duration& least);
CLI::Option* add_trackers(CLI::App& command, std::vector<Address>& trackers);
CLI::Option* add_channel(CLI::App& command, ChannelId& channel);
CLI::Option* add_events(CLI::App& command, std::filesystem::path& events);
void add_link(CLI::App& command, EventLink& link);
void add_revoked_edges(CLI::App& command, AnnouncerConfig& event);
void add_ticket(CLI::App& command, std::string& ticket);
// --tickets and --ticket-key.
void add_ticket_rule(CLI::App& command, AnnouncerConfig& event);
// --no-port-mapping if `wanted` is true to begin with, else --port-mapping.
void add_port_mapping(CLI::App& command, bool& wanted);
// --upload-kbps, --delay-ms, --keep-mb, --oldest-gives-way, --relay and --revoke-edge. Returns the first.
CLI::Option* add_origin_limits(CLI::App& command, OriginOptions& options, OriginConfig& config);
CLI::Option* add_kbps(CLI::App& command, const std::string& flag, std::function<void(Rate)> store,
                      const std::string& purpose);

// Where `broadcast` keeps its key and its archive.
Path default_data();

// A pipe, as from a vault, can be read only once. So no check may open it.
bool is_pipe(const Path& file);
// For --data, which need not exist yet.
Result<> check_writable(const Path& folder);
// Fails if a socket at `listen` could never reach one of them.
Result<> check_reachable(const Address& listen, const std::vector<Address>& trackers);

// --partner, --etcd and the like.
void add_standby_flags(CLI::App& command, standby::Config& config);
Result<> check_standby(const standby::Config& config);

void add_handover_command(CLI::App& app);
void add_broadcast_command(CLI::App& app);
void add_watch_command(CLI::App& app);
void add_relay_command(CLI::App& app);
void add_edge_command(CLI::App& app);
void add_edge_credential_command(CLI::App& app);
void add_doctor_command(CLI::App& app);
void add_keygen_command(CLI::App& app);
void add_ticket_command(CLI::App& app);
void add_tracker_command(CLI::App& app);
void add_origin_command(CLI::App& app);
void add_view_command(CLI::App& app);
void add_archive_command(CLI::App& app);
void add_config_command(CLI::App& app);

}  // namespace mixcast
