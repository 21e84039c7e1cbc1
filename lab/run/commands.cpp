#include "lab/run/commands.h"

#include "base/address.h"
#include "lab/network/nat.h"
#include "lab/run/addresses.h"

namespace mixcast::lab {
namespace {

std::string endpoint(std::uint32_t ip) { return Address::v4(ip, kListenPort).to_string(); }

}  // namespace

Result<Commands> Commands::make(const Scenario& scenario, const Options& options,
                                const std::filesystem::path& folder) {
  Commands commands;
  commands.program_ = std::filesystem::read_symlink("/proc/self/exe").replace_filename("mixcast");
  commands.key_ = folder / "event.key";
  commands.trackers_ = scenario.origin.trackers;
  commands.delay_ = options.delay;
  return output_of({commands.program_, "keygen", "--out", commands.key_}).map([&](const std::string& line) {
    commands.channel_ = line.substr(0, line.find('\n'));
    return commands;
  });
}

Command Commands::origin(const Host& host, const std::filesystem::path& data) const {
  return with_trackers({program_, "origin", "--key", key_, "--data", data, "--listen",
                        endpoint(private_ip(kOriginHost)), "--upload-kbps",
                        std::to_string(host.upload.bits_per_second / 1000), "--input", "-", "--delay-ms",
                        std::to_string(delay_ / 1ms), "--events", kEventsPath});
}

Command Commands::tracker(HostId id) const {
  return {program_, "tracker", "--channel", channel_, "--listen", endpoint(private_ip(id))};
}

Command Commands::viewer(HostId id) const {
  return with_trackers({program_, "view", "--channel", channel_, "--listen", endpoint(private_ip(id)),
                        "--output", "-", "--events", kEventsPath});
}

Command Commands::archive(const std::string& verb, const std::filesystem::path& data) const {
  return {program_, "archive", verb, "--data", data};
}

Command Commands::with_trackers(Command command) const {
  for (HostId tracker = 1; tracker <= trackers_; ++tracker) {
    command.insert(command.end(), {"--tracker", endpoint(public_ip(tracker))});
  }
  return command;
}

}  // namespace mixcast::lab
