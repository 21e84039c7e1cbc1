#include "origin/archive/index.h"

#include <fcntl.h>

#include <map>

#include "origin/archive/fields.h"

namespace mixcast {
namespace {

// A smaller chunk is quickly read, and a small --keep-mb makes thousands of them.
constexpr std::uint64_t kSmallestIndexed = 1 << 20;
constexpr std::size_t kKeyframeBytes = 18;

using Entries = std::map<std::pair<std::string, std::uint64_t>, ChunkSummary>;

Path index_in(const Path& folder) { return folder / "index"; }
Entries::key_type key_of(const ChunkFile& file) { return {file.path.filename(), file.bytes}; }

Bytes encode(const ChunkSummary& summary) {
  const std::string name = summary.file.path.filename();
  Segment record = summary.head;
  record.media.resize(19 + name.size() + kKeyframeBytes * summary.keyframes.size());
  Writer out{record.media};
  out.u8(name.size());
  std::ranges::copy(name, out.reserve(name.size()).begin());
  out.u32(summary.file.bytes);
  out.u48(summary.last);
  write_time(out, summary.last_born);
  for (const auto& [number, born, offset] : summary.keyframes) {
    out.u48(number);
    write_time(out, born);
    out.u32(offset);
  }
  const Bytes body = encode_commit({&record, 1}, Salt{}, 0);
  Bytes entry(4 + body.size());
  Writer framed{entry};
  framed.u32(body.size());
  framed.bytes(body);
  return entry;
}

ChunkSummary decode(Segment record) {
  const Bytes fields = std::exchange(record.media, {});
  Reader in{fields};
  const ByteView name = in.bytes(in.u8());
  ChunkSummary summary{.file{.path = std::string{name.begin(), name.end()}, .bytes = in.u32()},
                       .head = std::move(record),
                       .last = in.u48(),
                       .last_born = read_time(in),
                       .indexed = true};
  while (in.ok() && in.remaining() >= kKeyframeBytes)
    summary.keyframes.push_back({in.u48(), read_time(in), in.u32()});
  return summary;
}

Entries read_entries(const Path& folder) {
  Entries entries;
  for (ChunkSummary& each : parse_index(read_file(index_in(folder), SIZE_MAX).value_or(Bytes{}))) {
    const auto key = key_of(each.file);
    entries[key] = std::move(each);
  }
  return entries;
}

void write_index(const Path& folder, ByteView bytes, int flags) {
  const Fd file{::open(index_in(folder).c_str(), O_WRONLY | O_APPEND | O_CLOEXEC | flags, 0644)};
  std::ignore = ::write(file.get(), bytes.data(), bytes.size());
}

}  // namespace

void ChunkSummary::add(const Segment& segment, std::size_t offset) {
  if (last < 0) {
    head = segment;
    head.media = Bytes{};
  }
  last = segment.id;
  last_born = segment.born;
  if (segment.keyframe) keyframes.push_back({segment.id, segment.born, offset});
}

ChunkSummary summarize(const ChunkFile& file, const Chunk& chunk) {
  ChunkSummary summary{file};
  for (std::size_t i = 0; i < chunk.segments.size(); ++i) summary.add(chunk.segments[i], chunk.offsets[i]);
  return summary;
}

Result<std::vector<ChunkSummary>> summarize_archive(const Path& folder) {
  return list_archive(folder).map([&](const std::vector<ChunkFile>& files) {
    Entries entries = read_entries(folder);
    std::vector<ChunkSummary> summaries;
    for (const ChunkFile& file : files) {
      if (auto entry = entries.extract(key_of(file))) {
        summaries.emplace_back(std::move(entry.mapped())).file = file;
      } else if (const auto edges = read_chunk_edges(file); edges && !edges->segments.empty()) {
        summaries.push_back(summarize(file, *edges));
      }
    }
    return summaries;
  });
}

void add_to_index(const Path& folder, const ChunkSummary& summary) {
  if (summary.file.bytes >= kSmallestIndexed && summary.last >= 0)
    write_index(folder, encode(summary), O_CREAT);
}

void compact_index(const Path& folder) {
  const Entries entries = read_entries(folder);
  Bytes current;
  for (const ChunkFile& file : list_archive(folder).value_or(std::vector<ChunkFile>{})) {
    if (const auto entry = entries.find(key_of(file)); entry != entries.end())
      std::ranges::copy(encode(entry->second), std::back_inserter(current));
  }
  std::error_code missing;
  if (std::filesystem::file_size(index_in(folder), missing) != current.size() && !missing)
    write_index(folder, current, O_TRUNC);
}

std::vector<ChunkSummary> parse_index(ByteView bytes) {
  std::vector<ChunkSummary> entries;
  for (Reader in{bytes}; in.remaining() > 0;) {
    Chunk entry = parse_chunk(in.bytes(in.u32()), Salt{});
    if (entry.segments.empty()) break;
    entries.push_back(decode(std::move(entry.segments.front())));
  }
  return entries;
}

}  // namespace mixcast
