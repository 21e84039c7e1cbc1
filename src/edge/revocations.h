#pragma once

#include <string>
#include <vector>

#include "platform/os/system.h"

// The file `revoked-edges` in an origin's data folder has a name on each line. A running origin follows it.
namespace mixcast {

Result<std::vector<std::string>> read_revocations(const Path& data);
Result<> revoke_edge(const Path& data, const std::string& name);

}  // namespace mixcast
