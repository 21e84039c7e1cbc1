#pragma once

#include "media/stream_reader.h"
#include "origin/ingest/hls/blank_video.h"
#include "origin/ingest/hls/programs.h"

namespace mixcast::ingest::hls {

inline constexpr int kPictures = 20;  // Of a made-up segment, which plays for 2 s.
inline constexpr int kSounds = 125;
inline constexpr int kSoundPid = 0x200;

// MPEG-TS whose timestamps begin at `start`, with a keyframe each second. Each frame of its AAC ends in
// `tag`.
inline Bytes made_up_segment(Duration start, std::uint8_t tag = 0) {
  constexpr std::int64_t kPictureTicks = 2 * kTsTicksPerSecond / kPictures;
  constexpr std::int64_t kSoundTicks = 2 * kTsTicksPerSecond / kSounds;  // 1,024 samples at 64 kHz.
  constexpr std::size_t kSoundBytes = 400;
  Bytes sound{0xff, 0xf1, 0x48, 0x80, kSoundBytes >> 3, 0x1f, 0xfc};
  sound.resize(kSoundBytes, tag);
  Programs programs{Lineup{.tracks = {{.program = 1}}}};
  programs.set_shared({kSoundPid, 0x0f});
  Bytes out;
  const std::int64_t zero = start / 1ms * 90;
  for (int picture = 0, heard = 0; picture < kPictures; ++picture) {
    const std::int64_t stamp = zero + picture * kPictureTicks;
    const Bytes bytes = blank_picture(32, picture % 10, Bytes(400, tag | 0x80));
    programs.add_pes(out, Programs::video_pid(0),
                     {PesPacket::kVideoStream, {PesBuffer::Stamps{stamp, stamp}, picture % 10 == 0}, bytes});
    for (; heard * kSoundTicks < (picture + 1) * kPictureTicks; ++heard) {
      const std::int64_t at = zero + heard * kSoundTicks;
      programs.add_pes(out, kSoundPid, {PesPacket::kAudioStream, {PesBuffer::Stamps{at, at}}, sound});
    }
  }
  return out;
}

inline std::vector<AccessUnit> frames_of(ByteView packets, int pid) {
  std::vector<AccessUnit> units = read_units(packets);
  std::erase_if(units, [&](const AccessUnit& unit) { return unit.pid != pid; });
  return units;
}

}  // namespace mixcast::ingest::hls
