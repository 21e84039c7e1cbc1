#include "origin/chunk_mark_file.h"

#include <fcntl.h>

#include "media/chunker.h"
#include "origin/archive/checksum.h"
#include "origin/archive/fields.h"
#include "origin/archive/notes.h"

namespace mixcast {
namespace {

constexpr Duration kOldest = 30s;
// The birth of the marked segment in microseconds, and then the mark. Since format 5 a checksum follows.
constexpr std::size_t kFileBytes = 8 + kChunkMarkBytes;

void overwrite(const Path& path, const Bytes& bytes) {
  const Fd file{open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)};
  if (!file || write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) unlink(path.c_str());
}

}  // namespace

std::optional<ChunkMark> ChunkMarkFile::read(EventTime now) const {
  const Bytes bytes = read_file(path_, SIZE_MAX).value_or(Bytes{});
  Reader in{checked_or_older(path_.filename().string(), bytes, kFileBytes)};
  const EventTime born = read_time(in);
  if (!in.ok() || born > now || now - born > kOldest) return std::nullopt;
  // The next event's numbers jump, which tells it from a restart at a relay that has missed the End.
  const auto notes = read_notes(path_.parent_path());
  if (!notes) return std::nullopt;
  const std::set<EventTime> ends = notes->times_of_ends();
  if (ends.lower_bound(born) != ends.end()) return std::nullopt;
  return read_chunk_mark(in);
}

void ChunkMarkFile::note(const Segment& segment) {
  if (segment.dealing && segment.dealing->chunk) {
    unwritten_.resize(kFileBytes);
    Writer out{unwritten_};
    write_time(out, segment.born);
    write_chunk_mark(out, *segment.dealing->chunk);
    unwritten_ = with_checksum(path_.filename().string(), unwritten_);
  }
  if (unwritten_.empty() || (writing_.valid() && writing_.wait_for(0s) != std::future_status::ready)) return;
  writing_ = std::async(std::launch::async, overwrite, path_, std::exchange(unwritten_, {}));
}

}  // namespace mixcast
