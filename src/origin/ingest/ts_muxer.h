#pragma once

#include <map>

#include "media/pes_writer.h"

namespace mixcast::ingest {

// Packs tracks of video and audio into MPEG-TS (ISO/IEC 13818-1). Each video track is a program, in the order
// of their numbers, and all programs share the audio. It holds nothing back, and each frame states its
// length, so that a player need not wait for the next.
class TsMuxer {
 public:
  // As the PMT names them.
  enum class Codec : std::uint8_t { kMp3 = 0x03, kAac = 0x0f, kH264 = 0x1b, kHevc = 0x24 };
  // Of video, and of audio.
  static constexpr std::size_t kMaxTracks = 16;

  struct Picture {
    std::int64_t dts_ms = 0;
    std::int64_t pts_ms = 0;
    bool keyframe = false;
    ByteView access_unit;  // Annex B.
  };

  TsMuxer() = default;
  // Codes of ISO 639-2, by the audio tracks' numbers.
  explicit TsMuxer(std::vector<std::string> languages) : languages_(std::move(languages)) {}

  // Before its first frame. Sooner is better: a player may read only the first PMT.
  // Video and audio number their tracks apart. False if that is one too many.
  [[nodiscard]] bool declare(std::uint8_t track, Codec codec);
  void add_picture(std::uint8_t track, const Picture& picture);
  // More of the last picture, as a PES packet without a timestamp.
  void continue_picture(std::uint8_t track, ByteView nal_units);
  void add_sound(std::uint8_t track, std::int64_t pts_ms, ByteView frame);
  [[nodiscard]] Bytes take();

 private:
  using Tracks = std::map<std::uint8_t, Codec>;

  void add_tables();
  [[nodiscard]] Bytes descriptors_of(std::uint8_t audio_track) const;
  void add_section(int pid, ByteView section);
  void add_pes(int pid, const PesPacket& pes) { append_pes(out_, pid, counters_[pid], pes); }

  std::vector<std::string> languages_;
  Tracks video_;
  Tracks audio_;
  std::map<int, int> counters_;  // By PID.
  int pat_version_ = 0;
  int pmt_version_ = 0;
  bool began_ = false;
  bool tables_due_ = true;
  Bytes out_;
};

}  // namespace mixcast::ingest
