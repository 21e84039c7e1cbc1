#include "cli/command.h"
#include "cli/role.h"
#include "os/system.h"

int main(int argc, char** argv) {
  using namespace mixcast;
  CLI::App app{"Live video from one small origin to a large audience, carried by the audience.", "mixcast"};
  app.set_version_flag("--version", "mixcast " MIXCAST_VERSION);
  app.footer("Each viewer chooses its own delay, unless the origin is given --delay-ms.");
  app.require_subcommand(0, 1);
  add_broadcast_command(app);
  add_watch_command(app);
  add_doctor_command(app);
  add_relay_command(app);
  add_keygen_command(app);
  add_tracker_command(app);
  add_origin_command(app);
  add_view_command(app);
  add_archive_command(app);
  add_config_command(app);
  add_check_command(app);

  try {
    parse_with_settings(app, {argv + 1, argv + argc});
    if (app.get_subcommands().empty()) throw CLI::RequiredError{"A command"};
    return 0;
  } catch (const CLI::Success& help) {
    return app.exit(help);
  } catch (const CLI::RuntimeError& failure) {
    log("error", failure.what());
    return 1;
  } catch (const CLI::ParseError& misuse) {
    // A misspelt flag also leaves a required one missing, but the spelling is what needs mending.
    const auto unknown = app.remaining(true);
    warn(fmt::format("{} (see --help)",
                     unknown.empty() ? misuse.what() : "unknown argument " + unknown.front()));
    return 2;
  }
}
