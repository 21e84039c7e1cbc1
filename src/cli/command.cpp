#include "cli/command.h"

#include "host/hex.h"
#include "host/system.h"

namespace mixcast {
namespace {

Address parse_address(const std::string& flag, const std::string& text) {
  const auto address = Address::parse(text);
  if (!address) throw CLI::ValidationError{flag, address.error()};
  return *address;
}

}  // namespace

void set_action(CLI::App& command, std::function<Result<>()> run) {
  command.callback([run = std::move(run)] {
    if (const auto outcome = run(); !outcome) throw CLI::RuntimeError{outcome.error(), 1};
  });
}

CLI::Option* add_listen(CLI::App& command, Address& listen) {
  const auto parse = [&](const std::string& text) { listen = parse_address("--listen", text); };
  return command
      .add_option_function<std::string>("--listen", parse, "The UDP address to use; [::]:PORT is all of them")
      ->type_name("IP:PORT");
}

CLI::Option* add_trackers(CLI::App& command, std::vector<Address>& trackers) {
  const auto parse = [&](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const Address tracker = parse_address("--tracker", text);
      if (tracker.port == 0) throw CLI::ValidationError{"--tracker", "port 0 cannot be reached"};
      if (std::ranges::count(trackers, tracker) == 0) trackers.push_back(tracker);
    }
  };
  return command
      .add_option_function<std::vector<std::string>>("--tracker", parse, "A tracker; repeat it for each")
      ->type_name("IP:PORT");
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
