#pragma once

#include <map>
#include <optional>
#include <string>

#include "platform/os/system.h"

namespace CLI {
class App;
}

// A role's flags are its only list of settings. `--upload-kbps` of `broadcast` is also MIXCAST_UPLOAD_KBPS,
// and `upload_kbps` under [broadcast] in a TOML file. A flag beats the environment, which beats the file.
namespace mixcast {

bool is_role(const CLI::App* command);

// The folder and the files to read that a TOML file names for a role, by their settings.
std::map<std::string, Path> paths_in(const std::string& file, const std::string& role);

// Before the command line is parsed: gives the role's options their values from the file and the environment.
Result<> preset(CLI::App& role, const std::optional<std::string>& file);

// For the commands that work on a server's files. Each is the path that `broadcast` or `origin` would take
// from this environment and its MIXCAST_CONFIG, or else the default. A key that is `given` comes first.
Result<Path> servers_data();
Result<Path> servers_key(const Path& given);

// A TOML file with every setting of every role, described and commented out.
std::string describe_settings(const CLI::App& program);

}  // namespace mixcast
