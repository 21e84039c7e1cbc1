// The flags that give an origin a standby, and the command that hands over to it.

#include "cli/command.h"
#include "cli/settings.h"
#include "host/event_link.h"
#include "origin/archive/key_file.h"
#include "origin/failover/host/handover.h"

namespace mixcast {
namespace {

struct HandoverFlags {
  Path key_file;
  std::string origin = "127.0.0.1:7700";
  bool force = false;
};

void add_partners(CLI::App& command, std::vector<Address>& partners) {
  const auto parse = [&](const std::vector<std::string>& names) {
    partners.clear();
    for (const std::string& name : names) {
      const auto partner = resolve(name);
      if (!partner || partner->port == 0)
        throw CLI::ValidationError{"--partner", partner ? "it needs a port" : partner.error()};
      partners.push_back(*partner);
    }
  };
  // The show survives its origin's machine: after a kill, viewers paused for 0.67 to 1.34 s (real processes,
  // at f2a2fb9). Off, since it needs a second server with the same input, and etcd. Turn it on when the show
  // cannot wait for a restart (journal/standby-origin.md).
  command
      .add_option_function<std::vector<std::string>>(
          "--partner", parse, "Another server with this key, to stand by or to stand by for; needs --etcd")
      ->type_name("HOST:PORT");
}

Result<> hand_over(const HandoverFlags& flags) {
  const auto key = servers_key(flags.key_file).and_then(read_key_file);
  if (!key) return fail("{}", key.error());
  const auto request = flags.force ? standby::Request::kForce : standby::Request::kHandOver;
  return resolve(flags.origin)
      .and_then([&](const Address& origin) { return standby::request_handover(*key, origin, request); })
      .map([&](Term term) {
        inform(
            fmt::format("{} (term {})", flags.force ? "it is on air" : "the standby has taken over", term));
      });
}

}  // namespace

void add_standby_flags(CLI::App& command, standby::Config& config) {
  add_partners(command, config.partners);
  standby::EtcdConfig& etcd = config.etcd;
  command
      .add_option("--etcd", etcd.urls,
                  "A member of the etcd cluster that elects the acting origin; repeat it for each")
      ->type_name("URL");
  command.add_option("--etcd-user", etcd.user, "The user to log in to etcd as")->type_name("NAME");
  command
      .add_option("--etcd-password", etcd.password, "Its password; best given in the file or the environment")
      ->type_name("SECRET");
  command.add_option("--etcd-ca", etcd.tls.authority, "The authority that signed etcd's certificate")
      ->type_name("FILE");
  command.add_option("--etcd-cert", etcd.tls.certificate, "A client certificate, if etcd asks for one")
      ->type_name("FILE");
  command.add_option("--etcd-key", etcd.tls.key, "That certificate's secret key")->type_name("FILE");
  add_kbps(
      command, "--copy-kbps", [&](Rate rate) { config.copy_rate = rate; },
      "How fast a partner may catch up on the recording, beside --upload-kbps")
      ->default_str(fmt::format("{:.0f}", config.copy_rate.to_kbps()));
  // Goes on air without waiting for a person when no server has the whole recording. Off, since the recording
  // then has a hole. Turn it on for an unattended show that matters more than its recording. The gain was not
  // measured (journal/fit-servers.md).
  command.add_flag("--even-if-unfit", config.even_if_unfit,
                   "When no fit server is left, go on air although this one lacks part of the recording");
}

Result<> check_standby(const standby::Config& config) {
  if (config.partners.empty() != config.etcd.urls.empty())
    return fail("--partner and --etcd need each other");
  if (const auto etcd = standby::Etcd::open(config.etcd); !etcd) return fail("--etcd: {}", etcd.error());
  return {};
}

void add_handover_command(CLI::App& app) {
  const auto flags = std::make_shared<HandoverFlags>();
  CLI::App& command =
      *app.add_subcommand("handover", "Have the standby origin take over, without a lost frame");
  command.add_option("origin", flags->origin, "Either server's UDP port")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command
      .add_option("--key", flags->key_file, "The event's secret key; by default the one that broadcast made")
      ->type_name("FILE");
  // Ends a wait for a fit server or a second disk. Off, since the recording may then have a hole, or be on
  // one disk only. Give it when you know that the partner will not come back soon. The gain was not measured
  // (journal/fit-servers.md).
  command.add_flag("--force", flags->force,
                   "Order that very server on, fit or not, and with one disk if need be; if it lacks part of "
                   "the recording, its archive is marked");
  set_action(command, [flags] { return hand_over(*flags); });
}

}  // namespace mixcast
