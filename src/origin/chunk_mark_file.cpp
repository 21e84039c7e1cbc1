#include "origin/chunk_mark_file.h"

#include <fcntl.h>

#include "media/chunker.h"
#include "origin/archive/notes.h"

namespace mixcast {
namespace {

constexpr Duration kOldest = 30s;
// The birth of the marked segment in microseconds, and then the mark.
constexpr std::size_t kFileBytes = 8 + kChunkMarkBytes;

void overwrite(const Path& path, const Bytes& bytes) {
  const Fd file{open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)};
  if (!file || write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) unlink(path.c_str());
}

}  // namespace

std::optional<ChunkMark> ChunkMarkFile::read(EventTime now) const {
  const auto bytes = read_file(path_, kFileBytes);
  if (!bytes || bytes->size() != kFileBytes) return std::nullopt;
  Reader in{*bytes};
  const std::uint64_t age_us = static_cast<std::uint64_t>(now.time_since_epoch() / 1us) - in.u64();
  if (age_us > kOldest / 1us) return std::nullopt;
  // The next event's numbers jump, which tells it from a restart at a relay that has missed the End.
  const auto notes = read_notes(path_.parent_path());
  if (!notes) return std::nullopt;
  const std::set<EventTime> ends = notes->times_of_ends();
  if (ends.lower_bound(now - Duration{age_us}) != ends.end()) return std::nullopt;
  return read_chunk_mark(in);
}

void ChunkMarkFile::note(const Segment& segment) {
  if (segment.dealing && segment.dealing->chunk) {
    unwritten_.resize(kFileBytes);
    Writer out{unwritten_};
    out.u64(segment.born.time_since_epoch() / 1us);
    write_chunk_mark(out, *segment.dealing->chunk);
  }
  if (unwritten_.empty() || (writing_.valid() && writing_.wait_for(0s) != std::future_status::ready)) return;
  writing_ = std::async(std::launch::async, overwrite, path_, std::exchange(unwritten_, {}));
}

}  // namespace mixcast
