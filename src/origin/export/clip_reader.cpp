#include "origin/export/clip_reader.h"

#include "origin/archive/kept/files.h"

namespace mixcast {
namespace {

// At a seam, each of two takes may cross from one file to the next.
constexpr std::size_t kMostLoaded = 5;

}  // namespace

Result<std::optional<Segment>> ClipReader::read(const Clip& clip) {
  if (!files_.contains(0)) {
    auto listed = list_archive(folder_);
    if (!listed) return fail("{}", listed.error());
    files_[0] = std::move(*listed);
  }
  Result<std::optional<Segment>> outcome;
  for (const ChunkFile& file : files_around(clip)) {
    const auto last = last_numbers_.find(file.path.native());
    if (last != last_numbers_.end() && last->second < clip.segment) continue;
    const Result<Chunk>& chunk = load(file);
    if (!chunk) {
      const bool is_gone =
          clip.stretch == 0 ? ::access(file.path.c_str(), F_OK) != 0 : was_removed(file.path);
      if (!is_gone) outcome = fail("{}", chunk.error());
      continue;
    }
    const auto found = std::ranges::lower_bound(chunk->segments, clip.segment, {}, &Segment::id);
    if (found == chunk->segments.end() && clip.stretch == 0) {
      last_numbers_[file.path.native()] = clip.segment - 1;
    } else if (found != chunk->segments.end() && found->id == clip.segment &&
               clip.offset + clip.size <= found->media.size()) {
      return cut_out(*found, clip);
    } else {
      outcome = fail("{} is damaged", file.path.string());
    }
  }
  return outcome;
}

std::span<const ChunkFile> ClipReader::files_around(const Clip& clip) {
  const std::vector<ChunkFile>& files = files_[clip.stretch];
  const auto end = std::ranges::upper_bound(files, clip.segment, {}, &ChunkFile::first);
  auto begin = end;
  for (std::uint64_t passed = 0; begin != files.begin() && passed < kEnclosedBytes;)
    passed += (--begin)->bytes;
  return {begin, end};
}

const Result<Chunk>& ClipReader::load(const ChunkFile& file) {
  const auto found = std::ranges::find_if(
      loaded_, [&](const auto& each) { return each.first.native() == file.path.native(); });
  if (found != loaded_.end()) {
    loaded_.splice(loaded_.begin(), loaded_, found);
  } else {
    if (loaded_.size() == kMostLoaded) loaded_.pop_back();
    Result<Chunk> chunk = read_chunk(file.path, kAllSynced);
    if (!chunk) chunk = read_chunk(file.path, kAllSynced);  // A disk's errors may pass.
    loaded_.emplace_front(file.path, std::move(chunk));
  }
  return loaded_.front().second;
}

}  // namespace mixcast
