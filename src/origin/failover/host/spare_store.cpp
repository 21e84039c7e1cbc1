#include "origin/failover/host/spare_store.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace mixcast::standby {
namespace {

constexpr std::uint64_t kLeastRoom = 8 << 20;
// A growing file's mark is told this often, and as late, so that it is not ahead of a copy that keeps up.
constexpr Duration kMarkPeriod = 4s;

SegmentId range_of(const Path& file) {
  const auto salt = static_cast<std::uint64_t>(parse_chunk_name(file).value_or(ChunkName{}).salt);
  return kFirstSpare + static_cast<SegmentId>(salt % (kFirstSpare / kCutsPerWriter)) * kCutsPerWriter;
}

Path file_of(const Path& data, SegmentId first, EventId name) {
  return chunk_path(kept_in(data), first % kCutsPerWriter, Salt{name.random}, SpareName::of(name).format);
}

EventId name_of(const Path& file, Duration span = {}) {
  const ChunkName name = parse_chunk_name(file).value_or(ChunkName{});
  return SpareName{name.format, static_cast<std::uint64_t>(name.salt), span}.id();
}

Note mark_of(const Path& file, const Held& held) {
  const EventTime last_born = std::max(held.last.born, EventTime{});
  return {NoteKind::kSpare,
          range_of(file) + held.last.id,
          is_sealed(file) ? 1U : 0U,
          range_of(file) + first_in_chunk(file),
          floor<std::chrono::milliseconds>(last_born),
          name_of(file, last_born - std::max(held.first.born, EventTime{}))};
}

void label(Segment& cut, const Path& file, std::size_t offset) {
  cut.id += range_of(file);
  cut.run = {.first = first_in_chunk(file), .event = name_of(file)};
  cut.known.number = static_cast<SegmentId>(offset);
}

WasRead floor_over(SegmentId first, SegmentId last) {
  return {.read{kNoLink, first, last}, .pruned = Numbers{from_to(first, last)}};
}

}  // namespace

// It reads only the marks and the ends of short files. The scrubber finds what else a file lacks.
Result<std::vector<Input>> SpareStore::take_stock() {
  const auto files = list_owed(data_);
  if (!files) return fail("{}", files.error());
  std::vector<Input> news;
  Stock stock;
  for (const Path& file : *files) {
    if (!is_numbered_well(file)) continue;
    const std::optional<Held> stored = cuts_in(file);
    const std::optional<Held> held = read_held(file);
    if (const auto last = last_cut_in(file)) {
      stock.held.add(from_to(range_of(file) + first_in_chunk(file), range_of(file) + *last));
      remember(file, *last);
    }
    if (held || stored) news.emplace_back(WasNoted{mark_of(file, held ? *held : *stored)});
  }
  news.emplace_back(std::move(stock));
  return news;
}

std::vector<Input> SpareStore::carry_out(const Read& read) {
  WasRead outcome{read};
  auto each = files_.upper_bound(read.first);
  if (each != files_.begin()) --each;
  for (; each != files_.end() && each->first <= read.last; ++each) {
    const auto& [path, last] = each->second;
    if (last < read.first) continue;
    auto chunk = read_chunk(path, kAllSynced);
    outcome.failed = outcome.failed || (!chunk && size_of(path) > 0);
    if (was_let_go(path)) outcome.pruned.add(from_to(each->first, last));
    for (std::size_t i = 0; chunk && i < chunk->segments.size(); ++i) {
      Segment& cut = chunk->segments[i];
      label(cut, path, chunk->offsets[i]);
      if (read.first <= cut.id && cut.id <= read.last) outcome.segments.push_back(std::move(cut));
    }
  }
  return {std::move(outcome)};
}

std::vector<Input> SpareStore::carry_out(const Write& write) {
  const Segment& first = write.copies.front();
  const Path file = file_of(data_, first.run.first, first.run.event);
  if (was_let_go(file)) return {WasWritten{}, floor_over(first.id, write.copies.back().id)};
  std::vector<Segment> cuts = write.copies;
  for (Segment& cut : cuts)
    std::tie(cut.id, cut.run, cut.known) = std::tuple{cut.id % kCutsPerWriter, RunId{}, Witness{}};
  return {WasWritten{store(file, first.known.number, cuts)}};
}

std::vector<Input> SpareStore::carry_out(const Note& note) {
  if (note.kind != NoteKind::kSpare) return {WasNoted{note}};
  const Path file = file_of(data_, note.from, note.event);
  if (was_let_go(file)) return {floor_over(note.from, note.number), WasNoted{note}};
  ::mkdir(kept_in(data_).c_str(), 0755);
  const Held told{{.id = note.from % kCutsPerWriter, .born = note.time - SpareName::of(note.event).span},
                  {.id = note.number % kCutsPerWriter, .born = note.time}};
  note_owed(file, told);
  if (note.term != 0) seal_kept(file);
  return {WasNoted{note}};
}

bool SpareStore::has_room() const { return disk_.free_bytes(data_).value_or(kLeastRoom) >= kLeastRoom; }

std::vector<Input> SpareStore::note_written(KeptCommit& commit) {
  for (std::size_t offset = commit.offset; Segment & cut : commit.cuts)
    label(cut, commit.file, std::exchange(offset, offset + record_bytes(cut)));
  remember(commit.file, commit.held.last.id);

  const Note mark = mark_of(commit.file, commit.held);
  std::vector<Input> news;
  if (untold_mark_ && mark.time - untold_mark_->time >= kMarkPeriod)
    news.emplace_back(WasNoted{*std::exchange(untold_mark_, {})});
  if (!untold_mark_) untold_mark_ = mark;
  if (commit.closes_file) news.emplace_back(WasNoted{mark});
  return news;
}

void SpareStore::remember(const Path& file, SegmentId last_cut) {
  File& known = files_[range_of(file) + first_in_chunk(file)];
  known = {file, std::max(known.last, range_of(file) + last_cut)};
}

bool SpareStore::was_let_go(const Path& file) {
  if (size_of(file) > 0) return false;
  if (const std::size_t bytes = size_of(needless_in(data_)); std::exchange(needless_bytes_, bytes) != bytes)
    needless_ = list_needless(data_);
  return needless_.contains(file.filename()) || was_pruned(file);
}

Result<> SpareStore::store(const Path& file, std::size_t offset, std::span<const Segment> cuts) {
  if (offset > 2 * kChunkBytes) return fail("a partner has sent input for no place in {}", file.string());
  if (!write_kept(file, offset, cuts, disk_)) return fail_errno("cannot write {}", file.string());
  const auto stored = cuts_in(file);
  if (stored && stored->last.id <= cuts.back().id)
    note_held(file, {stored->first, Held::Edge::of(cuts.back())});
  remember(file, cuts.back().id);
  return {};
}

}  // namespace mixcast::standby
