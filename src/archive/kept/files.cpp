#include "archive/kept/files.h"

namespace mixcast {
namespace {

// What follows the first number in a file's name.
std::string writer_of(const Path& file) {
  const std::string name = file.filename().string();
  return name.substr(std::min(name.find('-'), name.size()));
}

}  // namespace

Result<std::vector<Path>> list_kept(const Path& data) {
  if (::access(kept_in(data).c_str(), F_OK) != 0) return std::vector<Path>{};
  return list_chunks(kept_in(data));
}

Result<> read_kept(std::span<const Path> files, const KeptVisitor& visit) {
  std::vector<std::vector<Path>> writers;
  for (const Path& file : files) {
    const auto same = [&](const std::vector<Path>& each) {
      return writer_of(each.front()) == writer_of(file);
    };
    const auto writer = std::ranges::find_if(writers, same);
    (writer == writers.end() ? writers.emplace_back() : *writer).push_back(file);
  }
  Result<> outcome;
  for (const std::vector<Path>& writer : writers) {
    for (SegmentId next = 0; const Path& file : writer) {
      const Result<Chunk> chunk = read_chunk(file);
      if (!chunk && ::access(file.c_str(), F_OK) == 0) outcome = fail("{}", chunk.error());
      if (!chunk || chunk->segments.empty()) continue;
      if (!chunk->damage.empty()) outcome = fail("{} is damaged", file.string());
      visit(file, chunk->segments, chunk->segments.front().id == next);
      next = chunk->segments.back().id + 1;
    }
  }
  return outcome;
}

}  // namespace mixcast
