#pragma once

#include <optional>
#include <string>

#include "base/result.h"

namespace CLI {
class App;
}

// A role's flags are its only list of settings. `--upload-kbps` of `broadcast` is also MIXCAST_UPLOAD_KBPS,
// and `upload_kbps` under [broadcast] in a TOML file. A flag beats the environment, which beats the file.
namespace mixcast {

// Before the command line is parsed: gives the role's options their values from the file and the environment.
Result<> preset(CLI::App& role, const std::optional<std::string>& file);

// A TOML file with every setting of every role, described and commented out.
std::string describe_settings(const CLI::App& program);

}  // namespace mixcast
