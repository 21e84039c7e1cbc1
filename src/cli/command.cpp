#include "cli/command.h"

#include <charconv>

#include "base/crypto/hex.h"
#include "platform/net/resolve.h"
#include "platform/os/system.h"

namespace mixcast {
namespace {

Address parse_address(const std::string& flag, const std::string& text) {
  const auto address = resolve(text);
  if (!address) throw CLI::ValidationError{flag, address.error()};
  return *address;
}

void add_relays(CLI::App& command, std::vector<Address>& relays) {
  const auto parse = [&](const std::vector<std::string>& texts) {
    relays.clear();
    for (const std::string& text : texts) {
      const auto relay = resolve(text + ":0").or_else([&](const std::string&) {
        return Address::parse("[" + text + "]:0");  // CLI11 takes the brackets for a list's.
      });
      if (!relay)
        throw CLI::ValidationError{
            "--relay", fmt::format("'{}' is not a known name, or an address without a port", text)};
      relays.push_back(*relay);
    }
  };
  // In a starved event, 24 real viewers played smoothly within 6 s of a named relay's start. Off, since a
  // relay earns its lanes by itself, and a named one is believed unchecked. Turn it on for a relay of your
  // own, above all for the safety net's (journal/relay.md).
  command
      .add_option_function<std::vector<std::string>>(
          "--relay", parse, "A relay of yours, to be served before any viewer; repeat it for each")
      ->type_name("HOST");
}

}  // namespace

void set_action(CLI::App& command, std::function<Result<>()> run) {
  command.callback([run = std::move(run)] {
    if (const auto outcome = run(); !outcome) throw CLI::RuntimeError{outcome.error(), 1};
  });
}

CLI::Validator decimal(double least, double most) {
  const auto check = [=](std::string& text) {
    double value = 0;
    const char* end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data(), end, value);
    if (stop != end || error != std::errc{} || !(least <= value && value <= most))
      return fmt::format("'{}' is not a number from {} to {}", text, least, most);
    // Many write five thousand as 5.000. That point stays, so that a flag for whole numbers refuses it.
    const bool is_grouped = text.size() > 4 && text[text.size() - 4] == '.';
    text = is_grouped && value == std::trunc(value) ? fmt::format("{:.1f}", value) : fmt::format("{}", value);
    return std::string{};
  };
  return {check, ""};
}

CLI::Option* add_address(CLI::App& command, const std::string& flag, Address& address,
                         const std::string& purpose) {
  const auto parse = [&address, flag](const std::string& text) { address = parse_address(flag, text); };
  CLI::Option* option =
      command.add_option_function<std::string>(flag, parse, purpose)->type_name("HOST:PORT");
  return address == Address{} ? option : option->default_str(address.to_string());
}

CLI::Option* add_listen(CLI::App& command, Address& listen) {
  return add_address(command, "--listen", listen, "The UDP address to use; [::]:PORT is all of them");
}

CLI::Option* add_kbps(CLI::App& command, const std::string& flag, std::function<void(Rate)> store,
                      const std::string& purpose) {
  const auto parse = [store = std::move(store)](int kbps) { store(Rate::kbps(kbps)); };
  return command.add_option_function<int>(flag, parse, purpose)
      ->type_name("KBPS")
      ->transform(decimal(1, 1e8));
}

CLI::Option* add_origin_limits(CLI::App& command, OriginOptions& options, OriginConfig& config) {
  CLI::Option* uplink = add_kbps(
      command, "--upload-kbps", [&](Rate rate) { config.uplink = rate; },
      "This host's uplink, counting whole IP packets");
  // Puts viewers in step, so that nobody hears of a goal before seeing it. Off, since viewers on good lines
  // play much sooner by themselves: at a median of 551 ms on the finals (simulated). Turn it on where people
  // watch side by side, at 3000 or more (journal/playout.md).
  command
      .add_option_function<int>(
          "--delay-ms", [&](int ms) { config.event.delay = ms * 1ms; },
          fmt::format("Have all viewers play in step, this far behind live (at most {}; under 3000, lines "
                      "that hiccup miss frames). By default each chooses its own delay",
                      kMaxDelay / 1ms))
      ->type_name("N")
      ->transform(decimal(1, kMaxDelay / 1ms));
  // Bounds the archive's size. Off, since a recording cannot be replaced. Turn it on for a channel that never
  // ends. There is no gain to measure (journal/archive.md, "What may be deleted").
  command
      .add_option_function<std::uint64_t>(
          "--keep-mb", [&](std::uint64_t mb) { options.retention.keep_bytes = mb * 1'000'000; },
          "Keep the newest N MB of the recording, and delete what is older; by default all is kept")
      ->type_name("N")
      ->transform(decimal(1, 1e9))
      ->check([](const std::string& text) {
        return text.find('.') == std::string::npos ? "" : "write a whole number without a point, as in 5000";
      });
  // Keeps the show on air when the disk fills. Off, since it deletes what cannot be replaced. Turn it on if
  // the live show matters more than its recording. The gain was not measured (journal/archive.md).
  command.add_flag("--oldest-gives-way", options.retention.oldest_gives_way,
                   "When the disk fills, delete the oldest recording instead of stopping");
  add_relays(command, config.relays);
  add_revoked_edges(command, config.event);
  return uplink;
}

