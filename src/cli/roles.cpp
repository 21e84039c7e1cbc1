// The commands that run a node: tracker, origin and view.

#include "cli/command.h"
#include "cli/give_up.h"
#include "cli/role.h"
#include "cli/rung_flags.h"
#include "edge/credential_text.h"
#include "edge/run_tracker.h"
#include "origin/archive/key_file.h"
#include "origin/run_origin.h"
#include "origin/status/gauges.h"
#include "platform/net/udp_socket.h"
#include "platform/portmap/port_mapper.h"
#include "viewer/run_viewer.h"

namespace mixcast {
namespace {

struct OriginFlags {
  OriginOptions options;
  OriginConfig config;
  bool port_mapping = false;
};

struct ViewFlags {
  ViewerOptions options;
  ViewerConfig config;
  GiveUp give_up{0};  // The contract has it keep running.
};

Result<> check_origin(OriginFlags& flags) {
  return check_reachable(flags.options.listen, flags.config.event.trackers)
      .and_then([&] { return check_standby(flags.options.standby); })
      .and_then([&] { return check_writable(flags.options.data); })
      .and_then([&] { return read_key_file(flags.options.key_file); })
      .map([&](const EventKey& key) { flags.config.event.key = key; });
}

Result<> start_origin(OriginFlags& flags, const Report& report) {
  // Before the router is asked: a start that is refused would close the port of the one that runs.
  if (const auto port = UdpSocket::bind(flags.options.listen); !port) return fail("{}", port.error());
  flags.options.standby.partners =
      standby::others_among(flags.options.standby.partners, flags.options.listen);
  OriginGauge gauge{flags.options, flags.config};
  const auto mapper = map_port(flags.port_mapping, flags.options.listen, flags.config.event.trackers);
  flags.options.on_published = [&](const Segment& segment) { gauge.note(host_now(), segment); };
  std::optional<std::string> why_off_air;
  flags.options.on_standby = [&](const standby::Status& status) {
    gauge.note(status);
    const auto& why = status.withheld ? status.withheld : status.no_fit_server;
    if (std::exchange(why_off_air, why) != why && why) warn(*why);
  };
  flags.options.on_input_wait = [&](const InputWait& wait) { gauge.note(wait); };
  flags.options.on_stats = [&](const OriginStats& stats) {
    if (const auto news = mapper ? mapper->poll_news() : std::nullopt) inform(*news);
    report(gauge.vitals(host_now(), stats));
  };
  return run_origin(flags.options, flags.config);
}

Result<> start_viewer(ViewFlags& flags, const Report& report) {
  if (flags.options.output == "-" && isatty(STDOUT_FILENO) != 0) {
    return fail("stdout is a terminal; pipe it into a player, as in: mixcast view ... | ffplay -");
  }
  flags.options.on_stats = [&](const ViewerStats& stats) { flags.give_up.note(stats); };
  return run_gauged_viewer(flags.options, flags.config, report).map([&] { flags.give_up.conclude(); });
}

Result<> check_credential(TrackerOptions& options, const std::string& text) {
  if (text.empty()) return {};
  const auto credential = read_credential(options.channel, text);
  if (!credential) return fail("--credential: {}", credential.error());
  if (credential->certificate.pool) return fail("--credential: a replica's is only for an edge");
  if (wall_clock() >= credential->certificate.expires) return fail("--credential: it has expired");
  options.credential = *credential;
  return {};
}

Result<> start_tracker(TrackerOptions options, const Report& report) {
  options.each_second = [&, pulse = Pulse{}](Instant now, Tracker& tracker) mutable {
    pulse.note(now, tracker.figures());
    report(tracker_vitals(tracker, tracker.audience(), pulse));
  };
  return run_tracker(options);
}

}  // namespace

void add_tracker_command(CLI::App& app) {
  const auto options = std::make_shared<TrackerOptions>();
  CLI::App& command =
      *app.add_subcommand("tracker", "Admit viewers to a channel and introduce them to each other");
  add_channel(command, options->channel)->required();
  add_listen(command, options->listen)->required();
  const auto credential = std::make_shared<std::string>();
  command
      .add_option("--credential", *credential,
                  "From 'mixcast edge-credential', for an origin with --tracker-credentials")
      ->type_name("TEXT");
  make_role(command, {.check = [options, credential] { return check_credential(*options, *credential); },
                      .run = [options](const Report& report) { return start_tracker(*options, report); },
                      .when_well = "admitting viewers"});
}

void add_origin_command(CLI::App& app) {
  const auto flags = std::make_shared<OriginFlags>();
  CLI::App& command =
      *app.add_subcommand("origin", "Publish a live MPEG-TS stream to the mesh, and archive it");
  command.add_option("--key", flags->options.key_file, "The secret key that keygen wrote")
      ->type_name("FILE")
      ->required();
  command.add_option("--data", flags->options.data, "The archive's folder; created if it is missing")
      ->type_name("DIR")
      ->required();
  add_listen(command, flags->options.listen)->required();
  add_trackers(command, flags->config.event.trackers)->required();
  add_origin_limits(command, flags->options, flags->config)->required();
  add_rung_names(command, flags->config.rung_names);
  command.add_option("--input", "'-' reads MPEG-TS from stdin; its end is the end of the event")
      ->type_name("-")
      ->check(CLI::IsMember({"-"}).description(""))
      ->required();
  add_ticket_rule(command, flags->config.event);
  add_port_mapping(command, flags->port_mapping);
  add_standby_flags(command, flags->options.standby);
  add_events(command, flags->options.events);
  make_role(command, {.check = [flags] { return check_origin(*flags); },
                      .run = [flags](const Report& report) { return start_origin(*flags, report); },
                      .outputs = {{"--events", &flags->options.events}},
                      .folder = &flags->options.data});
}

void add_view_command(CLI::App& app) {
  const auto flags = std::make_shared<ViewFlags>();
  CLI::App& command =
      *app.add_subcommand("view", "Join the mesh, play the stream, and pass it on to neighbors");
  add_channel(command, flags->config.channel)->required();
  add_listen(command, flags->options.listen)->required();
  add_trackers(command, flags->config.trackers)->required();
  command
      .add_option("--output", flags->options.output, "Where the MPEG-TS goes, at its own pace; '-' is stdout")
      ->type_name("FILE")
      ->required();
  add_ticket(command, flags->config.ticket);
  add_least_delay(command, flags->config.least_delay);
  command.add_flag_callback(
      "--no-upload", [flags] { flags->config.max_upload = Rate{}; }, "Pass nothing on, as on a metered line");
  add_rung_wish(command, flags->config.rung);
  command
      .add_option("--commands", flags->options.commands,
                  R"(A pipe of lines such as {"rung":"480p"} or {"rung":"auto"}; '-' is stdin)")
      ->type_name("FILE");
  flags->give_up.add_flag(command);
  add_port_mapping(command, flags->options.port_mapping);
  add_events(command, flags->options.events);
  make_role(command,
            {.check = [flags] { return check_reachable(flags->options.listen, flags->config.trackers); },
             .run = [flags](const Report& report) { return start_viewer(*flags, report); },
             .needs_terminal = true,
             .outputs = {{"--events", &flags->options.events}, {"--output", &flags->options.output}}});
}

}  // namespace mixcast
