#pragma once

#include "origin/archive/disk.h"
#include "origin/archive/high_water.h"
#include "origin/archive/notes.h"

namespace mixcast {

// A server with partners may be left behind at any moment, so its newest segment is the event's only while it
// says so, again and again. It does that in a file `level`, which is void when its time is up or its writer
// gone.
class VouchFile {
 public:
  // Marks the archive as one with partners.
  static Result<VouchFile> open(const Path& folder);

  void renew(Instant until) const;
  // Whether the disk takes a sync.
  [[nodiscard]] bool probe() const;

 private:
  explicit VouchFile(Fd file) : file_(std::move(file)) {}

  Fd file_;
};

// Tells a file from any copy of it.
[[nodiscard]] SegmentId file_id(const Path& path);
// Tells a folder with partners from any copy of it, such as a backup that was put back. A snapshot of the
// whole file system has the same.
[[nodiscard]] SegmentId disk_id(const Path& folder);
// For how long it has had that id. Not every file system can tell.
[[nodiscard]] std::optional<Duration> disk_age(const Path& folder);

// Gives a folder another id if a backup has been copied over it. Call it before writing there.
//
// Whatever rolls the segments back rewrites `newest` too, or that would show the loss. So this file has a
// *seal*: room that is allotted to it beyond its end. No copy has that, and writing the file anew frees it,
// while a move or a change of owner leaves it. Where there can be no seal, any such change counts, and so
// does a new time on the file `dated`.
Result<> notice_restore(const Path& folder, Disk& disk);

// Whether the last origin left the folder so, by the same signs. Call it before notice_restore().
[[nodiscard]] bool is_original(const Path& folder);

// Whether it shows those signs. A folder that is new, or whose `newest` is lost, is neither.
[[nodiscard]] bool is_copy(const Path& folder);

// Marks the archive as that of an origin without partners, whose end needs nobody's word. An event that it
// had with partners, and did not see ended, stays in doubt until it meets them again.
Result<> mark_alone(const Path& folder);
[[nodiscard]] bool is_marked_alone(const Path& folder);

// All that an archive's folder knows beside its segments.
struct Evidence {
  enum class Company { kUnsaid, kAlone, kPartners };

  Notes notes;  // With what the writers last synced among the reached.
  Company company = Company::kUnsaid;
  bool vouched = false;
  Result<>
      newest_was_read;  // Without that, only a stored end shows that nothing is lost behind the last segment.
};

// Call it before reading the segments, which then are at least as new.
Result<Evidence> read_evidence(const Path& folder);

}  // namespace mixcast
