#pragma once

#include "origin/api/settings.h"
#include "platform/os/system.h"

namespace mixcast::api {

// Durable when it returns, and readable only by us. A crash leaves the old text or the new.
Result<> replace_file(const Path& path, std::string_view text);

// One server's copy of the settings: settings.json in a folder, with the poster beside it.
class SettingsFile {
 public:
  // It writes nothing. `flags` are those that are given.
  static Result<SettingsFile> open(Path folder, const Values& flags);

  [[nodiscard]] const Settings& saved() const { return saved_; }
  // The flags that are given, and differ from what the file says that they were when they were given last.
  [[nodiscard]] const Values& changed_flags() const { return changed_flags_; }
  // The lines of `revoked-edges` that the saved settings take into account. Nothing if those are from before
  // settings held revocations.
  [[nodiscard]] std::optional<std::vector<std::string>> revocation_lines() const {
    return predates_revocations_ ? std::nullopt : std::optional{revocation_lines_};
  }
  // The one that they name. Null if it cannot be read.
  [[nodiscard]] SharedPoster read_poster(const Settings& settings) const;
  // After a failure the file says what it said before, as far as the disk allows.
  Result<> save(const Settings& settings, const std::vector<std::string>& revocation_lines);

 private:
  [[nodiscard]] Path poster_path(const Settings& settings) const;
  Result<> write(const Settings& settings, const std::vector<std::string>& revocation_lines);

  Path folder_;
  Settings saved_;
  Values flag_digests_;
  Values changed_flags_;
  std::vector<std::string> revocation_lines_;
  bool predates_revocations_ = true;
  bool is_stale_ = true;  // The file may differ from these members.
};

}  // namespace mixcast::api
