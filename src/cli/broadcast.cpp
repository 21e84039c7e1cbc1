#include "origin/control/broadcast.h"

#include <fmt/format.h>

#include <regex>

#include "cli/rewind_flags.h"
#include "cli/role.h"
#include "cli/rung_flags.h"
#include "cli/web.h"
#include "origin/api/requests.h"
#include "origin/api/revocation_file.h"
#include "origin/api/settings_file.h"
#include "origin/archive/key_file.h"
#include "origin/control/identity.h"
#include "origin/failover/host/links.h"
#include "platform/os/child.h"

namespace mixcast {
namespace {

const std::vector<std::string> kDefaultInputs = {"rtmp://0.0.0.0:1935", "srt://0.0.0.0:8890"};
constexpr int kDefaultUploadKbps = 10'000;

struct BroadcastFlags {
  BroadcastOptions options{.origin = {.listen = Address::v4(0, 7700)}, .control = Address::loopback(8701)};
  std::vector<std::string> inputs = kDefaultInputs;
  std::vector<std::string> renditions;
  std::string carried;
  bool caps_net = false;
};

// A key that is missing is made at the start.
Result<> check_key(OriginOptions& origin) {
  if (origin.key_file.empty()) origin.key_file = origin.data / "event.key";
  if (is_pipe(origin.key_file)) return {};
  std::error_code ignored;
  if (std::filesystem::exists(origin.key_file, ignored) &&
      !std::filesystem::is_empty(origin.key_file, ignored))
    return read_key_file(origin.key_file).map([](const EventKey&) {});
  if (origin.standby.partners.empty()) return {};
  return fail("partners need one key. Make it with `mixcast keygen`, and copy it to {} on each",
              origin.key_file.string());
}

Result<> check_link_size(const BroadcastOptions& options) {
  if (options.tracker_names.size() < EventLink::kMaxTrackers) return {};
  return fail("--tracker: a link names at most {} trackers, and this server is one", EventLink::kMaxTrackers);
}

Result<> check_sources(BroadcastOptions& options) {
  if (std::ranges::count(options.sources, "srt-caller", &Source::kind) > 1)
    return fail("--input: only one may have mode=caller");
  bool has_rtmp = false;
  for (Source& source : options.sources) {
    has_rtmp = has_rtmp || source.kind.starts_with("rtmp") || source.kind.starts_with("whip");
    if (source.kind != "rtmps" && source.kind != "whips") continue;
    const auto& certificate = options.page.web.certificate;
    if (!certificate || is_pipe(certificate->chain) || is_pipe(certificate->key))
      return fail("--input: {}:// requires --web-cert and --web-key, as files", source.kind);
    source.certificate = certificate;
  }
  for (const std::string& code : options.plan.languages) {
    if (!std::regex_match(code, std::regex{"[a-z]{3}"}))
      return fail("--language: '{}' is not three small letters of ISO 639-2, like eng", code);
    if (!has_rtmp) return fail("--language is for an RTMP input. MPEG-TS and files name their own languages");
  }
  return {};
}

Result<> check_playlist(BroadcastFlags& flags) {
  BroadcastOptions& options = flags.options;
  Source& source = options.sources.front();
  if (source.kind == "hls") options.plan.rung_names = options.config.rung_names;
  if (flags.carried.empty()) return {};
  source.kind = "carry";
  if (!flags.renditions.empty()) return fail("--carry passes segments on unparsed, so it cannot --transcode");
  if (options.page.past.window > 0s)
    return fail("--carry has no --rewind-s: the site's player gets the past from its CDN");
  return {};
}

Result<> check_plan(BroadcastFlags& flags) {
  InputPlan& plan = flags.options.plan;
  for (const int number : plan.programs) {
    if (std::ranges::count(plan.programs, number) > 1) return fail("--program: {} is given twice", number);
  }
  if (flags.renditions.empty()) return {};
  if (plan.programs.size() > 1) return fail("--transcode takes one program, so give --program once");
  if (flags.renditions.size() >= kMaxRungs)
    return fail("--transcode: give it at most {} times", kMaxRungs - 1);
  for (const std::string& text : flags.renditions) {
    const auto rendition = Rendition::parse(text);
    if (!rendition) return fail("--transcode: {}", rendition.error());
    if (std::ranges::count(plan.renditions, rendition->height, &Rendition::height) > 0)
      return fail("--transcode: the height {} is given twice", rendition->height);
    plan.renditions.push_back(*rendition);
  }
  std::ranges::sort(plan.renditions, std::greater{}, &Rendition::height);
  if (std::ranges::adjacent_find(plan.renditions, std::less_equal{}, &Rendition::kbps) !=
      plan.renditions.end())
    return fail("--transcode: a smaller picture must have a lower bitrate");
  std::vector<std::string>& names = flags.options.config.rung_names;
  if (names.empty()) names = plan.default_rung_names();
  plan.rung_names = names;
  if (names.size() == plan.renditions.size() + 1) return {};
  return fail("--rung: name the source and then each --transcode, which makes {}",
              plan.renditions.size() + 1);
}

Result<> check(BroadcastFlags& flags) {
  BroadcastOptions& options = flags.options;
  if (!flags.carried.empty() && !is_web_url(flags.carried))
    return fail("--carry: give the http or https URL of a live playlist");
  if (!flags.carried.empty()) flags.inputs = {flags.carried};
  for (const std::string& input : flags.inputs) {
    const auto source = Source::parse(input);
    if (!source) return fail("--input: {}", source.error());
    if (!source->is_on_network() && flags.inputs.size() > 1)
      return fail("--input: '{}' cannot be one of several", input.substr(0, input.find('?')));
    options.sources.push_back(*source);
    // A script waits for these to finish, unless it has asked for a replay.
    options.exit_at_end |=
        (source->kind == "file" || source->kind == "stdin") && options.page.past.window == 0s;
  }
  if (!options.page.starts_at.empty() && !api::is_moment(options.page.starts_at))
    return fail("--starts-at: give a time with its zone, such as 2030-06-01T19:00+02:00");
  if (!options.stream_key.empty() && !api::is_good_stream_key(options.stream_key)) {
    return fail("--stream-key: use 10 to 64 letters, digits, '-' and '_'");
  }
  if (!options.page.past.cdn.empty() && options.page.past.window == 0s)
    return fail("--rewind-url requires --rewind-s");
  if (!options.api_token.empty() && !api::is_good_token(options.api_token))
    return fail("--api-token: use 20 to 128 letters, digits, '-' and '_'");
  if (flags.caps_net && options.page.safety_net.empty())
    return fail("--safety-net-kbps requires --safety-net");
  if (options.origin.listen.port == 0) return fail("--listen: the link needs a fixed port, not 0");
  if (options.origin.data.empty()) options.origin.data = default_data();
  options.uplink_assumed = options.config.uplink == Rate{};
  if (options.uplink_assumed) options.config.uplink = Rate::kbps(kDefaultUploadKbps);
  return check_writable(options.origin.data)
      .and_then([&] { return check_sources(options); })
      .and_then([&] { return check_playlist(flags); })
      .and_then([&] { return check_plan(flags); })
      .and_then([&] { return check_link_size(options); })
      .and_then([&] { return check_web(options.page.web); })
      .and_then([&] {
        return is_pipe(options.page.poster)
                   ? Result<>{}
                   : read_poster(options.page.poster).map([](const SharedPoster&) {});
      })
      .and_then([&] { return look_up_names(options); })
      .and_then([&] { return check_standby(options.origin.standby); })
      .and_then([&] { return check_key(options.origin); })
      .and_then([&] {
        return api::SettingsFile::open(options.origin.data / api::kSettingsFolder, {})
            .map([](const api::SettingsFile&) {});
      })
      .and_then([&] { return check_reachable(options.origin.listen, options.config.event.trackers); });
}

// Without these the show starts, but lacks what the flag asks for.
Result<> check_parts(const BroadcastOptions& options) {
  const WatchPageOptions& page = options.page;
  std::vector<std::pair<const char*, std::string>> urls{{"--web-url", page.url}};
  urls.emplace_back("--safety-net", page.safety_net);
  for (const std::string& url : page.fallbacks) urls.emplace_back("--fallback", url);
  for (const auto& [flag, url] : urls) {
    if (!url.empty() && !is_web_url(url)) return fail("{}: '{}' is not an http or https URL", flag, url);
  }
  if (options.plan.renditions.empty()) return {};
  if (!is_on_path("ffmpeg")) return fail("--transcode needs FFmpeg, which is not on the PATH");
  return {};
}

ListeningPorts ports_of(const BroadcastOptions& options) {
  ListeningPorts ports{{"--control", options.control}, {"--listen", options.origin.listen, "UDP"}};
  if (!options.page.web.listen) ports.push_back({"--listen", options.origin.listen});
  if (!options.origin.standby.partners.empty())
    ports.push_back({"--partner", standby::link_address(options.origin.listen)});
  for (const Source& source : options.sources) {
    if (source.kind.starts_with("rtmp") || source.kind.starts_with("whip"))
      ports.push_back({"--input", source.address});
    if (source.kind == "srt" || source.kind == "udp" || source.kind.starts_with("whip"))
      ports.push_back({"--input", source.address, "UDP"});
  }
  return ports;
}

void add_plan_flags(CLI::App& command, BroadcastFlags& flags) {
  // Gives viewers on weak lines a picture. Off, since it delays everybody by about 0.5 s and takes CPU. Turn
  // it on if the encoder cannot send a ladder itself (journal/transcoding.md).
  command
      .add_option("--transcode", flags.renditions,
                  "Make a lower quality with FFmpeg, such as 480:1000; repeat it for each")
      ->type_name("HEIGHT:KBPS");
  command
      .add_option(
          "--program", flags.options.plan.programs,
          "Take only this program of MPEG-TS, or variant of HLS; repeat it for a ladder, highest first")
      ->type_name("NUMBER")
      ->transform(decimal(1, UINT16_MAX));
  command
      .add_option("--language", flags.options.plan.languages,
                  "The language of an RTMP input's audio track, such as eng; repeat it for each")
      ->type_name("CODE");
}

void add_page_flags(CLI::App& command, WatchPageOptions& page) {
  command.add_option("--title", page.title, "The event's name, for the watch page")->type_name("TEXT");
  command
      .add_option("--starts-at", page.starts_at,
                  "When it begins, for those who come early: 2030-06-01T19:00+02:00")
      ->type_name("TIME");
  command.add_option("--poster", page.poster, "A picture that the page shows while there is no video")
      ->type_name("FILE");
  add_web(command, page.web, "Where the watch page is served; by default on --listen's TCP port");
  command
      .add_option("--web-url", page.url,
                  "The page's address for the link, if a proxy or another web host serves it")
      ->type_name("URL");
  // Serves more browsers without UDP than the few that a third of the origin's uplink can. Off, since it
  // needs a relay. Turn it on for an audience in offices or schools. The gain was not measured
  // (journal/fans.md, "Without UDP").
  command
      .add_option("--fallback", page.fallbacks,
                  "A relay's --web, as a URL, for browsers that UDP cannot reach; repeat it for each")
      ->type_name("URL");
}

}  // namespace

void add_broadcast_command(CLI::App& app) {
  const auto flags = std::make_shared<BroadcastFlags>();
  BroadcastOptions& options = flags->options;
  CLI::App& command =
      *app.add_subcommand("broadcast", "Run an event: take video from OBS, and print the link to share");
  command
      .add_option("--input", flags->inputs,
                  "Where video comes from: rtmp://, rtmps://, whip://, whips://, srt:// or udp://IP:PORT to "
                  "listen on (repeat "
                  "it for each), "
                  "srt://HOST:PORT?mode=caller to call, "
                  "the http:// or https:// URL of live HLS, "
                  "a file, 'test' for a test pattern, or '-' for MPEG-TS on stdin")
      ->type_name("SOURCE")
      ->default_str(fmt::format("{}", fmt::join(kDefaultInputs, ",")));
  command
      .add_option("--carry", flags->carried,
                  "Carry this live HLS through the mesh unparsed, for a site's own player")
      ->type_name("URL")
      ->excludes("--input");
  command
      .add_option("--public", options.public_name,
                  "This machine's name or address for the link; by default a guess")
      ->type_name("HOST[:PORT]");
  add_address(command, "--listen", options.origin.listen,
              "The one port, UDP and TCP, that viewers must be able to reach");
  add_origin_limits(command, options.origin, options.config)->default_str(std::to_string(kDefaultUploadKbps));
  add_rung_names(command, options.config.rung_names);
  add_plan_flags(command, *flags);
  command
      .add_option("--data", options.origin.data,
                  "The folder for the key and the archive; by default ~/.local/state/mixcast")
      ->type_name("DIR");
  command
      .add_option("--key", options.origin.key_file,
                  "The event's secret key, made if it is missing; by default event.key in that folder")
      ->type_name("FILE");
  command
      .add_option("--stream-key", options.stream_key,
                  "RTMP's stream key and SRT's passphrase; by default made from the event's key")
      ->type_name("SECRET");
  add_address(command, "--control", options.control, "Where the control room and the API are served");
  command
      .add_option("--api-token", options.api_token,
                  "The secret of the API and the control room; by default made from the event's key")
      ->type_name("SECRET");
  add_page_flags(command, options.page);
  add_rewind_flags(command, options.page.past);
  // Real browsers got their first picture in 1.1 to 1.6 s, where they had taken 3.4 to 4. Off, since it needs
  // a relay and a CDN, which carried about 3% of the bytes, and they play 1.15 s behind, not 0.7 to 0.9. Turn
  // it on if many watch by phone or on lossy lines (journal/safety-net.md).
  command
      .add_option("--safety-net", options.page.safety_net,
                  "A relay's --web, or a CDN in front of it: browsers start from there, "
                  "and take from there what the mesh misses")
      ->type_name("URL");
  add_kbps(
      command, "--safety-net-kbps",
      [flags](Rate rate) {
        flags->options.config.event.net_cap = rate;
        flags->caps_net = true;
      },
      "The most that all browsers together take from it");
  // Lets a script wait for the end. Off, since only a running server can tell a late fan that the event is
  // over. Turn it on when a script starts the next show. There is no gain to measure (journal/fans.md).
  command.add_flag("--exit-at-end", options.exit_at_end,
                   "Do not stay to tell latecomers that the event has ended");
  command
      .add_option("--tracker", options.tracker_names,
                  "Another tracker, to put in the link; repeat it for each")
      ->type_name("HOST:PORT");
  add_standby_flags(command, options.origin.standby);
  add_port_mapping(command, options.port_mapping);
  add_ticket_rule(command, options.config.event);
  add_events(command, options.origin.events);
  command.footer(
      "Stopping it does not end the event: viewers wait, and go on when it is started again.\n"
      "End the event in the control room. The end of a file or of stdin ends it too, and the command.");
  make_role(command, {.check = [flags] { return check(*flags); },
                      .run = [flags](const Report& report) { return run_broadcast(flags->options, report); },
                      .web = &flags->options.page.web,
                      .check_parts = [flags] { return check_parts(flags->options); },
                      .ports = [flags] { return ports_of(flags->options); },
                      .outputs = {{"--events", &options.origin.events}},
                      .folder = &options.origin.data});
}

}  // namespace mixcast
