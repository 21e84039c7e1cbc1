#include "origin/api/settings_file.h"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "base/crypto/crypto.h"
#include "base/crypto/hex.h"
#include "origin/archive/checksum.h"
#include "origin/archive/disk.h"

namespace mixcast::api {
namespace {

constexpr const char* kFileName = "settings.json";
constexpr std::size_t kMaxFileBytes = 1'000'000;

// What the file has besides the settings.
struct OwnPart {
  Values flags;
  std::vector<std::string> revocation_lines;
  bool has_revocations = true;
};

Result<OwnPart> parse_own_part(const std::string& text) {
  if (!fits_checksum(text)) return fail("it is damaged");
  try {
    const auto json = nlohmann::json::parse(text);
    return OwnPart{json.value("flags", Values{}), json.value("revocation_lines", std::vector<std::string>{}),
                   json.contains("revocation_lines")};
  } catch (const nlohmann::json::exception&) {
    return fail("it is damaged");
  }
}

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
  auto own = settings.and_then([&](const Settings&) { return parse_own_part(text); });
  if (!own)
    return fail("{}: {}. Remove it to go back to the flags' title and stream key", path.string(),
                own.error());
  file.saved_ = *settings;
  file.saved_.poster = file.read_poster(*settings);
  for (const auto& [name, digest] : file.flag_digests_) {
    if (own->flags[name] != digest) file.changed_flags_[name] = flags.at(name);
  }
  file.flag_digests_.merge(own->flags);
  file.revocation_lines_ = std::move(own->revocation_lines);
  file.predates_revocations_ = !own->has_revocations;
  file.is_stale_ = file.predates_revocations_ || !file.changed_flags_.empty();
  return file;
}

SharedPoster SettingsFile::read_poster(const Settings& settings) const {
  if (settings.poster_name().empty()) return nullptr;
  const auto poster = read_file(poster_path(settings), Poster::kMaxBytes);
  if (!poster || sha256_hex(*poster) != settings.poster_name()) return nullptr;
  return make_poster({poster->begin(), poster->end()}).value_or(nullptr);
}

Result<> SettingsFile::save(const Settings& settings, const std::vector<std::string>& revocation_lines) {
  if (settings == saved_ && revocation_lines == revocation_lines_ && !is_stale_) return {};
  if (settings.poster && settings.poster != saved_.poster) {
    if (auto written = replace_file(poster_path(settings), settings.poster->bytes); !written) return written;
  }
  if (auto written = write(settings, revocation_lines); !written) {
    std::ignore = write(saved_, revocation_lines_);  // Perhaps only the folder's sync failed.
    return written;
  }
  if (settings.poster_name() != saved_.poster_name()) ::unlink(poster_path(saved_).c_str());
  saved_ = settings;
  revocation_lines_ = revocation_lines;
  return {};
}

Result<> SettingsFile::write(const Settings& settings, const std::vector<std::string>& revocation_lines) {
  nlohmann::json text = write_settings(settings);
  text["flags"] = flag_digests_;
  text["revocation_lines"] = revocation_lines;
  Result<> written =
      replace_file(folder_ / kFileName,
                   json_with_checksum(text.dump(2, ' ', false, nlohmann::json::error_handler_t::replace)));
  is_stale_ = !written;
  return written;
}

Path SettingsFile::poster_path(const Settings& settings) const {
  return folder_ / ("poster-" + settings.poster_name());
}

}  // namespace mixcast::api
