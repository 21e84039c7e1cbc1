#pragma once

#include "origin/api/settings.h"
#include "platform/os/system.h"

namespace mixcast::api {

// Durable when it returns, and readable only by us. A crash leaves the old text or the new.
Result<> replace_file(const Path& path, std::string_view text);

// One server's copy of the settings: settings.json in a folder, with the poster beside it.
class SettingsFile {
 public:
  // It writes nothing.
  static Result<SettingsFile> open(Path folder, const Values& flags);

  [[nodiscard]] const Settings& saved() const { return saved_; }
  // The flags that are given, and differ from those of the start that last saved the file.
  [[nodiscard]] const Values& changed_flags() const { return changed_flags_; }
  Result<> save(const Settings& settings);

 private:
  [[nodiscard]] Path poster_path(const Settings& settings) const;

  Path folder_;
  Settings saved_;
  Values flag_digests_;
  Values changed_flags_;
  bool has_old_digests_ = false;
};

}  // namespace mixcast::api
