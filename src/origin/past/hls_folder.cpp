#include "origin/past/hls_folder.h"

#include <fcntl.h>

#include "base/crypto/crypto.h"
#include "media/chunker.h"
#include "media/opus_layout.h"
#include "platform/os/pipe.h"

namespace mixcast::past {
namespace {

// One that was broken off is little more than its keyframe.
double bitrate_of(const HlsChunk& chunk) {
  return static_cast<double>(chunk.media->size()) / to_seconds(std::max<Duration>(chunk.length, 1s));
}

constexpr std::int64_t kShortestChunk = kTsTicksPerSecond * 4 / 10;

std::vector<std::size_t> tracks_beside(const Remux& remux, std::size_t video) {
  std::vector tracks{video};
  for (std::size_t track = 0; track < remux.tracks().size(); ++track) {
    if (!remux.tracks()[track].is_video()) tracks.push_back(track);
  }
  return tracks;
}

}  // namespace

Result<> write_new_file(const Path& path, std::string_view bytes) {
  std::error_code shows_below;
  std::filesystem::create_directories(path.parent_path(), shows_below);
  const Fd file{::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)};
  if (!file || !write_all(file.get(), bytes_of(bytes))) return fail_errno("cannot write {}", path.string());
  return {};
}

HlsFolder::HlsFolder(Path folder, const Remux& remux, std::size_t video)
    : folder_(std::move(folder)), remux_(remux), writer_(remux, tracks_beside(remux, video)) {}

Result<> HlsFolder::add_picture(const Remux::Unit& picture) {
  const std::int64_t shown = picture.dts + picture.shift + ticks_between(picture.dts, picture.pts);
  if (begin_) append_waiting(picture.dts + picture.shift);
  const bool is_full = begin_ && picture.keyframe && shown - *begin_ >= kShortestChunk;
  if (is_full || !admits(picture)) {
    if (auto written = write_chunk(shown); !written) return written;
    std::ignore = admits(picture);
  }
  begin_ = begin_.value_or(shown);
  end_ = std::max(end_, shown + picture.duration);
  units_.push_back(picture);
  return {};
}

void HlsFolder::append_waiting(std::int64_t until) {
  for (auto& [track, units] : waiting_) {
    const bool is_audio = remux_.tracks()[track].is_audio();
    for (; !units.empty() && (!is_audio || units[0].dts + units[0].shift < until); units.pop_front()) {
      if (is_audio && !admits(units[0]) && until != INT64_MAX) break;
      units_.push_back(std::move(units[0]));
    }
  }
}

// Players take a chunk's first frame of a track for the format of all, and expect another only at a
// discontinuity.
bool HlsFolder::admits(const Remux::Unit& unit) {
  const bool is_aac = unit.stream().syntax() == ElementaryStream::Syntax::kAdts && unit.bytes.size() > 3;
  const Format format{{unit.stream().codec(), is_aac ? aac_format(unit.bytes) : opus_layout(unit.stream())},
                      chunks_.size()};
  Format& last = formats_.try_emplace(unit.track, format).first->second;
  if (last.code != format.code && last.chunk == format.chunk) return false;
  open_.follows_skip |= std::exchange(last, format).code != format.code;
  return true;
}

Result<> HlsFolder::finish() {
  append_waiting(INT64_MAX);
  return write_chunk(end_).and_then([&] { return write_new_file(folder_ / kHlsPlaylistName, playlist()); });
}

Result<> HlsFolder::write_chunk(std::int64_t end) {
  HlsChunk chunk = std::exchange(open_, {});
  for (std::set<std::size_t> seen; const Remux::Unit& unit : units_) {
    if (seen.insert(unit.track).second) writer_.announce(unit);
  }
  for (const Remux::Unit& unit : std::exchange(units_, {})) {
    const Bytes packets = writer_.pack(unit);
    chunk.media->append(packets.begin(), packets.end());
  }
  chunk.name = fmt::format("{}.ts", chunks_.size() + 1);
  chunk.length = Duration{1s} * (end - *std::exchange(begin_, std::nullopt)) / kTsTicksPerSecond;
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
  for (const HlsChunk& chunk : chunks_) {
    if (chunk.follows_skip) entries += "#EXT-X-DISCONTINUITY\n";
    entries += fmt::format("#EXTINF:{:.3f},\n{}\n", to_seconds(chunk.length), chunk.name);
    longest = std::max(longest, chunk.length);
  }
  return fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-TARGETDURATION:{}\n{}#EXT-X-ENDLIST\n",
      target_duration_for(longest).count(), entries);
}

Result<> HlsFolder::split_into(const std::vector<int>& pids) const {
  for (const HlsChunk& chunk : chunks_) {
    const auto bytes = read_file(folder_ / chunk.name, SIZE_MAX);
    if (!bytes) return fail("{}", bytes.error());
    for (const std::string whole{bytes->begin(), bytes->end()}; const int pid : pids) {
      const std::string track = only_track(whole, pid);
      if (auto written = write_new_file(folder_ / std::to_string(pid) / chunk.name, track); !written)
        return written;
    }
    ::unlink((folder_ / chunk.name).c_str());
  }
  ::unlink((folder_ / kHlsPlaylistName).c_str());
  for (const int pid : pids) {
    if (auto written = write_new_file(folder_ / std::to_string(pid) / kHlsPlaylistName, playlist()); !written)
      return written;
  }
  return {};
}

}  // namespace mixcast::past
