#include "origin/archive/newest.h"

#include <fcntl.h>

#include <sstream>

#include "origin/archive/disk.h"
#include "origin/archive/notes.h"

namespace mixcast {
namespace {

std::istringstream words_in(const Path& path) {
  const Bytes bytes = read_file(path, 4096).value_or(Bytes{});
  return std::istringstream{std::string{bytes.begin(), bytes.end()}};
}

}  // namespace

// The number is there twice, so that damage shows.
Newest::Newest(const Path& folder) : path_(folder / "newest") {
  SegmentId again = 0;
  if (!(words_in(path_) >> number_ >> again) || again != number_) number_ = 0;
}

void Newest::advance(SegmentId synced) {
  if (synced <= number_) return;
  number_ = synced;
  write();
}

void Newest::write() {
  if (!file_) file_ = Fd{::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  const std::string line = fmt::format("{0:015} {0:015}\n", number_);
  std::ignore = Disk{}.write(file_, 0, Bytes{line.begin(), line.end()});
}

SegmentId highest_synced(const Path& folder) {
  SegmentId highest = Newest{folder}.number();
  const std::set<SegmentId> owed = read_notes(folder).value_or(Notes{}).owed();
  return owed.empty() ? highest : std::max(highest, *owed.rbegin());
}

}  // namespace mixcast
