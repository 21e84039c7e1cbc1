#include "origin/archive/incomplete.h"

#include <fcntl.h>

#include "origin/archive/disk.h"

namespace mixcast {
namespace {

Path mark_in(const Path& folder) { return folder / "incomplete"; }

}  // namespace

Result<> mark_incomplete(const Path& folder, std::string_view reason) {
  const Path path = mark_in(folder);
  const Fd file{::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644)};
  Disk disk;
  // The name is the mark. A full disk may have no room for the reason.
  if (file) std::ignore = disk.write(file, 0, Bytes{reason.begin(), reason.end()});
  if (file && disk.sync(file) && disk.sync_entry(path)) return {};
  return fail_errno("cannot write {}", path.string());
}

// It is not synced: a mark that comes back after a power cut errs on the safe side.
Result<> mark_complete(const Path& folder) {
  if (::unlink(mark_in(folder).c_str()) == 0 || errno == ENOENT) return {};
  return fail_errno("cannot remove {}", mark_in(folder).string());
}

std::optional<std::string> why_incomplete(const Path& folder) {
  if (::access(mark_in(folder).c_str(), F_OK) != 0) return std::nullopt;
  const Bytes reason = read_file(mark_in(folder), 4096).value_or(Bytes{});
  return reason.empty() ? "it may lack what a partner has" : std::string{reason.begin(), reason.end()};
}

}  // namespace mixcast
