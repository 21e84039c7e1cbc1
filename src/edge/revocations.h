#pragma once

#include <string>
#include <vector>

#include "platform/os/system.h"

// The file `revoked-edges` in an origin's data folder has a name on each line. A running origin follows it.
namespace mixcast {

inline constexpr const char* kRevocationsFile = "revoked-edges";

// A name is there once for each time that it was revoked.
Result<std::vector<std::string>> read_revocations(const Path& data);
// Durable when it returns.
Result<> revoke_edge(const Path& data, const std::string& name);

}  // namespace mixcast
