#include "origin/export/clip_reader.h"

#include <fcntl.h>

#include "origin/archive/kept/files.h"
#include "origin/archive/kept/input_log.h"

namespace mixcast {
namespace {

// At a seam, each of two takes may cross from one file to the next.
constexpr std::size_t kMostLoaded = 5;
// All of an archive with a --keep-mb of up to 2,000. Beyond that, an export is far quicker than the stream.
constexpr std::size_t kMostHeld = 128;

}  // namespace

Result<> ClipReader::list_segments() {
  if (files_.contains(0)) return {};
  return list_archive(folder_).map([&](std::vector<ChunkFile> files) { files_[0] = std::move(files); });
}

void ClipReader::hold(std::span<const Clip> clips) {
  if (!list_segments()) return;  // read() says so.
  for (const Clip& clip : clips) {
    const auto files = files_around(clip);
    if (files.empty() || held_.contains(files.back().path.native())) continue;
    if (held_.size() == kMostHeld) return;
    held_[files.back().path.native()] =
        std::make_shared<Fd>(::open(files.back().path.c_str(), O_RDONLY | O_CLOEXEC));
  }
}

Result<Chunk> ClipReader::read_file(const Path& path) const {
  if (path == input_log_in(folder_))
    return read_input_log(folder_).map([](std::vector<Segment> cuts) { return Chunk{std::move(cuts)}; });
  const auto held = held_.find(path.native());
  // What gives way on a full disk is emptied.
  const bool is_held = held != held_.end() && ::lseek(held->second->get(), 0, SEEK_END) > 0;
  return is_held ? read_chunk(*held->second, path, kAllSynced) : read_chunk(path, kAllSynced);
}

Result<std::optional<Segment>> ClipReader::read(const Clip& clip) {
  if (const auto listed = list_segments(); !listed) return fail("{}", listed.error());
  Result<std::optional<Segment>> outcome;
  for (const ChunkFile& file : files_around(clip)) {
    const auto last = last_numbers_.find(file.path.native());
    if (last != last_numbers_.end() && last->second < clip.segment) continue;
    const Result<Chunk>& chunk = load(file);
    if (!chunk) {
      const bool is_gone = clip.stretch == 0 ? !is_there(file.path) : was_removed(file.path);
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
    Result<Chunk> chunk = read_file(file.path);
    if (!chunk) chunk = read_file(file.path);  // A disk's errors may pass.
    loaded_.emplace_front(file.path, std::move(chunk));
  }
  return loaded_.front().second;
}

}  // namespace mixcast
