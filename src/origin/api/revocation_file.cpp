#include "origin/api/revocation_file.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "edge/revocations.h"
#include "origin/api/settings_file.h"

namespace mixcast::api {
namespace {

constexpr Duration kConfirmationPatience = 10s;
// Above the stamps that are counts, and below the time of any lift.
constexpr EventTime kImported{24h};

Fd open_folder(const Path& path) { return Fd{::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)}; }

bool server_runs(const Path& settings_folder) {
  const Fd folder = open_folder(settings_folder);
  return folder && flock(folder.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

}  // namespace

bool RevocationFile::read_into(Settings& settings) {
  show_presence();
  const auto is_there = [&] { return access((data_ / kRevocationsFile).c_str(), F_OK) == 0; };
  const bool was_there = is_there();
  const auto lines = read_revocations(data_);
  if (!lines) return false;
  const EventTime added = std::exchange(is_import_, false) ? kImported : wall_clock();
  if (*lines == lines_) return false;
  for (const std::string& name : *lines) {
    // The server writes a line itself before it saves that it has, and may have died in between.
    const std::ptrdiff_t own = settings.revoked_edges.contains(name) ? 1 : 0;
    if (std::ranges::count(*lines, name) > std::max(std::ranges::count(lines_, name), own))
      settings.set_revoked(name, true, added);
  }
  // With the lowest stamp, it lifts only the revocation that this server knows of.
  for (const std::string& name : std::exchange(lines_, *lines)) {
    if (was_there && is_there() && std::ranges::count(lines_, name) == 0)
      settings.set_revoked(name, false, EventTime{});
  }
  return true;
}

void RevocationFile::write(const std::set<std::string>& revoked) {
  show_presence();
  if (std::set<std::string>{lines_.begin(), lines_.end()} == revoked) return;
  if (const auto lines = read_revocations(data_); lines && *lines != lines_)
    return;  // That edit comes first.
  std::string text;
  for (const std::string& name : revoked) text += name + "\n";
  if (const auto written = replace_file(data_ / kRevocationsFile, text); written) {
    lines_.assign(revoked.begin(), revoked.end());
  } else if (std::exchange(complaint_, written.error()) != written.error()) {
    warn(complaint_);
  }
}

void RevocationFile::show_presence() {
  if (lock_) return;
  Fd folder = open_folder(settings_folder_);
  if (folder && flock(folder.get(), LOCK_EX | LOCK_NB) == 0) lock_.emplace(std::move(folder));
}

Result<bool> revoke_and_confirm(const Path& data, const std::string& name) {
  for (const Instant began = host_now(); host_now() - began < kConfirmationPatience;) {
    const auto lines = revoke_edge(data, name).and_then([&] { return read_revocations(data); });
    if (!lines) return fail("{}", lines.error());
    // The server may replace the file at this very moment. The line is then added again.
    for (; host_now() - began < kConfirmationPatience; std::this_thread::sleep_for(20ms)) {
      const auto saved = SettingsFile::open(data / kSettingsFolder, {});
      if (saved && saved->saved().revoked_edges.contains(name) && saved->revocation_lines() &&
          std::ranges::count(*saved->revocation_lines(), name) >= std::ranges::count(*lines, name))
        return true;
      if (std::ranges::count(*lines, name) == 0 || read_revocations(data) != lines) break;
      if (!server_runs(data / kSettingsFolder)) return false;
    }
  }
  return fail(
      "{} is revoked at this server, but the server has not confirmed it, as when it cannot reach etcd. "
      "Repeat "
      "this at its partner",
      name);
}

}  // namespace mixcast::api
