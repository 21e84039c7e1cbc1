#include "origin/archive/newest.h"

#include <fcntl.h>

#include <sstream>

#include "origin/archive/archive_chunk.h"
#include "origin/archive/disk.h"
#include "origin/archive/notes.h"

namespace mixcast {

// The number is there twice, so that damage shows.
Newest::Newest(const Path& folder) : path_(folder / "newest") {
  const auto bytes = is_there(path_) ? read_file(path_, SIZE_MAX) : Bytes{};
  if (!bytes) {
    was_read_ = fail("{}", bytes.error());
    return;
  }
  std::istringstream words{std::string{bytes->begin(), bytes->end()}};
  SegmentId again = 0;
  if (!(words >> number_ >> again) || again != number_) number_ = 0;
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
  const Newest newest{folder};
  const auto notes = read_notes(folder);
  if (!newest.was_read() || !notes) return kAllSynced;
  const std::set<SegmentId> owed = notes->owed();
  return std::max(newest.number(), owed.empty() ? 0 : *owed.rbegin());
}

}  // namespace mixcast
