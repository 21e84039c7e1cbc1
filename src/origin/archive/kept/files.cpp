#include "origin/archive/kept/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <map>
#include <sstream>

#include "origin/archive/checksum.h"
#include "origin/archive/disk.h"
#include "origin/archive/fields.h"
#include "origin/archive/kept/input_log.h"

namespace mixcast {
namespace {

// What follows the first number in a file's name.
std::string writer_of(const Path& file) {
  const std::string name = file.filename().string();
  return name.substr(std::min(name.find('-'), name.size()));
}

constexpr std::size_t kHeldBytes = 2 * (6 + 6 + 8);
constexpr std::uint64_t kUnreadTag = 0x1057'1057'10;  // The high bits of a salt.
constexpr int kUntaggedBits = 24;
constexpr SegmentId kFirstDated = 2;
constexpr const char* kUnreadWords =
    "a part may be lost, since a server could not take it in: its log says why, in a line with 'lost'";

std::array<Path, 2> marks_of(const Path& file) {
  return {held_beside(file), file.parent_path().parent_path() / file.filename().replace_extension(".owed")};
}

Path seal_beside(Path file) { return file.replace_extension(".sealed"); }
Path pruned_beside(Path file) { return file.replace_extension(".pruned"); }

void note_pruned(const Path& file, const Held& held) {
  if (held.last.previous == 0) Fd{::open(pruned_beside(file).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
}

// A twin that came back after a power cut would tell of a loss.
void remove_with_marks(const Path& file) {
  const auto [held, twin] = marks_of(file);
  const bool twin_is_gone = ::unlink(twin.c_str()) == 0 ? Disk{}.sync_entry(twin) : errno == ENOENT;
  if (twin_is_gone && (::unlink(held.c_str()) == 0 || errno == ENOENT)) ::unlink(file.c_str());
  ::unlink(seal_beside(file).c_str());
}

// A backup never learns that a file was removed, but gets that list.
void drop_needless(std::vector<KeptLoss>& losses, const Path& data) {
  if (losses.empty()) return;
  const Bytes bytes = read_file(needless_in(data), SIZE_MAX).value_or(Bytes{});
  const std::string names{bytes.begin(), bytes.end()};
  std::erase_if(losses, [&](const KeptLoss& loss) {
    return names.find(loss.file.filename().string()) != std::string::npos;
  });
}

// Before format 5 a mark had no checksum, and all of it was there twice. An erased one is so too, but its
// numbers do not fit its name.
std::optional<Held> read_mark(const Path& mark) {
  const Bytes text = read_file(mark, SIZE_MAX).value_or(Bytes{});
  const ByteView bytes = text;
  const bool is_twice =
      bytes.size() == 2 * kHeldBytes && std::ranges::equal(bytes.first(kHeldBytes), bytes.last(kHeldBytes));
  if (!is_twice && !checked(mark.stem().string(), bytes, kHeldBytes)) return std::nullopt;
  Reader in{bytes};
  const Held held{{in.u48(), in.u48(), read_time(in)}, {in.u48(), in.u48(), read_time(in)}};
  const bool fits = std::max<SegmentId>(first_in_chunk(mark), 1) <= held.first.id &&
                    held.first.id <= held.last.id && held.last.id < kCutsPerWriter;
  return in.ok() && fits ? std::optional{held} : std::nullopt;
}

void write_mark(const Path& mark, const Held& held) {
  Bytes bytes(kHeldBytes);
  Writer out{bytes};
  for (const Held::Edge& edge : {held.first, held.last}) {
    out.u48(edge.id);
    out.u48(edge.previous);
    write_time(out, edge.born);
  }
  const Fd file{::open(mark.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  std::ignore = Disk{}.write(file, 0, with_checksum(mark.stem().string(), bytes));
}

// Before format 5 the name of unread input had the number 1, and no date.
std::optional<Held> held_by_name(const Path& file) {
  const SegmentId id = first_in_chunk(file);
  if (!is_unread_input(file) || id < kFirstDated || id >= kNumberLimit >> kUntaggedBits) return std::nullopt;
  const auto salt = static_cast<SegmentId>(parse_chunk_name(file).value_or(ChunkName{}).salt);
  const Held::Edge edge{id, 0,
                        EventTime{((id - kFirstDated) << kUntaggedBits | salt % (1 << kUntaggedBits)) * 1ms}};
  return Held{edge, edge};
}

std::optional<KeptLoss> loss_in(const Path& file, std::optional<Held> held, const Result<Chunk>& chunk) {
  if (is_unread_input(file)) return KeptLoss{file, held.value_or(Held{}), kUnreadWords};
  if (!chunk && is_there(file)) return KeptLoss{file, held.value_or(Held{}), chunk.error()};
  if (!chunk && !was_removed(file))
    return KeptLoss{file, held.value_or(Held{}),
                    fmt::format("{} is missing, or was removed to make room", file.string())};
  if (!chunk) return std::nullopt;
  const std::vector<Segment>& cuts = chunk->segments;
  if (chunk->tail == Tail::kUnreadable && !held)
    return KeptLoss{file, {}, fmt::format("the end of {} cannot be read", file.string())};
  for (const Path& mark : marks_of(file)) {
    if (held) break;
    if (const auto read = read_file(mark, SIZE_MAX); !read && errno != ENOENT)
      return KeptLoss{file, {}, read.error()};
  }
  if (chunk->damage.empty() && !(held && (cuts.empty() || cuts.back().id < held->last.id)))
    return std::nullopt;
  return KeptLoss{file, held ? *held : Held{Held::Edge::of(cuts.front()), Held::Edge::of(cuts.back())},
                  fmt::format("{} is damaged", file.string())};
}

// A lone origin's input is placed by the segment that it names, since its clock may have been wrong.
bool touches(const Held& held, const Scope& scope) {
  if (held.last.previous == 0) return scope.from <= held.last.born && held.first.born <= scope.to;
  return scope.numbers.first <= held.last.previous && held.first.previous <= scope.numbers.last;
}

std::optional<Held> edges_of(const Path& file) {
  const std::vector<Segment> cuts = read_chunk(file).value_or(Chunk{}).segments;
  if (cuts.empty()) return std::nullopt;
  return Held{Held::Edge::of(cuts.front()), Held::Edge::of(cuts.back())};
}

// The mark, with the records that the file has beyond it.
Held raised(const Path& file, Held mark) {
  const auto goes_on = [&](const Result<Chunk>& chunk) {
    return chunk && !chunk->segments.empty() && chunk->segments.back().id > mark.last.id;
  };
  if (!goes_on(read_chunk_edges({.path = file, .bytes = size_of(file), .synced = mark.last.id}))) return mark;
  // Only the whole file shows whether those are part of a torn write.
  if (const auto all = read_chunk(file, mark.last.id); goes_on(all))
    mark.last = Held::Edge::of(all->segments.back());
  return mark;
}

// Whether its writer's next file proves that the mark is not behind.
bool is_final(const Held& mark, std::span<const Path> writer, const Path& file) {
  return &file != &writer.back() && first_in_chunk((&file)[1]) == mark.last.id + 1;
}

std::uint64_t give_up(const Path& data, std::uint64_t bytes, const std::function<bool(const Held&)>& may_go) {
  std::multimap<EventTime, Path> oldest_first;
  for (const Path& file : list_kept(data).value_or(std::vector<Path>{})) {
    auto held = read_held(file);
    if (!held) held = edges_of(file);
    if (held && may_go(*held)) oldest_first.emplace(held->first.born, file);
  }
  std::uint64_t freed = 0;
  for (auto each = oldest_first.begin(); each != oldest_first.end() && freed < bytes; ++each) {
    std::error_code gone;
    const std::uint64_t size = std::filesystem::file_size(each->second, gone);
    if (!gone) free_room_of({&each->second, 1}, [&] { give_up_kept(each->second, each->second); });
    if (!gone && !is_there(each->second)) freed += size;
  }
  return freed;
}

}  // namespace

std::size_t size_of(const Path& file) {
  std::error_code gone;
  const std::size_t size = std::filesystem::file_size(file, gone);
  return gone ? 0 : size;
}

std::vector<std::vector<Path>> by_writer(const std::set<Path>& files) {
  std::vector<std::vector<Path>> writers;
  std::map<std::string, std::size_t> places;
  for (const Path& file : files) {
    const auto [place, is_new] = places.try_emplace(writer_of(file), writers.size());
    (is_new ? writers.emplace_back() : writers[place->second]).push_back(file);
  }
  return writers;
}

bool is_numbered_well(const Path& file) {
  const SegmentId first = first_in_chunk(file);
  return 0 < first && first < kCutsPerWriter;
}

SegmentId highest_kept(const Path& data) {
  std::set<Path> files = list_owed(data).value_or(std::set<Path>{});
  std::erase_if(files, [](const Path& file) { return !is_numbered_well(file) || is_unread_input(file); });
  if (files.empty()) return 0;
  return std::max(first_in_chunk(*files.rbegin()), read_held(*files.rbegin()).value_or(Held{}).last.id);
}

std::optional<Held> read_held(const Path& file) {
  const auto held = read_mark(marks_of(file)[0]);
  const auto twin = read_mark(marks_of(file)[1]);
  if (!held && !twin) return held_by_name(file);
  return !held || (twin && twin->last.id > held->last.id) ? twin : held;
}

std::optional<Held> cuts_in(const Path& file) {
  if (size_of(file) == 0) return std::nullopt;
  const auto held = read_mark(held_beside(file));
  return held ? held : edges_of(file);
}

std::optional<SegmentId> last_cut_in(const Path& file) {
  const auto synced = cuts_in(file);
  if (!synced) return std::nullopt;
  const std::size_t bytes = size_of(file);
  if (bytes >= kChunkBytes) return synced->last.id;  // It had stopped growing.
  const Chunk ends = read_chunk_edges({.path = file, .bytes = bytes}).value_or(Chunk{});
  if (ends.segments.empty()) return std::nullopt;
  return std::min(synced->last.id, ends.segments.back().id);
}

Result<std::set<EventTime>> births_of_kept(const Path& data) {
  const auto files = list_owed(data);
  if (!files) return fail("{}", files.error());
  std::set<EventTime> births;
  for (const Path& file : *files) {
    if (const auto held = read_held(file)) births.insert({held->first.born, held->last.born});
  }
  return births;
}

void raise_marks(const Path& data, Disk& disk) {
  for (const std::vector<Path>& writer :
       by_writer(list_owed(data).or_else(warn).value_or(std::set<Path>{}))) {
    for (const Path& file : writer) {
      const auto mark = read_mark(held_beside(file));
      const auto held = !mark ? edges_of(file) : is_final(*mark, writer, file) ? mark : raised(file, *mark);
      if (!held || (mark && mark->last.id == held->last.id)) continue;
      // The last process may have died between a write and its sync.
      if (disk.sync(Fd{::open(file.c_str(), O_WRONLY | O_CLOEXEC)})) note_held(file, *held);
    }
  }
}

void note_held(const Path& file, const Held& held) {
  write_mark(held_beside(file), held);
  note_owed(file, held);
}

void note_owed(const Path& file, const Held& held) {
  const Path twin = marks_of(file)[1];
  if (read_mark(twin).value_or(Held{}).last.id < held.last.id) write_mark(twin, held);
}

void seal_kept(const Path& file) {
  if (Fd{::open(seal_beside(file).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644)})
    std::ignore = Disk{}.sync_entry(file);
}

bool is_sealed(const Path& file) { return is_there(seal_beside(file)); }

bool write_kept(const Path& file, std::size_t offset, std::span<const Segment> cuts, Disk& disk) {
  const bool is_new = !is_there(file);
  if (is_new) ::mkdir(file.parent_path().c_str(), 0755);
  const Fd fd{::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  return fd && disk.write(fd, offset, encode_commit(cuts, parse_chunk_name(file)->salt, offset)) &&
         disk.sync(fd) && (!is_new || (disk.sync_entry(file) && disk.sync_entry(file.parent_path())));
}

void remove_kept(const Path& file) {
  const Path list = needless_in(file.parent_path().parent_path());
  const Fd names{::open(list.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)};
  const std::string line = file.filename().string() + '\n';
  std::ignore = ::write(names.get(), line.data(), line.size());
  remove_with_marks(file);
}

std::set<Path> list_needless(const Path& data) {
  const Bytes bytes = read_file(needless_in(data), SIZE_MAX).value_or(Bytes{});
  std::istringstream lines{std::string{bytes.begin(), bytes.end()}};
  std::set<Path> names;
  for (std::string line; std::getline(lines, line);) names.emplace(line);
  return names;
}

void prune_kept_before(const Path& data, const Held::Edge& bound, bool frees_room) {
  const auto is_before = [&](const Held& held) {
    return held.last.born < bound.born && held.last.previous < bound.id;
  };
  for (const Path& file : list_owed(data).value_or(std::set<Path>{})) {
    const std::optional<Held> held = read_held(file);
    if (!held || !is_before(*held) || !is_before(raised(file, *held))) continue;
    free_room_of({&file, frees_room ? 1U : 0U}, [&] { remove_with_marks(file); });
    note_pruned(file, *held);
  }
}

bool was_pruned(const Path& file) { return is_there(pruned_beside(file)); }

bool was_removed(const Path& file) {
  return !is_there(file) && std::ranges::none_of(marks_of(file), is_there);
}

void give_up_kept(const Path& file, const Path& earlier) {
  const std::optional<Held> before = earlier == file ? std::nullopt : read_held(earlier);
  auto held = read_held(file);
  if (!held) held = edges_of(file);
  if (before && held) {
    note_held(earlier, {before->first, held->last});
    return remove_with_marks(file);
  }
  ::unlink(file.c_str());
  if (held) note_pruned(file, *held);
  if (held) note_held(file, *held);  // A full disk may have refused it so far.
}

std::uint64_t give_up_oldest_kept(const Path& data, std::uint64_t bytes) {
  return give_up(data, bytes, [](const Held&) { return true; });
}

std::uint64_t give_up_kept_before(const Path& data, const ChunkFile& chunk, std::uint64_t bytes) {
  const EventTime born = birth_in_chunk(chunk.path).value_or(EventTime::min());
  // A pair's marks would gather for ever.
  for (const Path& file : list_owed(data).value_or(std::set<Path>{})) {
    const auto held = is_there(file) ? std::nullopt : read_held(file);
    if (!held || held->last.previous != 0 || held->last.born >= born) continue;
    remove_with_marks(file);
    note_pruned(file, *held);
  }
  return give_up(data, bytes,
                 [&](const Held& held) { return held.last.born < born && held.last.previous < chunk.first; });
}

Path held_beside(Path file) { return file.replace_extension(".held"); }

Result<std::set<Path>> list_owed(const Path& data) {
  std::set<Path> files;
  for (const Path& folder : {kept_in(data), data}) {
    if (!is_there(folder)) continue;
    std::error_code error;
    for (std::filesystem::directory_iterator entry{folder, error}, end; entry != end;
         entry.increment(error)) {
      const Path extension = entry->path().extension();
      if (folder == data ? extension == ".owed" : extension == ".chunk" || extension == ".held")
        files.insert(kept_in(data) / entry->path().filename().replace_extension(".chunk"));
    }
    if (error) return fail("cannot read {}: {}", folder.string(), error.message());
  }
  return files;
}

Result<std::vector<Path>> list_kept(const Path& data) {
  if (!is_there(kept_in(data))) return std::vector<Path>{};
  return list_chunks(kept_in(data));
}

// The name has the birth in milliseconds, so that the mark needs no room: the low bits are in the salt, and
// the others in the number.
KeptLoss unread_input(const Path& data, EventTime after, SegmentId previous) {
  const std::uint64_t ms = std::max(after, EventTime{}).time_since_epoch() / 1ms;
  const Salt salt{kUnreadTag << kUntaggedBits | ms % (1 << kUntaggedBits)};
  const SegmentId id = static_cast<SegmentId>(ms >> kUntaggedBits) + kFirstDated;
  // A backlog may lie between the last stored segment and the loss, so only the birth tells where it ends.
  return {chunk_path(kept_in(data), id, salt), {{id, previous, after}, {id, 0, after}}, kUnreadWords};
}

bool is_unread_input(const Path& file) {
  const Salt salt = parse_chunk_name(file).value_or(ChunkName{}).salt;
  return static_cast<std::uint64_t>(salt) >> kUntaggedBits == kUnreadTag;
}

void note_unread(const KeptLoss& loss) {
  ::mkdir(loss.file.parent_path().c_str(), 0755);
  note_held(loss.file, loss.held);
  std::ignore = Disk{}.sync_entry(marks_of(loss.file)[1]);  // A full disk may refuse the folder.
  seal_kept(loss.file);
}

Result<std::vector<KeptLoss>> read_kept(const Path& data, const KeptVisitor& visit, const Scope& scope,
                                        const std::stop_token& stop) {
  const auto before = spool_bytes_beside_log(data);
  const auto files = list_owed(data);
  if (!files) return fail("{}", files.error());
  std::vector<KeptLoss> losses;
  for (const std::vector<Path>& writer : by_writer(*files)) {
    for (std::optional<SegmentId> next; const Path& file : writer) {
      if (stop.stop_requested()) return fail("the read was stopped");
      const std::optional<Held> held = read_held(file);
      if (held && !touches(*held, scope) &&
          (is_final(*held, writer, file) || !touches(raised(file, *held), scope)))
        continue;
      const Result<Chunk> chunk = read_chunk(file, held ? held->last.id : -1);
      if (auto loss = loss_in(file, held, chunk)) losses.push_back(std::move(*loss));
      if (!chunk || chunk->segments.empty()) continue;
      visit(file, chunk->segments, chunk->segments.front().id == next);
      next = chunk->segments.back().id + 1;
    }
  }
  const auto held = read_input_log(data, &losses);
  if (before && before != spool_bytes_beside_log(data))
    return fail("a server is starting on {}, and stores input that had waited. Try again", data.string());
  if (!held) return fail("{}", held.error());
  if (!held->empty() && touches({Held::Edge::of(held->front()), Held::Edge::of(held->back())}, scope))
    visit(input_log_in(data), *held, false);
  drop_needless(losses, data);
  return losses;
}

}  // namespace mixcast
