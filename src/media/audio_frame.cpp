#include "media/audio_frame.h"

#include <bitstream/mpeg/aac.h>
#include <bitstream/mpeg/mpga.h>

#include <array>

namespace mixcast {
namespace {

using enum AudioFrameHeader::State;

constexpr std::array kAacRates{96'000, 88'200, 64'000, 48'000, 44'100, 32'000, 24'000,
                               22'050, 16'000, 12'000, 11'025, 8'000,  7'350};
constexpr int kOpusRate = 48'000;

// RFC 6716, 3.1.
int opus_samples(ByteView packet) {
  const int config = packet[0] >> 3;
  const int silk = std::array{480, 960, 1920, 2880}[config % 4];
  const int each = config < 12 ? silk : config < 16 ? 480 << config % 2 : 120 << config % 4;
  const int code = packet[0] & 3;
  if (code < 3) return code == 0 ? each : 2 * each;
  return packet.size() > 1 ? (packet[1] & 0x3f) * each : 0;
}

// ATSC A/52, 5.3.1 and E.1.2. A further substream has no samples of its own.
AudioFrameHeader read_ac3_header(ByteView bytes) {
  constexpr std::array kKbps{32,  40,  48,  56,  64,  80,  96,  112, 128, 160,
                             192, 224, 256, 320, 384, 448, 512, 576, 640};
  constexpr std::array kRates{48'000, 44'100, 32'000, 0};
  const int rate = kRates[bytes[4] >> 6];
  if (bytes[0] != 0x0b || bytes[1] != 0x77 || rate == 0) return {};
  if (const bool is_enhanced = bytes[5] >> 3 > 10; is_enhanced) {
    const std::size_t words = ((bytes[2] & 7) << 8 | bytes[3]) + 1;
    const int blocks = std::array{1, 2, 3, 6}[bytes[4] >> 4 & 3];
    return {kValid, 2 * words, (bytes[2] & 0x78) == 0 ? 256 * blocks : 0, rate};
  }
  const std::size_t code = bytes[4] & 0x3f;
  if (code / 2 >= kKbps.size()) return {};
  const std::size_t words = kKbps[code / 2] * 96'000 / rate + (rate == 44'100 ? code % 2 : 0);
  return {kValid, 2 * words, 1536, rate};
}

// So many bits from that one on. Past the end they are zeros.
int bits_at(ByteView bytes, std::size_t at, std::size_t count) {
  int value = 0;
  for (std::size_t bit = at; bit < at + count; ++bit)
    value = value << 1 | (bit / 8 < bytes.size() ? bytes[bit / 8] >> (7 - bit % 8) & 1 : 0);
  return value;
}

// ETSI TS 102 114, 5.3.1.
AudioFrameHeader read_dts_header(ByteView bytes) {
  constexpr std::array<int, 16> kRates{0,      8'000,  16'000, 32'000, 0,      0,      11'025,
                                       22'050, 44'100, 0,      0,      12'000, 24'000, 48'000};
  if (bits_at(bytes, 0, 16) != 0x7ffe || bits_at(bytes, 16, 16) != 0x8001) return {};
  const std::size_t size = bits_at(bytes, 46, 14) + 1;
  if (size > bytes.size()) return {kIncomplete};
  const int rate = kRates[bits_at(bytes, 66, 4)];
  if (rate == 0) return {};
  return {kValid, size, 32 * (bits_at(bytes, 39, 7) + 1), rate};
}

constexpr int kLatmSync = 0x2b7;

// ISO/IEC 14496-3, 1.7.3: the samples and the rate, if that frame has a StreamMuxConfig for AAC-LC or HE-AAC.
std::optional<AudioFrameHeader> read_latm_config(ByteView frame) {
  if (bits_at(frame, 24, 2) != 0) return std::nullopt;
  const std::size_t rate = bits_at(frame, 45, 4);
  const bool is_extended = bits_at(frame, 40, 5) == 5 || bits_at(frame, 40, 5) == 29;
  if (rate >= kAacRates.size() || bits_at(frame, is_extended ? 57 : 40, 5) != 2) return std::nullopt;
  const int each = bits_at(frame, is_extended ? 62 : 53, 1) != 0 ? 960 : 1024;
  return AudioFrameHeader{.samples = each * (bits_at(frame, 27, 6) + 1), .sample_rate = kAacRates[rate]};
}

AudioFrameHeader read_any_header(ByteView bytes, const AudioFrameHeader& latm) {
  if (bits_at(bytes, 0, 11) == kLatmSync)
    return {kValid, std::size_t{3} + bits_at(bytes, 11, 13), latm.samples, latm.sample_rate};
  if (bytes[0] == 0x7f) return read_dts_header(bytes);
  return bytes[0] == 0xff ? read_mpeg_header(bytes) : read_ac3_header(bytes);
}

}  // namespace

AudioFrameHeader read_adts_header(ByteView bytes) {
  if (bytes.size() < ADTS_HEADER_SIZE) return {kIncomplete};
  const std::size_t rate = adts_get_sampling_freq(bytes.data());
  const std::size_t size = adts_get_length(bytes.data());
  if (bytes[0] != 0xff || (bytes[1] & 0xf6) != 0xf0 || rate >= kAacRates.size() || size <= ADTS_HEADER_SIZE)
    return {};
  return {kValid, size, 1024 * (1 + adts_get_num_blocks(bytes.data())), kAacRates[rate]};
}

AudioFrameHeader read_opus_header(ByteView bytes) {
  if (bytes.size() < 2) return {kIncomplete};
  if (bytes[0] != 0x7f || (bytes[1] & 0xe0) != 0xe0) return {};
  Reader in{bytes.subspan(2)};
  std::size_t size = 0;
  for (int byte = 255; byte == 255; size += byte) byte = in.u8();
  for (const int trim : {0x10, 0x08}) in.bytes((bytes[1] & trim) != 0 ? 2 : 0);
  if ((bytes[1] & 0x04) != 0) in.bytes(in.u8());
  const ByteView packet = in.bytes(size);
  if (!in.ok()) return {kIncomplete};
  if (packet.empty()) return {};
  return {kValid, bytes.size() - in.remaining(), opus_samples(packet), kOpusRate};
}

AudioFrameHeader read_mpeg_header(ByteView bytes) {
  constexpr std::array<std::array<int, 16>, 3> kKbps{
      {{0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160},
       {0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320},
       {0, 32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384}}};
  constexpr std::array kRates{44'100, 48'000, 32'000, 0};
  if (bytes.size() < MPGA_HEADER_SIZE || bytes[0] != 0xff || bytes[1] < 0xe0) return {};
  const std::uint8_t* header = bytes.data();
  const int layer = mpga_get_layer(header);
  if (layer != MPGA_LAYER_2 && layer != MPGA_LAYER_3) return {};
  const int halvings = mpga_get_id(header) ? 0 : 1 + static_cast<int>((header[1] & 0x10) == 0);
  const int kbps = kKbps[halvings == 0 ? layer : 0][mpga_get_bitrate_index(header)];
  const int rate = kRates[mpga_get_sampling_freq(header)] >> halvings;
  if (kbps == 0 || rate == 0) return {};
  const int samples = layer == MPGA_LAYER_3 && halvings > 0 ? 576 : 1152;
  const std::size_t size = samples * 125 * kbps / rate + static_cast<int>(mpga_get_padding(header));
  return {kValid, size, samples, rate};
}

std::optional<AudioFrameHeader> latm_config_in(ByteView payload) {
  for (const AudioFrameHeader& frame : whole_frames_in(payload)) {
    if (bits_at(payload, 0, 11) != kLatmSync) break;
    if (const auto config = read_latm_config(payload.first(frame.size))) return config;
    payload = payload.subspan(frame.size);
  }
  return std::nullopt;
}

std::vector<AudioFrameHeader> whole_frames_in(ByteView payload, const AudioFrameHeader& latm) {
  constexpr std::size_t kHeaderBytes = 6;
  std::vector<AudioFrameHeader> frames;
  while (payload.size() >= kHeaderBytes) {
    const AudioFrameHeader frame = read_any_header(payload, latm);
    if (frame.state == kInvalid && !frames.empty()) frames.pop_back();
    if (frame.state != kValid || frame.size > payload.size()) break;
    payload = payload.subspan(frame.size);
    if (frame.samples == 0 && frame.sample_rate != 0 && !frames.empty()) {
      frames.back().size += frame.size;
    } else {
      frames.push_back(frame);
    }
  }
  return frames;
}

}  // namespace mixcast
