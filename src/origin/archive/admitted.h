#pragma once

#include <optional>
#include <string>
#include <vector>

#include "platform/os/system.h"

// For each encoder that a server with partners admits, mixcast-ingest leaves an empty file named
// MICROSECONDS-SHA256, by the wall clock and the key. It stays until api/admissions.h has judged it.
namespace mixcast {

inline Path admitted_in(const Path& data) { return data / "admitted"; }

struct AdmittedEncoder {
  Path file;
  EventTime time;
  std::string digest;
};

[[nodiscard]] std::optional<AdmittedEncoder> parse_admission(const Path& file);
Result<std::vector<AdmittedEncoder>> list_admissions(const Path& data);

}  // namespace mixcast
