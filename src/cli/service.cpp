#include "cli/service.h"

#include <sys/stat.h>

#include <optional>

namespace mixcast {
namespace {

namespace fs = std::filesystem;

const Path kFolder = "/var/lib/mixcast";

Path resolved(const Path& path) {
  std::error_code ignored;
  return fs::weakly_canonical("/" / path, ignored);
}

bool is_inside(const Path& path, const Path& folder) {
  return (resolved(path) / "").string().starts_with((resolved(folder) / "").string());
}

// Whatever is missing passes: the role's own check tells whether it is needed.
bool others_may(const Path& path, mode_t right) {
  struct stat status {};
  return ::stat(path.c_str(), &status) != 0 || (status.st_mode & right) != 0;
}

bool can_read(const std::string& role, const Path& file) {
  if (role == "broadcast" && is_inside(file, kFolder)) {
    struct stat own {
    }, folder{};
    return others_may(file, S_IROTH) ||
           (::stat(file.c_str(), &own) == 0 && ::stat(kFolder.c_str(), &folder) == 0 &&
            own.st_uid == folder.st_uid);
  }
  for (const char* hidden : {"/home", "/root", "/run/user", "/tmp", "/var/tmp"}) {
    if (is_inside(file, hidden)) return false;
  }
  for (const Path& way : {"/" / file, resolved(file)}) {
    for (Path folder = way.parent_path(); folder.has_relative_path(); folder = folder.parent_path()) {
      if (!others_may(folder, S_IXOTH)) return false;
    }
  }
  return others_may("/" / file, S_IROTH);
}

std::optional<std::string> obstacle(const std::string& role, const std::string& key, const Path& path) {
  if (key == "data" && !is_inside(path, kFolder))
    return fmt::format("cannot write {}. Make that writable by a group, name it in ReadWritePaths",
                       path.string());
  if (key != "data" && !can_read(role, path))
    return fmt::format("cannot read {}. Put that under /etc, readable by a group", path.string());
  return std::nullopt;
}

}  // namespace

bool is_services_file(const Path& settings) {
  std::error_code ignored;
  return fs::equivalent(settings, "/etc/mixcast/mixcast.toml", ignored);
}

void use_services_folder() { ::setenv("XDG_STATE_HOME", kFolder.parent_path().c_str(), 0); }

Result<> check_for_service(const std::string& role, std::map<std::string, Path> paths) {
  if (role != "broadcast" && role != "relay" && role != "edge") return {};
  if (role == "broadcast")
    paths.emplace("key", (paths.contains("data") ? paths["data"] : kFolder) / "event.key");
  const Path unit = fmt::format("/etc/systemd/system/mixcast-{}.service", role);
  const bool changed =
      ::access(unit.c_str(), F_OK) == 0 || ::access((unit.string() + ".d").c_str(), F_OK) == 0;
  for (const auto& [key, path] : paths) {
    const auto reason = obstacle(role, key, path);
    if (!reason) continue;
    const std::string message = fmt::format(
        "{}: as packaged, the service is not root, and {}, and add SupplementaryGroups=GROUP with `systemctl "
        "edit mixcast-{}`",
        key, *reason, role);
    if (!changed) return fail("{}", message);
    warn(message);
  }
  return {};
}

}  // namespace mixcast
