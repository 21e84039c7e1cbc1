#include "origin/lone_term.h"

#include <fcntl.h>

#include "origin/archive/checksum.h"
#include "origin/archive/evidence.h"
#include "protocol/tracking/numbering.h"

namespace mixcast {
namespace {

constexpr const char* kFile = "rank";
constexpr std::size_t kFileBytes = 8;

}  // namespace

Result<> store_rank(const Path& data, const standby::State& own) {
  Bytes bytes(kFileBytes);
  Writer out{bytes};
  out.u32(own.rank);
  out.u32(own.servers);
  bytes = with_checksum(kFile, bytes);
  const Path path = data / kFile;
  if (read_file(path, bytes.size()) == bytes) return {};
  const Fd file{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  if (Disk disk; file && disk.write(file, 0, bytes) && disk.sync(file) && disk.sync_entry(path)) return {};
  return fail_errno("cannot write {}", path.string());
}

Result<Term> claim_lone_term(const Path& data, const HighWater& known, EventTime now) {
  const auto range_at = [&](EventTime time) { return number_limit(time, known.term) / kTermSpan; };
  if (known.term == 0 || range_at(now) == range_at(known.time.value_or(now)) || !is_there(data / kFile))
    return known.term;
  return read_file(data / kFile, SIZE_MAX).and_then([&](const Bytes& bytes) -> Result<Term> {
    Reader in{checked_or_older(kFile, bytes, kFileBytes)};
    const standby::Rank rank{in.u32(), in.u32()};
    if (rank.index >= rank.count || rank.count > UINT8_MAX || rank.owns(known.term)) return known.term;
    const Term own = rank.first_after(known.term);
    return write_note(data, NoteKind::kBegan, disk_id(data), own).map([&] { return own; });
  });
}

}  // namespace mixcast