void add_least_delay(CLI::App& command, Duration& least) {
  // Rides out longer hiccups. Off, since the viewer already follows its own line, and each millisecond here
  // is one further behind live. Turn it on where a smooth picture matters most. The gain was not measured
  // (journal/player.md, "Fewer glitches").
  command
      .add_option_function<int>(
          "--min-delay-ms", [&](int ms) { least = ms * 1ms; },
          "Play at least this far behind live, for fewer glitches; an event's own --delay-ms overrides it")
      ->type_name("N")
      ->transform(decimal(0, kMaxDelay / 1ms));
}

CLI::Option* add_trackers(CLI::App& command, std::vector<Address>& trackers) {
  const auto parse = [&](const std::vector<std::string>& texts) {
    trackers.clear();
    for (const std::string& text : texts) {
      const Address tracker = parse_address("--tracker", text);
      if (tracker.port == 0) throw CLI::ValidationError{"--tracker", "port 0 cannot be reached"};
      if (std::ranges::count(trackers, tracker) == 0) trackers.push_back(tracker);
    }
  };
  return command
      .add_option_function<std::vector<std::string>>("--tracker", parse, "A tracker; repeat it for each")
      ->type_name("HOST:PORT");
}

CLI::Option* add_channel(CLI::App& command, ChannelId& channel) {
  const auto parse = [&](const std::string& text) {
    const auto id = from_hex(text);
    if (!id)
      throw CLI::ValidationError{"--channel",
                                 "a channel id is the 64 hexadecimal digits that keygen printed"};
    channel = *id;
  };
  return command.add_option_function<std::string>("--channel", parse, "The channel id that keygen printed")
      ->type_name("ID");
}

CLI::Option* add_events(CLI::App& command, Path& events) {
  return command
      .add_option("--events", events, "A file or pipe that gets one JSON line for each thing that happens")
      ->type_name("FILE");
}

void add_port_mapping(CLI::App& command, bool& wanted) {
  // A mapped port lets strangers reach a host behind a home's router. It is on for `broadcast` and `watch`.
  // It is off for `origin` and `view`, which by the contract open no other port, and for `relay`, which runs
  // on a server. Turn it on to run those at home. The gain was not measured (journal/verdict.md).
  const bool usual = wanted;
  command.add_flag_function(
      usual ? "--no-port-mapping" : "--port-mapping",
      [&wanted, usual](std::int64_t count) { wanted = usual != (count > 0); },
      fmt::format("{} the home's router to open the UDP port, by UPnP or NAT-PMP",
                  usual ? "Do not ask" : "Ask"));
}

Path default_data() {
  if (const char* state = std::getenv("XDG_STATE_HOME")) return Path{state} / "mixcast";
  const char* home = std::getenv("HOME");
  return Path{home != nullptr ? home : "."} / ".local/state/mixcast";
}

bool is_pipe(const Path& file) {
  std::error_code ignored;
  return std::filesystem::is_other(file, ignored);
}

// Permissions alone do not tell, least of all to root.
Result<> check_writable(const Path& folder) {
  std::error_code ignored;
  Path existing = std::filesystem::absolute(folder, ignored);
  while (!std::filesystem::exists(existing, ignored) && existing.has_relative_path())
    existing = existing.parent_path();
  std::string trial = existing / ".mixcast-XXXXXX";
  if (Fd{mkstemp(trial.data())})
    ::unlink(trial.c_str());
  else if (errno != ENOSPC)
    return fail_errno("--data: cannot write in {}", existing.string());
  return {};
}

Result<> check_reachable(const Address& listen, const std::vector<Address>& trackers) {
  const bool both_families = listen.ip == Address{}.ip;
  for (const Address& tracker : trackers) {
    if (both_families || tracker.is_v4() == listen.is_v4()) continue;
    return fail("--tracker {} cannot be reached from --listen {}; [::]:PORT reaches both IPv4 and IPv6",
                tracker.to_string(), listen.to_string());
  }
  return {};
}

}  // namespace mixcast
