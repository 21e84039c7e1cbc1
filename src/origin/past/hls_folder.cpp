#include "origin/past/hls_folder.h"

#include <fcntl.h>

#include "base/crypto/crypto.h"
#include "origin/export/excerpt.h"
#include "platform/os/pipe.h"

namespace mixcast::past {
namespace {

// One that was broken off is little more than its keyframe.
double bitrate_of(const HlsChunk& chunk) {
  return static_cast<double>(chunk.media->size()) / to_seconds(std::max<Duration>(chunk.length, 1s));
}

}  // namespace

Result<> write_new_file(const Path& path, std::string_view bytes) {
  std::error_code shows_below;
  std::filesystem::create_directories(path.parent_path(), shows_below);
  const Fd file{::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)};
  if (!file || !write_all(file.get(), bytes_of(bytes))) return fail_errno("cannot write {}", path.string());
  return {};
}

Result<> HlsFolder::add(Segment segment) {
  segment.id = ++count_;  // A recording's numbers jump where nothing is missing.
  segment.chunk = chunker_.mark(segment);
  hls_.add(segment);
  return segment.chunk ? write_finished_chunk() : Result<>{};
}

Result<> HlsFolder::finish() {
  hls_.end();
  return write_finished_chunk().and_then(
      [&] { return write_new_file(folder_ / kHlsPlaylistName, playlist()); });
}

Result<> HlsFolder::write_finished_chunk() {
  const std::vector<HlsChunk> listed = hls_.listed();
  if (listed.empty() || (!chunks_.empty() && chunks_.back().name == listed.back().name)) return {};
  const HlsChunk& chunk = listed.back();
  if (!peak_ || bitrate_of(chunk) > bitrate_of(*peak_)) peak_ = chunk;
  bytes_ += std::ssize(*chunk.media);
  length_ += chunk.length;
  chunks_.emplace_back(chunk).media = nullptr;
  return write_new_file(folder_ / chunk.name, *chunk.media);
}

std::optional<HlsVariant> HlsFolder::variant() const {
  if (!peak_) return std::nullopt;
  return HlsVariant{folder_.filename(), {*peak_}, Rate::of(bytes_, std::max<Duration>(length_, 1s))};
}

std::string HlsFolder::playlist() const {
  std::string entries;
  Duration longest{};
  for (std::size_t i = 0; i < chunks_.size(); ++i) {
    const HlsChunk& chunk = chunks_[i];
    if (i > 0 && (chunk.follows_skip || chunk.mark.discontinuities != chunks_[i - 1].mark.discontinuities))
      entries += "#EXT-X-DISCONTINUITY\n";
    entries += fmt::format("#EXTINF:{:.3f},\n{}\n", to_seconds(chunk.length), chunk.name);
    longest = std::max(longest, chunk.length);
  }
  return fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-TARGETDURATION:{}\n{}#EXT-X-ENDLIST\n",
      target_duration_for(longest).count(), entries);
}

Result<> HlsFolder::split_into(const std::vector<int>& pids) const {
  Duration offset{};
  for (const HlsChunk& chunk : chunks_) {
    const auto bytes = read_file(folder_ / chunk.name, SIZE_MAX);
    if (!bytes) return fail("{}", bytes.error());
    for (const std::string whole{bytes->begin(), bytes->end()}; const int pid : pids) {
      const std::string track = only_track(whole, pid);
      if (track.empty())
        return fail(
            "--site: the encoder's tracks are others at {} than later or before, which HLS with several "
            "audio tracks cannot follow; export the parts with --from and --to",
            to_offset(offset));
      if (auto written = write_new_file(folder_ / std::to_string(pid) / chunk.name, track); !written)
        return written;
    }
    ::unlink((folder_ / chunk.name).c_str());
    offset += chunk.length;
  }
  ::unlink((folder_ / kHlsPlaylistName).c_str());
  for (const int pid : pids) {
    if (auto written = write_new_file(folder_ / std::to_string(pid) / kHlsPlaylistName, playlist()); !written)
      return written;
  }
  return {};
}

}  // namespace mixcast::past
