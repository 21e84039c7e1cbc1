#include "lab/run/commands.h"

#include "lab/network/nat.h"
#include "lab/run/addresses.h"
#include "lab/scenario/tickets.h"
#include "origin/archive/key_file.h"

namespace mixcast::lab {
namespace {

std::string beside_this_program(const char* name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

// Processes of one machine share its wall clock, so libfaketime bends what this one reads.
Command with_clock_skew(Duration skew, Command command) {
  if (skew == 0s) return command;
  command.insert(command.begin(), {"env", "LD_PRELOAD=/usr/$LIB/faketime/libfaketime.so.1",
                                   fmt::format("FAKETIME={:+f}", to_seconds(skew)),
                                   "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_DISABLE_SHM=1"});
  return command;
}

bool can_skew_clocks() {
  const auto seconds = output_of(with_clock_skew(24h, {"date", "+%s"}));
  return seconds && std::stoll(*seconds) > std::time(nullptr);
}

bool has_skew(const ViewerClass& kind) { return kind.clock_skew.low != 0s || kind.clock_skew.high != 0s; }

}  // namespace

Result<Venue> make_local_venue(const std::filesystem::path& folder) {
  const std::filesystem::path key = folder / "event.key";
  return output_of({beside_this_program("mixcast"), "keygen", "--out", key})
      .map([&](const std::string& line) {
        return Venue{.key = key,
                     .channel = line.substr(0, line.find('\n')),
                     .bound = [](HostId host) { return Address::v4(private_ip(host), kListenPort); },
                     .seen = [](HostId host) { return Address::v4(public_ip(host), kListenPort); }};
      });
}

Result<Commands> Commands::make(const Scenario& scenario, const Options& options, Venue venue) {
  if (std::ranges::any_of(scenario.audience.classes, has_skew) && !can_skew_clocks()) {
    return fail("clock_skew_s needs the package libfaketime");
  }
  const auto is_native = [](const auto& kind) { return kind.client == Client::kNative; };
  if (!std::ranges::all_of(scenario.audience.classes, is_native))
    return fail("browsers are only simulated here; bench/browsers.mjs runs real ones");
  if (scenario.origin.own_tracker) return fail("origin.own_tracker is only simulated");
  const auto has_screen = [](const auto& kind) { return kind.max_height != 0; };
  if (std::ranges::any_of(scenario.audience.classes, has_screen))
    return fail("max_height is only simulated: the source's pictures have no size");
  if (scenario.stuffers.sites > 0) return fail("stuffers are only simulated");
  Commands commands;
  if (scenario.origin.tickets) {
    const auto key = read_key_file(venue.key);
    if (!key) return fail("origin.tickets needs the event's key: {}", key.error());
    commands.ticket_key_ = *key;
  }
  commands.program_ = beside_this_program("mixcast");
  commands.lab_ = beside_this_program("mixcast-lab");
  commands.options_ = options;
  commands.venue_ = std::move(venue);
  commands.trackers_ = scenario.origin.trackers;
  commands.ladder_ = scenario.stream.ladder();
  commands.told_ = scenario.origin.told;
  return commands;
}

Command Commands::origin(const Host& host, const std::filesystem::path& data, HostId id) const {
  Command command{program_, "origin"};
  if (options_.strategy != Options{}.strategy) command = {lab_, "peer", "--strategy", options_.strategy};
  command.insert(command.end(),
                 {"--key", venue_.key, "--data", data, "--listen", venue_.bound(id).to_string(),
                  "--upload-kbps", std::to_string((host.upload * told_).bits_per_second / 1000), "--input",
                  "-", "--events", kEventsPath});
  if (options_.delay) command.insert(command.end(), {"--delay-ms", std::to_string(*options_.delay / 1ms)});
  for (const RungInfo& rung : ladder_) command.insert(command.end(), {"--rung", rung.name});
  if (ticket_key_) command.emplace_back("--tickets");
  return with_mesh_flags(id, command);
}

Command Commands::handover(HostId id) const {
  return {program_, "handover", "--key", venue_.key, venue_.bound(id).to_string()};
}

Command Commands::tracker(HostId id) const {
  return {program_, "tracker", "--channel", venue_.channel, "--listen", venue_.bound(id).to_string()};
}

Command Commands::viewer(HostId id, const Host& host) const {
  Command command{program_, "view"};
  if (host.behavior != Behavior::kHonest || options_.strategy != Options{}.strategy) {
    command = {lab_,         "peer",
               "--behavior", std::to_string(static_cast<int>(host.behavior)),
               "--member",   std::to_string(host.member),
               "--strategy", options_.strategy};
  }
  command.insert(command.end(), {"--channel", venue_.channel, "--listen", venue_.bound(id).to_string(),
                                 "--output", "-", "--events", kEventsPath});
  if (!host.uploads && command[0] == program_) command.emplace_back("--no-upload");
  if (ticket_key_) command.insert(command.end(), {"--ticket", ticket_for(real_crypto(), *ticket_key_, id)});
  return with_clock_skew(host.clock_skew, with_mesh_flags(id, command));
}

Command Commands::archive(const std::string& verb, const std::filesystem::path& data) const {
  return {program_, "archive", verb, "--data", data};
}

Command Commands::with_mesh_flags(HostId id, Command command) const {
  if (command[0] == program_ && std::ranges::count(options_.traced, id) > 0)
    command.insert(command.end(), {"--trace", options_.trace_file(id)});
  for (HostId tracker = 1; tracker <= trackers_; ++tracker) {
    command.insert(command.end(), {"--tracker", venue_.seen(tracker).to_string()});
  }
  return command;
}

}  // namespace mixcast::lab
