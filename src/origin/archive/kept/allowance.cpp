#include "origin/archive/kept/allowance.h"

#include <ranges>

#include "origin/archive/index.h"
#include "origin/archive/notes.h"

namespace mixcast {
namespace {

Numbers::interval_type span_of(EventTime from, EventTime to) {
  return from_to(from.time_since_epoch().count(), to.time_since_epoch().count());
}

}  // namespace

// What cannot be read is left out, so that more stays.
OnlyKept::OnlyKept(const Path& data) {
  const auto kept = list_kept(data);
  if (!kept || kept->empty()) return;
  const auto chunks = summarize_archive(data);
  if (!chunks) return;
  Numbers published;
  for (const ChunkSummary& chunk : *chunks) published.add(span_of(chunk.head.born, chunk.last_born));
  for (const Path& file : *kept) {
    const auto held = cuts_in(file);
    if (held && !intersects(published, span_of(held->first.born, held->last.born)))
      files_.push_back({file, held->first.born, held->last.born});
  }
  std::ranges::sort(files_, {}, &File::from);
  EventTime counted_from = EventTime::max();
  for (std::uint64_t bytes = 0; File & file : std::views::reverse(files_)) {
    if (file.to <= counted_from) {
      bytes += size_of(file.path);
      counted_from = file.from;
    }
    file.bytes_from_here = bytes;
  }
}

std::uint64_t OnlyKept::bytes_after(EventTime time) const {
  const auto first = std::ranges::lower_bound(files_, time, std::less_equal{}, &File::from);
  return first == files_.end() ? 0 : first->bytes_from_here;
}

std::vector<Path> OnlyKept::beyond(std::uint64_t keep_bytes) const {
  std::vector<Path> paths;
  for (const File& file : files_) {
    if (bytes_after(file.to) > keep_bytes) paths.push_back(file.path);
  }
  return paths;
}

}  // namespace mixcast
