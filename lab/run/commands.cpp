#include "lab/run/commands.h"

#include <cmath>

#include "base/crypto/hex.h"
#include "edge/credential_text.h"
#include "host/event_link.h"
#include "lab/network/nat.h"
#include "lab/run/addresses.h"
#include "lab/run/static_site.h"
#include "lab/scenario/tickets.h"
#include "origin/archive/key_file.h"
#include "protocol/tracking/messages.h"

namespace mixcast::lab {
namespace {

// About what one core sends to browsers.
constexpr Rate kShardUplink = Rate::kbps(600'000);

Address beside(Address origin) {
  --origin.port;
  return origin;
}

std::string kbps(Rate rate) { return std::to_string(rate.bits_per_second / 1000); }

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

Result<Venue> make_forwarded_venue(const Scenario& scenario, const std::filesystem::path& folder,
                                   const std::filesystem::path& key, const std::string& channel) {
  const auto certificate = scenario.edges.count > 0 ? make_certificate(folder) : http::Certificate{};
  if (!certificate) return fail("{}", certificate.error());
  return Venue{.key = key,
               .channel = channel,
               .bound = [](HostId host) { return Address::v4(private_ip(host), kListenPort); },
               .seen = [](HostId host) { return Address::v4(public_ip(host), kListenPort); },
               .certificate = *certificate};
}

Result<Venue> make_local_venue(const Scenario& scenario, const std::filesystem::path& folder) {
  const std::filesystem::path key = folder / "event.key";
  return output_of({beside_this_program("mixcast"), "keygen", "--out", key})
      .and_then([&](const std::string& line) {
        return make_forwarded_venue(scenario, folder, key, line.substr(0, line.find('\n')));
      });
}

Result<Commands> Commands::make(const Scenario& scenario, const Options& options, Venue venue) {
  if (std::ranges::any_of(scenario.audience.classes, has_skew) && !can_skew_clocks()) {
    return fail("clock_skew_s needs the package libfaketime");
  }
  const auto is_altered_browser = [&](const ViewerClass& kind) {
    return kind.client != Client::kNative &&
           (kind.behavior != Behavior::kHonest || options.strategy != Options{}.strategy);
  };
  if (std::ranges::any_of(scenario.audience.classes, is_altered_browser))
    return fail("hostile browsers, and those of another strategy, are only simulated");
  if (scenario.stuffers.sites > 0) return fail("stuffers are only simulated");
  const auto has_edge = [](const ViewerClass& kind) { return kind.lan.edge_upload > Rate{}; };
  if (std::ranges::any_of(scenario.audience.classes, has_edge))
    return fail("in-house edges are only simulated");
  Commands commands;
  if (scenario.origin.tickets || scenario.edges.count > 0) {
    const auto key = read_key_file(venue.key);
    if (!key) return fail("tickets and edges need the event's key: {}", key.error());
    commands.key_ = *key;
  }
  commands.program_ = beside_this_program("mixcast");
  commands.lab_ = beside_this_program("mixcast-lab");
  commands.options_ = options;
  commands.venue_ = std::move(venue);
  commands.scenario_ = scenario;
  if (scenario.origin.own_tracker)
    commands.trackers_.push_back(beside(commands.venue_.seen(kOriginHost)).to_string());
  if (scenario.origin.own_tracker && commands.venue_.standby_has_tracker)
    commands.trackers_.push_back(beside(commands.venue_.seen(first_viewer(scenario) - 1)).to_string());
  for (HostId tracker = 1; tracker <= scenario.origin.trackers; ++tracker)
    commands.trackers_.push_back(commands.venue_.seen(tracker).to_string());
  return commands;
}

Command Commands::origin(const Host& host, const std::filesystem::path& data, HostId id) const {
  Command command{program_, "origin"};
  if (options_.strategy != Options{}.strategy) command = {lab_, "peer", "--strategy", options_.strategy};
  command.insert(
      command.end(),
      {"--key", venue_.key, "--data", data, "--listen", venue_.bound(id).to_string(), "--upload-kbps",
       kbps(host.upload * scenario_.origin.told), "--input", "-", "--events", kEventsPath});
  if (options_.delay) command.insert(command.end(), {"--delay-ms", std::to_string(*options_.delay / 1ms)});
  for (const RungInfo& rung : scenario_.stream.ladder()) command.insert(command.end(), {"--rung", rung.name});
  if (scenario_.origin.tickets) command.emplace_back("--tickets");
  return with_mesh_flags(id, command);
}

Command Commands::handover(HostId id) const {
  return {program_, "handover", "--key", venue_.key, venue_.bound(id).to_string()};
}

Command Commands::tracker(HostId id) const {
  return {program_, "tracker", "--channel", venue_.channel, "--listen", venue_.bound(id).to_string()};
}

std::optional<Command> Commands::own_tracker(HostId id) const {
  if (!scenario_.origin.own_tracker) return std::nullopt;
  Command command = tracker(id);
  command.back() = beside(venue_.bound(id)).to_string();
  return command;
}

Command Commands::edge(HostId id, const Host& host) const {
  const std::string name = fmt::format("edge-{}", id);
  const EventTime expires = wall_clock() + 1000h;
  const std::string credential =
      write_credential(*tracking::EdgeCredential::issue(real_crypto(), key_, name, expires, fresh_seed()));
  const std::string pass = ticket::write_ticket(real_crypto(), ticket::own_issuer(real_crypto(), key_),
                                                key_.channel, {name, expires, true});
  const std::string listen = venue_.bound(id).to_string();
  const int shards =
      std::min<int>(std::ceil(host.upload.to_kbps() / kShardUplink.to_kbps()), tracking::kMaxShards);
  return with_trace(
      id, {program_, "edge", link(pass), "--credential", credential.substr(0, credential.find('\n')),
           "--upload-kbps", kbps(host.upload), "--shards", std::to_string(shards), "--listen", listen,
           "--web", listen, "--web-cert", venue_.certificate.chain, "--web-key", venue_.certificate.key});
}

Command Commands::static_site(HostId id) const {
  return {lab_, "site", venue_.bound(id).to_string(), venue_.certificate.chain, venue_.certificate.key};
}

// The page lists the edges that the event begins with.
Command Commands::browser(HostId id, const Host& host) const {
  Command command{lab_,
                  "clients",
                  link(scenario_.origin.tickets ? ticket_for(real_crypto(), key_, id) : ""),
                  "--listen",
                  venue_.bound(id).to_string(),
                  "--no-upload",
                  host.uploads ? "0" : "1",
                  "--rtp",
                  host.rtp ? "1" : "0",
                  "--max-height",
                  std::to_string(host.max_height),
                  "--output",
                  "-",
                  "--events",
                  kEventsPath};
  for (HostId edge = 1; edge <= scenario_.edges.count; ++edge)
    command.insert(command.end(), {"--edge", venue_.seen(edge).to_string()});
  if (scenario_.edges.count > 0)
    command.insert(command.end(), {"--site", venue_.seen(static_host(scenario_, host.region)).to_string()});
  return with_trace(id, command);
}

Command Commands::viewer(HostId id, const Host& host) const {
  if (host.client != Client::kNative) return with_clock_skew(host.clock_skew, browser(id, host));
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
  if (host.max_height != 0 && command[0] == program_)
    command.insert(command.end(), {"--max-height", std::to_string(host.max_height)});
  if (scenario_.origin.tickets)
    command.insert(command.end(), {"--ticket", ticket_for(real_crypto(), key_, id)});
  return with_clock_skew(host.clock_skew, with_mesh_flags(id, command));
}

Command Commands::archive(const std::string& verb, const std::filesystem::path& data) const {
  return {program_, "archive", verb, "--data", data};
}

std::string Commands::link(const std::string& ticket) const {
  const std::string link = EventLink{trackers_, *from_hex(venue_.channel)}.to_string();
  return scenario_.origin.tickets ? with_ticket(link, ticket) : link;
}

Command Commands::with_trace(HostId id, Command command) const {
  if (std::ranges::count(options_.traced, id) > 0)
    command.insert(command.end(), {"--trace", options_.trace_file(id)});
  return command;
}

Command Commands::with_mesh_flags(HostId id, Command command) const {
  for (const std::string& tracker : trackers_) command.insert(command.end(), {"--tracker", tracker});
  return command[0] == program_ ? with_trace(id, command) : command;
}

}  // namespace mixcast::lab
