#include "origin/archive/newest.h"

#include <fcntl.h>

#include "origin/archive/archive_chunk.h"
#include "origin/archive/disk.h"
#include "origin/archive/fields.h"
#include "origin/archive/notes.h"

namespace mixcast {
namespace {

// The second line, by Newest::Use.
constexpr std::array<std::string_view, 3> kUses{"", "running\n", "stopped\n"};

}  // namespace

// The number is there twice, so that damage shows.
Newest::Newest(const Path& folder) : path_(folder / "newest") {
  const auto bytes = is_there(path_) ? read_file(path_, SIZE_MAX) : Bytes{};
  if (!bytes) {
    was_read_ = fail("{}", bytes.error());
    return;
  }
  const std::string text{bytes->begin(), bytes->end()};
  const std::string line = text.substr(0, text.find('\n'));
  Fields fields{line};
  if (const SegmentId number = fields.number(); fields.number() == number) number_ = number;
  for (const Use use : {Use::kRunning, Use::kStopped}) {
    if (text.find(kUses[static_cast<std::size_t>(use)]) != std::string::npos) use_ = use;
  }
}

void Newest::advance(SegmentId synced) {
  if (synced <= number_) return;
  number_ = synced;
  write();
}

void Newest::note_use(Use use) {
  use_ = use;
  if (was_read_ || file_) write();
}

void Newest::write() {
  if (!file_) file_ = Fd{::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  const std::string line =
      fmt::format("{0:015} {0:015}\n{1}", number_, kUses[static_cast<std::size_t>(use_)]);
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
