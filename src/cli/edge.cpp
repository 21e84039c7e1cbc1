// The commands that run an edge, and that issue its credential.

#include <sched.h>

#include "cli/rewind_flags.h"
#include "cli/role.h"
#include "cli/settings.h"
#include "cli/web.h"
#include "edge/credential_text.h"
#include "edge/edge_vitals.h"
#include "edge/revocations.h"
#include "host/event_link.h"
#include "origin/archive/key_file.h"

namespace mixcast {
namespace {

constexpr std::uint16_t kDefaultPort = 7800;

int usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::clamp<int>(CPU_COUNT(&cores), 1, tracking::kMaxShards);
}

struct EdgeFlags {
  EventLink link;
  std::string credential;
  std::string public_host;
  EdgeOptions options;
  EdgeConfig config{.shards = usable_cores()};
  ViewerConfig feeder;
};

struct CredentialFlags {
  Path key_file;
  std::string name;
  double valid_hours = 24 * 30;
  bool revokes = false;
  Path data;
};

Result<> check_credential(EdgeFlags& flags) {
  const auto credential = read_credential(flags.link.channel, flags.credential);
  if (!credential) return fail("--credential: {}", credential.error());
  if (wall_clock() >= credential->certificate.expires) return fail("--credential: it has expired");
  flags.config.credential = *credential;
  return {};
}

Result<> check_addresses(EdgeFlags& flags) {
  const auto trackers = flags.link.resolve_trackers();
  if (!trackers) return fail("{}", trackers.error());
  flags.feeder.channel = flags.link.channel;
  flags.options.title = percent_decoded(flags.link.title);
  flags.feeder.trackers = *trackers;
  if (flags.options.past.origins.empty()) flags.options.past.origins = past::origins_at(flags.link.trackers);
  if (flags.feeder.ticket.empty()) flags.feeder.ticket = flags.link.ticket;
  Address& listen = flags.options.listen;
  if (listen == Address{}) listen = {any_address_for(*trackers).ip, kDefaultPort};
  if (listen.port == 0 || listen.port + flags.config.shards - 1 > UINT16_MAX)
    return fail("--listen: {} shards need as many ports in a row, from 1 to 65535", flags.config.shards);
  flags.config.first_port = listen.port;
  if (!flags.public_host.empty()) {
    const auto host = resolve(flags.public_host + ":0");
    if (!host)
      return fail("--public-host: '{}' is not a known name, or an address without a port", flags.public_host);
    flags.config.public_host = *host;
  }
  return check_reachable(listen, *trackers);
}

Result<> check_site(const EdgeOptions& options) {
  const std::string& url = options.web_url;
  if (!url.empty() && !options.web.listen) return fail("--web-url needs --web");
  if (!url.empty() && ((!url.starts_with("http://") && !url.starts_with("https://")) ||
                       url.size() > tracking::kMaxEdgeUrlBytes))
    return fail("--web-url: give an http or https URL of at most {} bytes", tracking::kMaxEdgeUrlBytes);
  return check_web(options.web);
}

void add_capacity_flags(CLI::App& command, EdgeConfig& config) {
  add_kbps(
      command, "--upload-kbps", [&](Rate rate) { config.uplink = rate; },
      "How much of this host's uplink to give")
      ->required();
  command.add_option("--shards", config.shards, "How many meshes to run; by default one for each core")
      ->type_name("N")
      ->transform(decimal(1, tracking::kMaxShards));
  command
      .add_option("--viewers-per-shard", config.viewers_per_shard,
                  "The most that one admits, if CPU and uplink allow")
      ->type_name("N")
      ->transform(decimal(1, 20'000))
      ->capture_default_str();
}

Result<> print_credential(const CredentialFlags& flags, const EventKey& event) {
  const EventTime expires = wall_clock() + from_seconds(flags.valid_hours * 3600);
  return tracking::EdgeCredential::issue(real_crypto(), event, flags.name, expires, fresh_seed())
      .and_then([](const tracking::EdgeCredential& credential) -> Result<> {
        if (std::fputs(write_credential(credential).c_str(), stdout) == EOF || std::fflush(stdout) != 0)
          return fail_errno("cannot write to stdout");
        return {};
      });
}

Result<> withdraw_credential(const CredentialFlags& flags) {
  return (flags.data.empty() ? servers_data() : flags.data).and_then([&](const Path& data) {
    return revoke_edge(data, flags.name).map([&] {
      inform(fmt::format("revoked {} for the origin in {}", flags.name, data.string()));
    });
  });
}

}  // namespace

void add_edge_command(CLI::App& app) {
  const auto flags = std::make_shared<EdgeFlags>();
  CLI::App& command = *app.add_subcommand("edge", "Admit, start and back up a share of a large audience");
  add_link(command, flags->link);
  command.add_option("--credential", flags->credential, "From 'mixcast edge-credential'")
      ->type_name("TEXT")
      ->required();
  add_capacity_flags(command, flags->config);
  add_address(command, "--listen", flags->options.listen,
              "The first shard's UDP address; the others take the next ports. By default port 7800");
  command
      .add_option("--public-host", flags->public_host,
                  "Where viewers reach this host; by default where the trackers see it")
      ->type_name("HOST");
  add_web(command, flags->options.web, "Also serve the HTTP stream, HLS and the safety net");
  command
      .add_option("--web-url", flags->options.web_url,
                  "Where browsers reach --web; by default at the public address")
      ->type_name("URL");
  add_ticket(command, flags->feeder.ticket);
  add_rewind_flags(command, flags->options.past);
  const auto check = [flags] {
    return check_credential(*flags).and_then([&] { return check_site(flags->options); }).and_then([&] {
      return check_addresses(*flags);
    });
  };
  const auto run = [flags](const Report& report) {
    flags->options.on_status = [&](const EdgeStatus& status) { report(edge_vitals(status)); };
    return run_edge(flags->options, flags->config, flags->feeder);
  };
  make_role(command, {.check = check, .run = run, .when_well = "serving viewers"});
}

void add_edge_credential_command(CLI::App& app) {
  const auto flags = std::make_shared<CredentialFlags>();
  CLI::App& command =
      *app.add_subcommand("edge-credential", "Print the secret with which one edge joins an event");
  command.add_option("name", flags->name, "The edge's name, by which it can be revoked")->required();
  command
      .add_option("--key", flags->key_file, "The event's secret key; by default the one that broadcast made")
      ->type_name("FILE");
  command.add_option("--valid-hours", flags->valid_hours, "When it expires, counted from now")
      ->type_name("HOURS")
      ->transform(decimal(0, 1e6))
      ->capture_default_str();
  auto* revoke =
      command.add_flag("--revoke", flags->revokes,
                       "Withdraw the credential of this name, also from an origin that is running");
  command
      .add_option("--data", flags->data,
                  "With --revoke: the origin's folder; by default the one that broadcast uses")
      ->type_name("DIR")
      ->needs(revoke);
  set_action(command, [flags] {
    if (flags->revokes) return withdraw_credential(*flags);
    return servers_key(flags->key_file).and_then(read_key_file).and_then([&](const EventKey& event) {
      return print_credential(*flags, event);
    });
  });
}

void add_revoked_edges(CLI::App& command, AnnouncerConfig& event) {
  const auto revoke = [&](const std::vector<std::string>& names) {
    if (names.size() > tracking::kMaxRevokedEdges)
      throw CLI::ValidationError{"--revoke-edge",
                                 fmt::format("at most {} can be revoked", tracking::kMaxRevokedEdges)};
    event.revoked_edges.clear();
    for (const std::string& name : names) {
      if (const auto checked = tracking::check_edge_name(name); !checked)
        throw CLI::ValidationError{"--revoke-edge", checked.error()};
      event.revoked_edges.push_back(tracking::tag_of_edge(real_crypto(), name));
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--revoke-edge", revoke, "Send no viewers to the edge of this name; repeat it for each")
      ->type_name("NAME");
}

}  // namespace mixcast
