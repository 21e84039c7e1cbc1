// The commands that run a node: tracker, origin and view.

#include "cli/command.h"
#include "host/key_file.h"
#include "host/run_origin.h"
#include "host/run_tracker.h"
#include "host/run_viewer.h"
#include "host/stop.h"

namespace mixcast {
namespace {

struct OriginFlags {
  OriginOptions options;
  OriginConfig config;
  Path key;
  std::int64_t upload_kbps = 0;
  std::int64_t delay_ms = kDefaultDelay / 1ms;
  std::uint64_t keep_mb = 0;
};

struct ViewFlags {
  ViewerOptions options;
  ViewerConfig config;
};

Result<> start_origin(OriginFlags flags) {
  handle_signals();
  flags.config.uplink = Rate::kbps(static_cast<double>(flags.upload_kbps));
  flags.config.event.delay = flags.delay_ms * 1ms;
  if (flags.keep_mb > 0) flags.options.keep_bytes = flags.keep_mb * 1'000'000;
  return check_reachable(flags.options.listen, flags.config.event.trackers)
      .and_then([&] { return read_key_file(flags.key); })
      .and_then([&](const EventKey& key) {
        flags.config.event.key = key;
        return run_origin(flags.options, flags.config);
      });
}

Result<> start_viewer(const ViewFlags& flags) {
  handle_signals();
  if (flags.options.output == "-" && isatty(STDOUT_FILENO) != 0) {
    return fail("stdout is a terminal; pipe it into a player, as in: mixcast view ... | ffplay -");
  }
  return check_reachable(flags.options.listen, flags.config.trackers).and_then([&] {
    return run_viewer(flags.options, flags.config);
  });
}

}  // namespace

void add_tracker_command(CLI::App& app) {
  const auto options = std::make_shared<TrackerOptions>();
  CLI::App& command =
      *app.add_subcommand("tracker", "Admit viewers to a channel and introduce them to each other");
  add_channel(command, options->channel)->required();
  add_listen(command, options->listen)->required();
  set_action(command, [options] {
    handle_signals();
    return run_tracker(*options);
  });
}

void add_origin_command(CLI::App& app) {
  const auto flags = std::make_shared<OriginFlags>();
  CLI::App& command =
      *app.add_subcommand("origin", "Publish a live MPEG-TS stream to the mesh, and archive it");
  command.add_option("--key", flags->key, "The secret key that keygen wrote")->type_name("FILE")->required();
  command.add_option("--data", flags->options.data, "The archive's folder; created if it is missing")
      ->type_name("DIR")
      ->required();
  add_listen(command, flags->options.listen)->required();
  add_trackers(command, flags->config.event.trackers)->required();
  command.add_option("--upload-kbps", flags->upload_kbps, "This host's uplink, counting whole IP packets")
      ->type_name("N")
      ->check(CLI::Range(1, 100'000'000).description(""))
      ->required();
  command.add_option("--input", "'-' reads MPEG-TS from stdin; its end is the end of the event")
      ->type_name("-")
      ->check(CLI::IsMember({"-"}).description(""))
      ->required();
  command.add_option("--delay-ms", flags->delay_ms, "How far behind live viewers play")
      ->type_name("N")
      ->check(CLI::Range(std::int64_t{1}, kMaxDelay / 1ms))
      ->capture_default_str();
  command
      .add_option("--keep-mb", flags->keep_mb, "Prune the archive to about this size; by default all is kept")
      ->type_name("N")
      ->check(CLI::Range(1, 1'000'000'000).description(""));
  add_events(command, flags->options.events);
  set_action(command, [flags] { return start_origin(*flags); });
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
  add_events(command, flags->options.events);
  set_action(command, [flags] { return start_viewer(*flags); });
}

}  // namespace mixcast
