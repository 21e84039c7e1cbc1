// The commands that run an edge, and that issue its credential.

#include <sched.h>

#include "base/crypto/hex.h"
#include "cli/rewind_flags.h"
#include "cli/role.h"
#include "cli/settings.h"
#include "cli/web.h"
#include "edge/credential_text.h"
#include "edge/shard/shard_relay.h"
#include "edge/stages.h"
#include "host/event_link.h"
#include "origin/api/revocation_file.h"
#include "origin/archive/key_file.h"
#include "platform/net/route.h"
#include "platform/os/stop.h"

namespace mixcast {
namespace {

constexpr std::uint16_t kDefaultPort = 7800;

int usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::clamp<int>(CPU_COUNT(&cores), 1, tracking::kMaxShards);
}

struct EdgeFlags {
  // One of each for each stage.
  std::vector<EventLink> links;
  std::vector<std::string> credentials;
  std::vector<std::string> tickets;
  std::vector<std::string> names;
  std::vector<double> weights;

  std::string replica;
  double drain_seconds = 0;
  std::string public_host;
  std::vector<std::string> serves;
  EdgeOptions options;
  EdgeConfig config{.shards = usable_cores()};
  std::vector<Stage> stages;
};

struct CredentialFlags {
  Path key_file;
  std::string name;
  double valid_hours = 24 * 30;
  bool revokes = false;
  bool is_pool = false;
  std::string pool;
  Path data;
};

Result<> check_counts(const EdgeFlags& flags) {
  for (const auto& [flag, count] : {std::pair{"--credential", flags.credentials.size()},
                                    {"--ticket", flags.tickets.size()},
                                    {"--stage", flags.names.size()},
                                    {"--weight", flags.weights.size()}}) {
    if (count != 0 && count != flags.links.size())
      return fail("{}: give one for each link, in their order: {}, not {}", flag, flags.links.size(), count);
  }
  if (flags.links.empty() || flags.credentials.empty()) return fail("give a link and its --credential");
  if (!flags.replica.empty() && std::ranges::none_of(flags.credentials, is_pool_credential))
    return fail("--replica needs a pool's --credential");
  return {};
}

Result<> check_public_host(EdgeFlags& flags) {
  if (flags.public_host.empty()) return {};
  const auto host = resolve(flags.public_host + ":0");
  if (!host)
    return fail("--public-host: '{}' is not a known name, or an address without a port", flags.public_host);
  flags.config.public_host = *host;
  return {};
}

Result<> check_networks(EdgeFlags& flags) {
  if (flags.serves.size() > tracking::kMaxServedNetworks)
    return fail("--serves: give at most {} networks", tracking::kMaxServedNetworks);
  for (const std::string& text : flags.serves) {
    const auto network = Subnet::parse(text);
    if (!network) return fail("--serves: {}", network.error());
    if (!tracking::is_narrow_enough(*network))
      return fail("--serves: {} is too wide. The widest are /16 for IPv4 and /32 for IPv6", text);
    flags.config.serves.push_back(*network);
    flags.config.in_house = true;
  }
  std::ranges::sort(flags.config.serves);
  return {};
}

// Trackers give the secrets to a ticket, and know it by its subject.
void warn_of_other_subject(const Stage& stage) {
  const ChannelId& channel = stage.feeder.channel;
  const auto ticket = ticket::read_ticket(real_crypto(), channel, channel, stage.feeder.ticket, wall_clock());
  if (ticket && ticket->seat != stage.config.credential.certificate.name)
    warn(fmt::format(
        "--ticket: revoking {0} will not void it. Make one with `mixcast ticket --relay --subject {0}`",
        stage.config.credential.certificate.name));
}

Result<> add_stage(EdgeFlags& flags, std::size_t index) {
  const EventLink& link = flags.links[index];
  const std::string& given = flags.credentials[index];
  const auto credential = (is_pool_credential(given) ? make_replica(given, flags.replica) : given)
                              .and_then(std::bind_front(read_credential, link.channel));
  if (!credential) return fail("--credential: {}", credential.error());
  const auto trackers = link.resolve_trackers();
  if (!trackers) return fail("{}", trackers.error());
  if (flags.options.listen == Address{}) flags.options.listen = {any_address_for(*trackers).ip, kDefaultPort};

  Stage stage{.options = flags.options,
              .config = flags.config,
              .feeder = {.channel = link.channel, .trackers = *trackers}};
  if (flags.links.size() > 1) stage.name = to_hex(link.channel).substr(0, 8);
  if (!flags.names.empty()) stage.name = flags.names[index];
  if (!flags.weights.empty()) stage.weight = flags.weights[index];
  if (flags.config.in_house && !flags.config.public_host) {
    const Address& listen = flags.options.listen;
    stage.config.public_host = listen.is_wildcard() ? source_toward(trackers->front()) : listen;
    if (!stage.config.public_host)
      return fail("--in-house: no route leads to the link's tracker. Give --public-host");
  }
  stage.config.credential = *credential;
  stage.options.title = percent_decoded(link.title);
  past::guess_origins(stage.options.past, link.trackers);
  stage.feeder.ticket =
      flags.tickets.empty() || flags.tickets[index].empty() ? link.ticket : flags.tickets[index];
  if (credential->certificate.pool) stage.feeder.ticket = write_replica_ticket(real_crypto(), *credential);
  warn_of_other_subject(stage);
  for (const Stage& other : flags.stages) {
    if (other.feeder.channel == link.channel) return fail("an earlier link is for the same channel");
    if (other.name == stage.name) return fail("--stage: {} is given twice", stage.name);
  }
  flags.stages.push_back(std::move(stage));
  return check_reachable(flags.options.listen, *trackers);
}

bool has_expired(const Stage& stage) { return wall_clock() >= stage.config.credential.certificate.expires; }

Result<> check_expiry(const std::vector<Stage>& stages) {
  const auto expired = std::ranges::find_if(stages, has_expired);
  if (expired == stages.end()) return {};
  return fail("{}--credential: it has expired",
              stages.size() == 1 ? "" : fmt::format("link {}: ", expired - stages.begin() + 1));
}

Result<> check_stages(EdgeFlags& flags) {
  flags.options.longest_drain = from_seconds(flags.drain_seconds);
  flags.config.shares_cores = usable_cores() < 2 * flags.config.shards;
  for (std::size_t index = 0; index < flags.links.size(); ++index) {
    if (auto added = add_stage(flags, index); !added)
      return flags.links.size() == 1 ? added : fail("link {}: {}", index + 1, added.error());
  }
  if (std::ranges::all_of(flags.stages, has_expired)) return check_expiry(flags.stages);
  return share_out(flags.stages);
}

// The environment parts a list at its commas, and so also a link that has several trackers.
std::vector<EventLink> parse_links(const std::vector<std::string>& pieces) {
  std::vector<EventLink> links;
  for (auto piece = pieces.begin(); piece != pieces.end();) {
    std::string text = *piece++;
    while (piece != pieces.end() && piece->find("://") >= piece->find('/')) text += "," + *piece++;
    const auto link = EventLink::parse(text);
    if (!link) throw CLI::ValidationError{link.error()};
    links.push_back(*link);
  }
  return links;
}

void add_stage_flags(CLI::App& command, EdgeFlags& flags) {
  command
      .add_option_function<std::vector<std::string>>(
          "link", [&](const auto& pieces) { flags.links = parse_links(pieces); },
          "The event's link, or one for each of several stages")
      ->type_name("mixcast://HOST:PORT/CHANNEL")
      ->required();
  const auto add_list = [&](const char* flag, auto& values, const char* help, const char* type) {
    return command.add_option(flag, values, help)->type_name(type)->allow_extra_args(false);
  };
  const auto check_name = [](const std::string& name) -> std::string {
    const auto is_plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-' || c == '_'; };
    return !name.empty() && std::ranges::all_of(name, is_plain) ? "" : "use letters, digits, '-' and '_'";
  };
  add_list("--credential", flags.credentials, "From 'mixcast edge-credential'; one for each link", "TEXT")
      ->required();
  command
      .add_option("--replica", flags.replica, "This edge's name within its pool; by default the host's name")
      ->type_name("ID");
  add_list("--ticket", flags.tickets, "For an event that needs one; one for each link, which may be empty",
           "JWT");
  add_list("--stage", flags.names, "The label of a link's metrics; one for each link", "NAME")
      ->check(check_name);
  add_list("--weight", flags.weights,
           "A link's share of the edge; one for each link. By default they are equal", "N")
      ->transform(decimal(1, 1000));
}

Result<> check_site(const EdgeOptions& options) {
  const std::string& url = options.web_url;
  if (!url.empty() && !options.web.listen) return fail("--web-url needs --web");
  if (!url.empty() && (!is_web_url(url) || url.size() > tracking::kMaxEdgeUrlBytes))
    return fail("--web-url: give an http or https URL of at most {} bytes", tracking::kMaxEdgeUrlBytes);
  return check_web(options.web);
}

std::string check_region(const std::string& name) {
  return name.size() <= tracking::kMaxRegionBytes
             ? ""
             : fmt::format("give at most {} bytes", tracking::kMaxRegionBytes);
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
      ->transform(decimal(1, ShardRelay::kMostViewers))
      ->capture_default_str();
}

Result<> print(const std::string& line) {
  if (std::fputs(line.c_str(), stdout) == EOF || std::fflush(stdout) != 0)
    return fail_errno("cannot write to stdout");
  return {};
}

template <typename Credential>
Result<> print_credential(const CredentialFlags& flags, const EventKey& event) {
  const EventTime expires = wall_clock() + from_seconds(flags.valid_hours * 3600);
  return Credential::issue(real_crypto(), event, flags.name, expires, fresh_seed())
      .and_then([](const Credential& credential) { return print(write_credential(credential)); });
}

// A key names a channel, and so must not revoke an edge of another.
Result<Path> folder_to_revoke_in(const CredentialFlags& flags) {
  Result<Path> data = flags.data.empty() ? servers_data() : flags.data;
  if (!data || flags.key_file.empty()) return data;
  const auto given = read_key_file(flags.key_file);
  if (!given) return fail("{}", given.error());
  const auto own = (flags.data.empty() ? servers_key({}) : *data / "event.key").and_then(read_key_file);
  if (own ? own->channel == given->channel : !flags.data.empty()) return data;
  // A server that is started with --key has none in its folder.
  const Path beside_key = std::filesystem::absolute(flags.key_file).parent_path();
  std::error_code ignored;
  if (!own && !std::filesystem::exists(beside_key / api::kSettingsFolder, ignored)) return data;
  return fail("--key is not the key of the server in {}. Give only --data, with the channel's folder",
              data->string());
}

Result<> withdraw_credential(const CredentialFlags& flags) {
  return folder_to_revoke_in(flags).and_then([&](const Path& data) {
    return api::revoke_and_confirm(data, flags.name).map([&](bool is_confirmed) {
      inform(fmt::format(
          "revoked {} for the origin in {}{}", flags.name, data.string(),
          is_confirmed ? "" : ". No mixcast broadcast runs there, so repeat this at any partner"));
    });
  });
}

void add_in_house_flags(CLI::App& command, EdgeFlags& flags) {
  command.add_flag("--in-house", flags.config.in_house,
                   "Serve the viewers of this host's own network, and no others");
  command
      .add_option("--serves", flags.serves,
                  "The same, with the network's public addresses; repeat it for each. By default this host's")
      ->type_name("IP/BITS")
      ->allow_extra_args(false);
}

}  // namespace

