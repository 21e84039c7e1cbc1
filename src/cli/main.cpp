#include "cli/command.h"
#include "cli/role.h"
#include "platform/os/system.h"

namespace {

// What people type, as the command that they mean.
std::vector<std::string> as_meant(std::vector<std::string> words) {
  const auto is_link = [&](std::size_t i) {
    return i < words.size() && words[i].find("://") != std::string::npos;
  };
  if (words.empty()) return words;
  if (words[0] == "help") {
    words.erase(words.begin());
    words.emplace_back("--help");
  } else if (is_link(0)) {
    words.insert(words.begin(), "watch");
  } else if (words[0] == "view" && is_link(1)) {
    words[0] = "watch";
  }
  return words;
}

}  // namespace

int main(int argc, char** argv) {
  using namespace mixcast;
  CLI::App app{"Live video from one small origin to a large audience, carried by the audience.", "mixcast"};
  app.set_version_flag("--version", "mixcast " MIXCAST_VERSION);
  app.require_subcommand(0, 1);
  add_broadcast_command(app);
  add_watch_command(app);
  add_doctor_command(app);
  add_relay_command(app);
  add_edge_command(app);
  add_edge_credential_command(app);
  add_handover_command(app);
  add_keygen_command(app);
  add_ticket_command(app);
  add_tracker_command(app);
  add_origin_command(app);
  add_view_command(app);
  add_archive_command(app);
  add_config_command(app);
  add_check_command(app);
  // Last, or every command would inherit it.
  app.footer("Each viewer chooses its own delay, unless the origin is given --delay-ms.");

  try {
    parse_with_settings(app, as_meant({argv + 1, argv + argc}));
    if (app.get_subcommands().empty()) throw CLI::RequiredError{"A command"};
    return 0;
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const CLI::RuntimeError& failure) {
    log("error", failure.what());
    return failure.get_exit_code();
  } catch (const CLI::ParseError& misuse) {
    // A misspelt flag also leaves a required one missing, but the spelling is what needs mending.
    const auto unknown = app.remaining(true);
    warn(fmt::format("{} (see --help)",
                     unknown.empty() ? misuse.what() : "unknown argument " + unknown.front()));
    return 2;
  }
}
