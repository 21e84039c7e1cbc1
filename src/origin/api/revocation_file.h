#pragma once

#include "origin/api/settings.h"
#include "platform/os/system.h"

namespace mixcast::api {

// In a server's data folder.
inline constexpr const char* kSettingsFolder = "api";

// Keeps a server's `revoked-edges` and its settings in step. A line that is added revokes its edge, and one
// that is removed lifts the revocation. A file that is missing or cannot be read changes nothing.
class RevocationFile {
 public:
  // `lines` are those that the settings in `settings_folder` take into account, if they hold revocations.
  RevocationFile(Path settings_folder, const std::optional<std::vector<std::string>>& lines)
      : settings_folder_(std::move(settings_folder)),
        lines_(lines.value_or(std::vector<std::string>{})),
        is_import_(!lines) {}

  // Returns whether the file had changed.
  bool read_into(Settings& settings);
  void write(const std::set<std::string>& revoked);
  [[nodiscard]] const std::vector<std::string>& lines() const { return lines_; }

 private:
  void show_presence();

  Path settings_folder_;
  Path data_ = settings_folder_.parent_path();
  std::vector<std::string> lines_;
  bool is_import_;
  std::optional<Fd> lock_;  // It tells revoke_and_confirm() that a server runs.
  std::string complaint_;
};

// Revokes an edge from outside the server. If one runs in `data`, it waits until that has confirmed the
// revocation as it would a call of the API, and returns true.
Result<bool> revoke_and_confirm(const Path& data, const std::string& name);

}  // namespace mixcast::api