void add_edge_command(CLI::App& app) {
  const auto flags = std::make_shared<EdgeFlags>();
  CLI::App& command = *app.add_subcommand("edge", "Admit, start and back up a share of a large audience");
  add_stage_flags(command, *flags);
  add_capacity_flags(command, flags->config);
  add_address(command, "--listen", flags->options.listen,
              "The first shard's UDP address; the others take the next ports. By default port 7800");
  command
      .add_option("--public-host", flags->public_host,
                  "Where viewers reach this host; by default where the trackers see it")
      ->type_name("HOST");
  add_in_house_flags(command, *flags);
  command
      .add_option("--region", flags->config.region,
                  "Where it is, for the control room and the event's report")
      ->type_name("NAME")
      ->check(check_region);
  add_web(command, flags->options.web, "Also serve the HTTP stream, HLS and the safety net");
  command
      .add_option("--web-url", flags->options.web_url,
                  "Where browsers reach --web; by default at the public address")
      ->type_name("URL");
  // Lets HLS players move without a stall. Off, since a stop then takes longer than 2 s. Turn it on behind a
  // load balancer (journal/edge-fleet.md).
  command
      .add_option("--drain-seconds", flags->drain_seconds,
                  "After SIGTERM or a drain, serve on for up to so long while players still come")
      ->type_name("SECONDS")
      ->transform(decimal(0, 600));
  add_rewind_flags(command, flags->options.past);
  const auto check = [flags] {
    return check_counts(*flags)
        .and_then([&] { return check_site(flags->options); })
        .and_then([&] { return check_public_host(*flags); })
        .and_then([&] { return check_networks(*flags); })
        .and_then([&] { return check_stages(*flags); });
  };
  const auto run = [flags](const Report& report) {
    if (flags->drain_seconds > 0) put_off_termination(static_cast<int>(flags->drain_seconds) + 5);
    return run_stages(flags->stages, report);
  };
  make_role(command, {.check = check,
                      .run = run,
                      .when_well = "serving viewers",
                      .web = &flags->options.web,
                      .check_parts = [flags] { return check_expiry(flags->stages); }});
}

