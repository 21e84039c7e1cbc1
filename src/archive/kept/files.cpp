#include "archive/kept/files.h"

#include <fcntl.h>

#include "archive/disk.h"

namespace mixcast {
namespace {

// What follows the first number in a file's name.
std::string writer_of(const Path& file) {
  const std::string name = file.filename().string();
  return name.substr(std::min(name.find('-'), name.size()));
}

constexpr std::size_t kHeldBytes = 2 * (6 + 6 + 8);

bool is_there(const Path& path) { return ::access(path.c_str(), F_OK) == 0; }

// All is there twice, so that damage shows.
std::optional<Held> read_held(const Path& file) {
  const Bytes bytes = read_file(held_beside(file), 2 * kHeldBytes).value_or(Bytes{});
  Reader in{bytes};
  const ByteView first = in.bytes(kHeldBytes);
  if (!std::ranges::equal(first, in.bytes(kHeldBytes)) || !in.ok()) return std::nullopt;
  in = Reader{first};
  Held held;
  for (Held::Edge* edge : {&held.first, &held.last})
    *edge = {in.u48(), in.u48(), EventTime{Duration{static_cast<std::int64_t>(in.u64())}}};
  return held;
}

std::optional<KeptLoss> loss_in(const Path& file, std::optional<Held> held, const Result<Chunk>& chunk) {
  if (!chunk && is_there(file)) return KeptLoss{file, held.value_or(Held{}), chunk.error()};
  if (!chunk && held && is_there(held_beside(file)))
    return KeptLoss{file, *held, fmt::format("{} is missing, or was removed to make room", file.string())};
  if (!chunk) return std::nullopt;
  const std::vector<Segment>& cuts = chunk->segments;
  if (chunk->damage.empty() && !(held && (cuts.empty() || cuts.back().id < held->last.id)))
    return std::nullopt;
  return KeptLoss{file, held ? *held : Held{Held::Edge::of(cuts.front()), Held::Edge::of(cuts.back())},
                  fmt::format("{} is damaged", file.string())};
}

}  // namespace

Duration longest_lull(const Path& data, EventTime from, EventTime to) {
  std::set<EventTime> births{from, to};
  for (const Path& file : list_owed(data).value_or(std::set<Path>{})) {
    const Held held = read_held(file).value_or(Held{});
    for (const EventTime born : {held.first.born, held.last.born}) births.insert(std::clamp(born, from, to));
  }
  Duration longest{};
  for (const EventTime born : births) longest = std::max(longest, born - std::exchange(from, born));
  return longest;
}

void note_held(const Path& file, const Held& held) {
  Bytes bytes(2 * kHeldBytes);
  Writer out{bytes};
  for (const Held::Edge& edge : {held.first, held.last, held.first, held.last}) {
    out.u48(edge.id);
    out.u48(edge.previous);
    out.u64(edge.born.time_since_epoch().count());
  }
  std::ignore =
      Disk{}.write(Fd{::open(held_beside(file).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)}, 0, bytes);
}

void note_copy(const Path& file) {
  const std::vector<Segment> cuts = read_chunk(file).value_or(Chunk{}).segments;
  if (!cuts.empty() && !read_held(file))
    note_held(file, {Held::Edge::of(cuts.front()), Held::Edge::of(cuts.back())});
}

void remove_kept(const Path& file) {
  if (::unlink(held_beside(file).c_str()) == 0 || errno == ENOENT) ::unlink(file.c_str());
}

void give_up_kept(const Path& file, const Path& earlier) {
  const std::optional<Held> before = earlier == file ? std::nullopt : read_held(earlier);
  const std::optional<Held> held = read_held(file);
  if (!before || !held) return void(::unlink(file.c_str()));
  note_held(earlier, {before->first, held->last});
  remove_kept(file);
}

Path held_beside(Path file) { return file.replace_extension(".held"); }

Result<std::set<Path>> list_owed(const Path& data) {
  std::set<Path> files;
  if (!is_there(kept_in(data))) return files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{kept_in(data), error}, end; entry != end;
       entry.increment(error)) {
    if (Path path = entry->path(); path.extension() == ".chunk" || path.extension() == ".held")
      files.insert(path.replace_extension(".chunk"));
  }
  if (error) return fail("cannot read {}: {}", kept_in(data).string(), error.message());
  return files;
}

bool falls_short(const Path& file) {
  const std::optional<Held> held = read_held(file);
  return held && loss_in(file, held, read_chunk(file, held->last.id));
}

Result<std::vector<Path>> list_kept(const Path& data) {
  if (!is_there(kept_in(data))) return std::vector<Path>{};
  return list_chunks(kept_in(data));
}

Result<std::vector<KeptLoss>> read_kept(const Path& data, const KeptVisitor& visit) {
  const auto files = list_owed(data);
  if (!files) return fail("{}", files.error());
  std::vector<std::vector<Path>> writers;
  for (const Path& file : *files) {
    const auto same = [&](const std::vector<Path>& each) {
      return writer_of(each.front()) == writer_of(file);
    };
    const auto writer = std::ranges::find_if(writers, same);
    (writer == writers.end() ? writers.emplace_back() : *writer).push_back(file);
  }
  std::vector<KeptLoss> losses;
  for (const std::vector<Path>& writer : writers) {
    for (SegmentId next = 0; const Path& file : writer) {
      const std::optional<Held> held = read_held(file);
      const Result<Chunk> chunk = read_chunk(file, held ? held->last.id : -1);
      if (auto loss = loss_in(file, held, chunk)) losses.push_back(std::move(*loss));
      if (!chunk || chunk->segments.empty()) continue;
      visit(file, chunk->segments, chunk->segments.front().id == next);
      next = chunk->segments.back().id + 1;
    }
  }
  return losses;
}

}  // namespace mixcast
