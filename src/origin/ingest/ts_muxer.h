#pragma once

#include <optional>

#include "base/bytes.h"

namespace mixcast::ingest {

// Packs one H.264 track and at most one of sound into MPEG-TS (ISO/IEC 13818-1). It holds nothing back, and
// each frame states its length, so that a player need not wait for the next.
class TsMuxer {
 public:
  enum class SoundCodec : std::uint8_t { kMp3 = 0x03, kAac = 0x0f };  // As the PMT names them.

  struct Picture {
    std::int64_t dts_ms = 0;
    std::int64_t pts_ms = 0;
    bool keyframe = false;
    ByteView access_unit;  // Annex B.
  };

  // Before its first frame. Sooner is better: a player may read only the first PMT.
  void declare(SoundCodec codec);
  void add_picture(const Picture& picture);
  void add_sound(std::int64_t pts_ms, ByteView frame);
  [[nodiscard]] Bytes take();

 private:
  struct Pid {
    int number;
    int continuity = 0;
  };

  void add_tables();
  void add_section(Pid& pid, Bytes section);
  // `adaptation` is the first packet's flags and what they announce.
  void add_unit(Pid& pid, ByteView unit, Bytes adaptation = {});

  Pid pat_{0};
  Pid pmt_{0x1000};
  Pid video_{0x100};
  Pid sound_{0x101};
  std::optional<SoundCodec> sound_codec_;
  int pmt_version_ = 0;
  bool tables_due_ = true;
  Bytes out_;
};

}  // namespace mixcast::ingest
