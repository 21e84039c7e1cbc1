#include "origin/archive/incomplete.h"

#include <fcntl.h>

#include <sstream>

#include "origin/archive/archive_chunk.h"
#include "origin/archive/disk.h"
#include "origin/archive/newest.h"
#include "origin/archive/notes.h"

namespace mixcast {
namespace {

Path mark_in(const Path& folder) { return folder / "incomplete"; }

// The reason, and on a second line the number twice, so that damage shows.
std::istringstream read_mark(const Path& folder) {
  const Bytes bytes = read_file(mark_in(folder), 4096).value_or(Bytes{});
  return std::istringstream{std::string{bytes.begin(), bytes.end()}};
}

SegmentId last_passed_end(const Path& folder) {
  const std::set<SegmentId> ends = read_notes(folder).value_or(Notes{}).ends;
  const auto above = ends.lower_bound(std::max(Newest{folder}.number(), Newest{copies_in(folder)}.number()));
  return above == ends.begin() ? 0 : *std::prev(above);
}

}  // namespace

Result<> mark_incomplete(const Path& folder, std::string_view reason) {
  const Path path = mark_in(folder);
  const std::string text = fmt::format(
      "{0}\n{1} {1}\n", reason, why_incomplete(folder) ? complete_up_to(folder) : last_passed_end(folder));
  const Fd file{::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644)};
  Disk disk;
  // The name is the mark. A full disk may have no room for the reason.
  if (file) std::ignore = disk.write(file, 0, Bytes{text.begin(), text.end()});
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
  std::string reason;
  std::getline(read_mark(folder), reason);
  return reason.empty() ? "it may lack what a partner has" : reason;
}

SegmentId complete_up_to(const Path& folder) {
  std::istringstream mark = read_mark(folder);
  std::string reason;
  SegmentId number = 0;
  SegmentId again = 0;
  return std::getline(mark, reason) >> number >> again && number == again ? number : 0;
}

}  // namespace mixcast
