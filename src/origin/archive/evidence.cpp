#include "origin/archive/evidence.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "origin/archive/archive_chunk.h"
#include "origin/archive/catalog.h"
#include "origin/archive/key_mark.h"
#include "origin/archive/newest.h"

namespace mixcast {
namespace {

constexpr const char* kLevel = "level";
constexpr const char* kAlone = "alone";
constexpr const char* kDated = "dated";
constexpr timespec kDate{.tv_sec = 1'000'000'000};  // Every file system can hold it.

constexpr std::size_t kSealBytes = 128 << 10;  // More than a file system's block.

struct stat status_of(const Fd& file) {
  struct stat status {};
  fstat(file.get(), &status);
  return status;
}

bool is_sealed(const Fd& file) { return std::cmp_greater_equal(status_of(file).st_blocks * 512, kSealBytes); }

// Our own writes set both times at once.
bool was_changed_since_written(const Fd& file) {
  const struct stat status = status_of(file);
  return status.st_ctim.tv_sec != status.st_mtim.tv_sec || status.st_ctim.tv_nsec != status.st_mtim.tv_nsec;
}

// A copy that keeps no times gives that file the time of copying.
bool has_lost_date(const Path& folder) {
  struct stat status {};
  return ::stat((folder / kDated).c_str(), &status) == 0 && status.st_mtim.tv_sec != kDate.tv_sec;
}

void give_date(const Path& folder) {
  const Path draft = folder / "draft";
  const Fd file{::open(draft.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  const bool dated = futimens(file.get(), std::array{kDate, kDate}.data()) == 0 && fsync(file.get()) == 0 &&
                     status_of(file).st_mtim.tv_sec == kDate.tv_sec;
  if (dated && ::rename(draft.c_str(), (folder / kDated).c_str()) == 0) return;
  for (const Path& each : {draft, folder / kDated}) ::unlink(each.c_str());
}

// No program can set it.
std::optional<EventTime> birth_of(const Path& file) {
  struct statx status {};
  ::statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME, &status);
  if ((status.stx_mask & STATX_BTIME) == 0 || status.stx_btime.tv_sec == 0) return std::nullopt;
  return EventTime{status.stx_btime.tv_sec * 1s + status.stx_btime.tv_nsec / 1000 * 1us};
}

// A `newest` that is missing, empty or all zeros is new or damaged, and no backup's: it is given a number
// before anything is stored.
bool is_blank(const Path& newest) {
  return !is_there(newest) ||
         std::ranges::all_of(read_file(newest, 4096).value_or(Bytes{1}), std::logical_not{});
}

bool unmark_alone(const Path& folder) {
  const Fd file{::open((folder / kAlone).c_str(), O_WRONLY | O_CLOEXEC)};
  return file ? ftruncate(file.get(), 1) == 0 && fsync(file.get()) == 0 : errno == ENOENT;
}

// Partners may go on with an event that this server leaves, as with one from which it is cut off.
Result<> note_parting(const Path& folder) {
  if (is_marked_alone(folder) || !is_there(folder / kLevel)) return {};
  return read_catalog(folder).and_then([&](const Catalog& catalog) {
    if (catalog.events().empty() || catalog.events().back().end) return Result<>{};
    SegmentId since = catalog.events().back().last_born.time_since_epoch() / 1ms;
    while (catalog.notes().of_terms.contains({NoteKind::kMet, since})) ++since;
    return write_note(folder, NoteKind::kCutOff, since);
  });
}

bool is_vouched_for(const Path& folder) {
  const Fd file{::open((folder / kLevel).c_str(), O_RDONLY | O_CLOEXEC)};
  struct flock lock {
    .l_type = F_RDLCK
  };
  std::array<std::uint8_t, 8> until{};
  return fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK &&
         ::read(file.get(), until.data(), until.size()) > 0 &&
         host_now() < Instant{Duration{static_cast<std::int64_t>(Reader{until}.u64())}};
}

}  // namespace

Result<VouchFile> VouchFile::open(const Path& folder) {
  const Path path = folder / kLevel;
  Fd file{::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644)};
  struct flock lock {
    .l_type = F_WRLCK
  };
  if (!file || fcntl(file.get(), F_OFD_SETLK, &lock) != 0 || !unmark_alone(folder) ||
      !Disk{}.sync_entry(path))
    return fail_errno("cannot write {}", path.string());
  return VouchFile{std::move(file)};
}

// Where it cannot write, the last vouch lapses.
void VouchFile::renew(Instant until) const {
  std::array<std::uint8_t, 8> bytes;
  Writer{bytes}.u64(until.time_since_epoch().count());
  std::ignore = Disk{}.write(file_, 0, bytes);
}

bool VouchFile::probe() const {
  constexpr std::array<std::uint8_t, 1> kBeyondTheTime{};
  return Disk{}.write(file_, 8, kBeyondTheTime) && Disk{}.sync(file_);
}

// Inodes are used again, and not all file systems keep them.
SegmentId file_id(const Path& path) {
  const auto born = birth_of(path);
  const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  const std::uint64_t id = born ? born->time_since_epoch().count() : status_of(file).st_ino;
  return static_cast<SegmentId>(id % (1ULL << 48));
}

SegmentId disk_id(const Path& folder) { return file_id(folder / kLevel); }

std::optional<Duration> disk_age(const Path& folder) {
  const auto born = birth_of(folder / kLevel);
  return born ? std::optional{std::max<Duration>(wall_clock() - *born, 0s)} : std::nullopt;
}

Result<> notice_restore(const Path& folder, Disk& disk) {
  Newest newest{folder};
  const Fd file{::open(newest.path().c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  const bool is_empty = is_blank(newest.path());
  if (is_sealed(file) && !is_empty) return {};
  if (const Path level = folder / kLevel; !is_empty && is_there(level)) {
    const Path draft = folder / "draft";
    const Fd fresh{::open(draft.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
    disk.reserve(fresh, kSealBytes);
    if (!is_sealed(fresh) && !was_changed_since_written(file) && !has_lost_date(folder)) {
      ::unlink(draft.c_str());
    } else if (!fresh || ftruncate(fresh.get(), 0) != 0 || ::rename(draft.c_str(), level.c_str()) != 0 ||
               !disk.sync_entry(level)) {
      return fail_errno("cannot write {}", level.string());
    }
  }
  disk.reserve(file, kSealBytes);
  is_sealed(file) ? void(Disk{}.sync(file)) : give_date(folder);
  newest.write();  // Not synced: a power cut that frees the seal then takes the number too.
  return {};
}

bool is_original(const Path& folder) {
  const Fd file{::open(Newest{folder}.path().c_str(), O_RDONLY | O_CLOEXEC)};
  return file && (is_sealed(file) ||
                  (is_there(folder / kDated) && !was_changed_since_written(file) && !has_lost_date(folder)));
}

bool is_copy(const Path& folder) {
  const Newest newest{folder};
  return newest.was_read() && !is_blank(newest.path()) && !is_original(folder);
}

// The file counts while it is empty. It is never removed, since a backup would not learn of that.
bool is_marked_alone(const Path& folder) {
  struct stat status {};
  return ::stat((folder / kAlone).c_str(), &status) == 0 && status.st_size == 0;
}

Result<> mark_alone(const Path& folder) {
  if (auto noted = note_parting(folder); !noted) return noted;
  const Path path = folder / kAlone;
  if (Fd{::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644)} && Disk{}.sync_entry(path))
    return {};
  return fail_errno("cannot write {}", path.string());
}

Result<Evidence> read_evidence(const Path& folder) {
  Evidence evidence{.vouched = is_vouched_for(folder)};
  evidence.company = is_marked_alone(folder)     ? Evidence::Company::kAlone
                     : is_there(folder / kLevel) ? Evidence::Company::kPartners
                                                 : Evidence::Company::kUnsaid;
  std::set<SegmentId> newest;
  for (const Path& each : {folder, copies_in(folder)}) {
    const Newest file{each};
    newest.insert(file.number());
    if (!file.was_read()) evidence.newest_was_read = file.was_read();
  }
  // The key may be beside it, and its mark newer than a backup, or than an archive from before those files.
  const bool heeds_mark = *newest.rbegin() == 0 || evidence.company == Evidence::Company::kAlone;
  const auto mark = heeds_mark ? KeyMark::beside(folder / "event.key") : std::nullopt;
  if (mark && !mark->was_read()) evidence.newest_was_read = mark->was_read();
  return read_notes(folder).map([&](Notes notes) {
    // A later event may have been held with this key in another folder.
    if (mark && (!mark->is_lent() || notes.inside_event(*newest.rbegin())))
      newest.insert(mark->found().number);
    notes.reached.merge(newest);
    evidence.notes = std::move(notes);
    return evidence;
  });
}

}  // namespace mixcast