void add_edge_credential_command(CLI::App& app) {
  const auto flags = std::make_shared<CredentialFlags>();
  CLI::App& command =
      *app.add_subcommand("edge-credential", "Print the secret with which one edge joins an event");
  command.add_option("name", flags->name, "The edge's name, by which it can be revoked")->required();
  auto* key = command
                  .add_option("--key", flags->key_file,
                              "The event's secret key; by default the one that broadcast made")
                  ->type_name("FILE");
  auto* hours = command.add_option("--valid-hours", flags->valid_hours, "When it expires, counted from now")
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
  auto* pool = command.add_flag("--pool", flags->is_pool, "Make one that serves any number of edges")
                   ->excludes(revoke);
  command
      .add_option("--from-pool", flags->pool,
                  "Make a replica's, from its pool's credential and without the key")
      ->type_name("TEXT")
      ->envname("MIXCAST_FROM_POOL")
      ->excludes(key, hours, revoke, pool);
  set_action(command, [flags] {
    if (!flags->pool.empty()) return make_replica(flags->pool, flags->name).and_then(print);
    if (flags->revokes) return withdraw_credential(*flags);
    return servers_key(flags->key_file).and_then(read_key_file).and_then([&](const EventKey& event) {
      return flags->is_pool ? print_credential<tracking::PoolCredential>(*flags, event)
                            : print_credential<tracking::EdgeCredential>(*flags, event);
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
