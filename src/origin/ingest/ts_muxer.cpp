#include "origin/ingest/ts_muxer.h"

#include <utility>

#include "media/pes_writer.h"
#include "media/skew.h"
#include "media/table_writer.h"

namespace mixcast::ingest {
namespace {

int pmt_pid(int track) { return 0x1000 + track; }
int video_pid(int track) { return track == 0 ? 0x100 : 0x200 + track; }
int audio_pid(int track) { return 0x101 + track; }

std::int64_t ticks(std::int64_t ms) { return ms * (kTsTicksPerSecond / 1000); }

}  // namespace

bool TsMuxer::declare(std::uint8_t track, Codec codec) {
  const bool is_video = codec == Codec::kH264 || codec == Codec::kHevc;
  Tracks& tracks = is_video ? video_ : audio_;
  if (!tracks.contains(track)) {
    if (tracks.size() == kMaxTracks) return false;
    // Until there is video, the tables name its track 0.
    if (is_video && began_ && (track != 0 || !video_.empty())) ++pat_version_;
  }
  if (std::exchange(tracks[track], codec) != codec && !std::exchange(tables_due_, true)) ++pmt_version_;
  return true;
}

void TsMuxer::add_picture(std::uint8_t track, const Picture& picture) {
  if (tables_due_ || (picture.keyframe && track == video_.begin()->first)) add_tables();
  const PesBuffer::Stamps stamps{ticks(picture.pts_ms), ticks(picture.dts_ms)};
  add_pes(video_pid(track), {.stream = PesPacket::kVideoStream,
                             .label = {stamps, picture.keyframe},
                             .payload = picture.access_unit,
                             .pcr = stamps.dts,
                             .aligned = true});
}

void TsMuxer::continue_picture(std::uint8_t track, ByteView nal_units) {
  add_pes(video_pid(track), {.stream = PesPacket::kVideoStream, .payload = nal_units});
}

void TsMuxer::add_sound(std::uint8_t track, std::int64_t pts_ms, ByteView frame) {
  if (tables_due_) add_tables();
  const PesBuffer::Stamps stamps{ticks(pts_ms), ticks(pts_ms)};
  add_pes(audio_pid(track),
          {.stream = PesPacket::kAudioStream, .label = {stamps}, .payload = frame, .aligned = true});
}

Bytes TsMuxer::take() { return std::exchange(out_, {}); }

void TsMuxer::add_tables() {
  std::vector<ProgramMap> programs;
  for (const auto& [track, codec] : video_.empty() ? Tracks{{0, Codec::kH264}} : video_) {
    programs.push_back(
        {1 + track, pmt_pid(track), video_pid(track), {{video_pid(track), static_cast<int>(codec)}}});
    for (const auto& [audio_track, audio_codec] : audio_)
      programs.back().streams.push_back(
          {audio_pid(audio_track), static_cast<int>(audio_codec), descriptors_of(audio_track)});
  }
  add_section(kPatPid, pat_section(kRemuxedStreamId, pat_version_, programs));
  for (const ProgramMap& program : programs) add_section(program.pmt_pid, pmt_section(program, pmt_version_));
  began_ = true;
  tables_due_ = false;
}

Bytes TsMuxer::descriptors_of(std::uint8_t audio_track) const {
  constexpr std::uint8_t kLanguage = 0x0a;
  if (audio_track >= languages_.size()) return {};
  Bytes descriptor{kLanguage, 4};
  std::ranges::copy(languages_[audio_track], std::back_inserter(descriptor));
  descriptor.resize(6);
  return descriptor;
}

void TsMuxer::add_section(int pid, ByteView section) {
  std::ranges::copy(section_packets(pid, section, counters_[pid]), std::back_inserter(out_));
}

}  // namespace mixcast::ingest
