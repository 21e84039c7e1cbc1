#include "cli/role.h"

#include <set>

#include "cli/service.h"
#include "cli/settings.h"
#include "host/gist.h"
#include "host/metrics/monitor.h"
#include "platform/net/route.h"
#include "platform/os/stop.h"
#include "platform/os/trace_file.h"

namespace mixcast {
namespace {

struct RoleFlags {
  Address metrics;
  Path trace;
  bool log_json = false;
  bool check_only = false;
};

// Logs each change of health that lasts for two reports. Until it is well again, each ailment is told once.
class HealthLog {
 public:
  explicit HealthLog(const Role& role) : when_well_(logging_json() ? "healthy" : role.when_well) {}

  void note(const std::optional<std::string>& ailment) {
    const std::string line = !ailment ? when_well_ : logging_json() ? "not healthy: " + *ailment : *ailment;
    const std::string gist = gist_of(line);
    if (std::exchange(latest_, gist) != gist || told_.contains(gist) || when_well_.empty()) return;
    if (!ailment || told_.contains(when_well_)) told_.clear();
    told_.insert(gist);
    log(ailment ? "warning" : "info", line);
  }

 private:
  std::string when_well_;
  std::string latest_;
  std::set<std::string> told_;
};

Result<> check_expiry(const Role& role) {
  if (role.web == nullptr || !role.web->certificate || !role.web->certificate->has_expired()) return {};
  return fail("--web-cert: the certificate has expired");
}

// Without creating it.
Result<> check_output(const Role& role, const std::string& flag, const Path& file) {
  if (file.empty() || file == "-") return {};
  std::error_code ignored;
  if (std::filesystem::is_directory(file, ignored)) return fail("{}: {} is a folder", flag, file.string());
  const Path judged = std::filesystem::exists(file, ignored) ? file : file.parent_path() / ".";
  const auto full = [&](const Path& path) {
    return (std::filesystem::absolute(path, ignored) / "").lexically_normal().string();
  };
  if (role.folder != nullptr && !std::filesystem::exists(judged, ignored) &&
      full(*role.folder).starts_with(full(judged)))
    return {};
  if (::access(judged.c_str(), W_OK) != 0) return fail_errno("{}: cannot open {}", flag, file.string());
  return {};
}

bool covers(const Address& wide, const Address& other) {
  return wide.ip == other.ip || (wide.is_wildcard() && (!wide.is_v4() || other.is_v4()));
}

// None of these ports is bound, since the role may be running.
Result<> check_ports(const Role& role, const RoleFlags& flags) {
  ListeningPorts ports = role.ports ? role.ports() : ListeningPorts{};
  ports.push_back({"--metrics", flags.metrics});
  if (role.web != nullptr && role.web->listen) ports.push_back({"--web", *role.web->listen});
  for (auto one = ports.begin(); one != ports.end(); ++one) {
    if (one->address.port != 0 && !can_listen_at(one->address))
      return fail("{}: {} is not an address of this machine", one->flag, one->address.to_string());
    for (auto other = ports.begin(); other != one; ++other) {
      const Address& a = one->address;
      const Address& b = other->address;
      if (one->protocol == other->protocol && a.port != 0 && a.port == b.port &&
          (covers(a, b) || covers(b, a)))
        return fail("{} and {} both use {} port {}", other->flag, one->flag, one->protocol, a.port);
    }
  }
  return {};
}

Result<> run(const Role& role, std::optional<Monitor> monitor) {
  const bool talks = logging_json() || !role.when_well.empty();
  if (logging_json()) inform("starting");
  HealthLog health{role};
  const auto report = [&](Vitals vitals) {
    if (const auto valid = check_expiry(role); !valid) {
      vitals.ailment = vitals.ailment.value_or(valid.error());
      vitals.unreadiness = valid.error();
    }
    health.note(vitals.ailment);
    if (take_hangup()) warn("SIGHUP changes nothing: settings are read at the start");
    if (monitor) monitor->update(std::move(vitals));
  };
  return role.run(report).map([&] {
    if (talks) inform("stopped");
  });
}

Result<> start(const std::string& name, const Role& role, const RoleFlags& flags) {
  if (flags.log_json) log_as_json(name);
  if (!flags.check_only) {
    handle_signals();
    claim_open_files();
    if (!role.needs_terminal) survive_hangups();
    log_in_background();
  }
  if (auto checked = role.check ? role.check() : Result<>{}; !checked) return checked;
  const Result<> whole =
      check_expiry(role).and_then([&] { return role.check_parts ? role.check_parts() : Result<>{}; });
  if (!whole && !flags.check_only) warn(whole.error());
  if (flags.check_only) {
    for (const auto& [flag, file] : role.outputs) {
      if (auto checked = check_output(role, flag, *file); !checked) return checked;
    }
    return whole.and_then([&] { return check_output(role, "--trace", flags.trace); })
        .and_then([&] { return check_ports(role, flags); })
        .map([&] { inform(fmt::format("the settings for {} are good", name)); });
  }
  const auto trace = flags.trace.empty() ? nullptr : TraceFile::open(flags.trace);
  if (!trace) return fail("{}", trace.error());
  const TraceScope tracing{trace->get()};
  if (flags.metrics == Address{}) return run(role, std::nullopt);
  return Monitor::start(flags.metrics, name).and_then([&](Monitor monitor) {
    return run(role, std::move(monitor));
  });
}

// It is needed before the parser runs.
std::optional<std::string> config_file_in(const std::vector<std::string>& words) {
  constexpr std::string_view kJoined = "--config=";
  for (auto word = words.begin(); word != words.end(); ++word) {
    if (*word == "--config" && word + 1 != words.end()) return word[1];
    if (word->starts_with(kJoined)) return word->substr(kJoined.size());
  }
  const char* named = std::getenv("MIXCAST_CONFIG");
  return named != nullptr ? std::optional<std::string>{named} : std::nullopt;
}

}  // namespace

void make_role(CLI::App& command, Role role) {
  const auto flags = std::make_shared<RoleFlags>();
  // Shows the health to a monitor. Off, since it opens a port without a password, and starts a thread. Turn
  // it on for any server. There is no gain to measure (journal/verdict.md; journal/player.md has the cost).
  add_address(command, "--metrics", flags->metrics, "Serve /metrics, /healthz and /readyz here, over HTTP");
  // Off, since people read plain lines more easily. Turn it on for a log collector. There is no gain to
  // measure, and no journal entry.
  command.add_flag("--log-json", flags->log_json, "Log one JSON object a line");
  // Shows why the mesh did what it did. Off, since it writes up to 128 MB, with neighbors' addresses. Turn it
  // on to find a fault's cause, as in journal/shed-with-room.md. Neither gain nor cost was measured.
  command.add_option("--trace", flags->trace, "Record the mesh's decisions here, one JSON object a line")
      ->type_name("FILE");
  command.add_option("--config", "A TOML file of settings; 'mixcast config' prints one")
      ->type_name("FILE")
      ->configurable(false);
  command.add_flag("--check", flags->check_only)->group("")->configurable(false);
  set_action(command, [name = command.get_name(), role = std::move(role), flags] {
    return start(name, role, *flags);
  });
}

void add_check_command(CLI::App& app) {
  set_action(
      *app.add_subcommand("check", "Check a role's settings without starting it: check ROLE [FLAGS]"),
      []() -> Result<> { return fail("name a role, as in: mixcast check relay --config mixcast.toml"); });
}

void parse_with_settings(CLI::App& app, std::vector<std::string> words) {
  const bool checks = words.size() > 1 && words[0] == "check" && !words[1].starts_with('-');
  if (checks) {
    words.erase(words.begin());
    words.insert(words.begin() + 1, "--check");  // At the end, another flag could take it for its value.
  }
  for (CLI::App* command :
       app.get_subcommands([&](CLI::App* each) { return !words.empty() && each->check_name(words[0]); })) {
    const auto file = config_file_in(words);
    const bool for_service = file && is_services_file(*file) && (checks || !is_role(command));
    if (for_service) use_services_folder();
    const auto done = preset(*command, file).and_then([&] {
      return for_service && checks
                 ? check_for_service(command->get_name(), paths_in(*file, command->get_name()))
                 : Result<>{};
    });
    if (!done) throw CLI::RuntimeError{done.error(), 1};
  }
  std::ranges::reverse(words);  // As CLI11 wants them.
  app.parse(words);
}

}  // namespace mixcast
