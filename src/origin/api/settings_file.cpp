#include "origin/api/settings_file.h"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "base/crypto/crypto.h"
#include "base/crypto/hex.h"
#include "origin/archive/disk.h"

namespace mixcast::api {
namespace {

constexpr const char* kFileName = "settings.json";
constexpr std::size_t kMaxFileBytes = 1'000'000;

}  // namespace

Result<> replace_file(const Path& path, std::string_view text) {
  Disk disk;
  if (access(path.c_str(), F_OK) != 0 && !create_folders(path.parent_path(), disk))
    return fail_errno("cannot create {}", path.parent_path().string());
  const Path draft = Path{path} += ".new";
  const Fd file{::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)};
  if (file && disk.write(file, 0, bytes_of(text)) && disk.sync(file) &&
      ::rename(draft.c_str(), path.c_str()) == 0 && disk.sync_entry(path))
    return {};
  return fail_errno("cannot write {}", path.string());
}

Result<SettingsFile> SettingsFile::open(Path folder, const Values& flags) {
  SettingsFile file;
  file.folder_ = std::move(folder);
  for (const auto& [name, value] : flags) file.flag_digests_[name] = sha256_hex(bytes_of(value));
  const Path path = file.folder_ / kFileName;
  if (access(path.c_str(), F_OK) != 0 && errno == ENOENT) return file;
  const auto bytes = read_file(path, kMaxFileBytes);
  if (!bytes) return fail("{}", bytes.error());
  const std::string text{bytes->begin(), bytes->end()};
  const auto settings = parse_settings(text);
  if (!settings)
    return fail("{}: {}. Remove it to go back to the flags' title and stream key", path.string(),
                settings.error());
  file.saved_ = *settings;
  if (const auto poster = read_file(file.poster_path(*settings), Poster::kMaxBytes);
      poster && sha256_hex(*poster) == settings->poster_name())
    file.saved_.poster = make_poster({poster->begin(), poster->end()}).value_or(nullptr);
  const nlohmann::json digests = nlohmann::json::parse(text)["flags"];
  for (const auto& [name, value] : flags) {
    if (digests.contains(name) && digests[name] == file.flag_digests_[name]) continue;
    file.has_old_digests_ = true;
    if (!value.empty()) file.changed_flags_[name] = value;
  }
  return file;
}

Result<> SettingsFile::save(const Settings& settings) {
  if (settings == saved_ && !has_old_digests_) return {};
  if (settings.poster && settings.poster != saved_.poster) {
    if (auto written = replace_file(poster_path(settings), settings.poster->bytes); !written) return written;
  }
  nlohmann::json text = write_settings(settings);
  text["flags"] = flag_digests_;
  return replace_file(folder_ / kFileName, text.dump(2, ' ', false, nlohmann::json::error_handler_t::replace))
      .map([&] {
        if (settings.poster_name() != saved_.poster_name()) ::unlink(poster_path(saved_).c_str());
        saved_ = settings;
        has_old_digests_ = false;
      });
}

Path SettingsFile::poster_path(const Settings& settings) const {
  return folder_ / ("poster-" + settings.poster_name());
}

}  // namespace mixcast::api
