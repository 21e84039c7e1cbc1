#include "media/silence.h"

#include <bitstream/mpeg/aac.h>
#include <bitstream/mpeg/mpga.h>

#include <string_view>

#include "media/audio_frame.h"
#include "media/opus_layout.h"

namespace mixcast {
namespace {

using Syntax = ElementaryStream::Syntax;

// More channels take several Opus streams in each packet.
bool is_one_opus_stream(const ElementaryStream& track) {
  return opus_layout(track) == 1 || opus_layout(track) == 2;
}

}  // namespace

// Every channel has no scale factor bands (ISO/IEC 14496-3, 4.4.2.1).
Bytes silent_aac_frame(ByteView header) {
  // The ids of the elements in each channel configuration: 0 is one channel, 1 a pair, and 3 the LFE.
  constexpr std::array<std::string_view, 8> kElements{"1", "0", "1", "01", "010", "011", "0113", "01113"};
  constexpr int kChannelBits = 22;
  constexpr unsigned kEnd = 7;
  Bytes frame{header.begin(), header.end()};
  std::size_t used = 0;
  const auto put = [&](unsigned value, int bits) {
    for (; bits-- > 0; ++used) {
      if (used % 8 == 0) frame.push_back(0);
      frame.back() |= (value >> bits & 1) << (7 - used % 8);
    }
  };
  std::array<unsigned, 4> tags{};
  for (const char digit : kElements[adts_get_channels(header.data())]) {
    const unsigned id = digit - '0';
    put(id, 3);
    put(tags[id]++, 4);
    put(0, kChannelBits);
    put(0, id == 1 ? 1 + kChannelBits : 0);
  }
  put(kEnd, 3);
  frame[1] |= 1;  // It has no CRC.
  adts_set_length(frame.data(), frame.size());
  adts_set_num_blocks(frame.data(), 0);
  return frame;
}

bool is_mpeg_audio(const ElementaryStream& track) { return track.type == 3 || track.type == 4; }

std::optional<Silence> silence_like(const ElementaryStream& track, ByteView unit) {
  if (track.syntax() == Syntax::kAdts && unit.size() >= ADTS_HEADER_SIZE) {
    const Bytes frame = silent_aac_frame(unit.first(ADTS_HEADER_SIZE));
    return Silence{frame, read_adts_header(frame).ticks()};
  }
  if (track.syntax() == Syntax::kOpus && is_one_opus_stream(track)) {
    const Bytes frame{0x7f, 0xe0, 3, 0xf8, 0xff, 0xfe};
    return Silence{frame, read_opus_header(frame).ticks()};
  }
  const AudioFrameHeader header = is_mpeg_audio(track) ? read_mpeg_header(unit) : AudioFrameHeader{};
  if (header.size == 0) return std::nullopt;
  Bytes frame{unit.begin(), unit.begin() + MPGA_HEADER_SIZE};
  frame[1] |= 1;              // It has no CRC,
  frame.resize(header.size);  // and spends no bit on any band.
  return Silence{frame, header.ticks()};
}

std::int64_t length_of_sound(const ElementaryStream& track, const AccessUnit& unit) {
  if (!is_mpeg_audio(track)) return unit.duration;
  std::int64_t ticks = 0;
  for (ByteView rest = unit.bytes; !rest.empty();) {
    const AudioFrameHeader header = read_mpeg_header(rest);
    if (header.size == 0 || header.size > rest.size()) return unit.duration;
    ticks += header.ticks();
    rest = rest.subspan(header.size);
  }
  return ticks;
}

}  // namespace mixcast
