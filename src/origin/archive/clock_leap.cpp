#include "origin/archive/clock_leap.h"

#include <fstream>

namespace mixcast {
namespace {

constexpr const char* kFile = "booted";

}  // namespace

const std::string& boot_id() {
  static const std::string kId = [] {
    std::string id;
    std::ifstream{"/proc/sys/kernel/random/boot_id"} >> id;
    return id;
  }();
  return kId;
}

Duration read_clock_leap(const Path& folder, EventTime booted) {
  std::string id;
  std::int64_t ms = 0;
  if (!(std::ifstream{folder / kFile} >> id >> ms) || id != boot_id() || ms >> 48 != 0) return {};
  return booted - EventTime{ms * 1ms};
}

Result<> note_boot(const Path& folder, EventTime booted) {
  const Path path = folder / kFile;
  if (std::ofstream{path} << boot_id() << ' ' << booted.time_since_epoch() / 1ms << '\n' << std::flush)
    return {};
  return fail_errno("cannot write {}", path.string());
}

}  // namespace mixcast
