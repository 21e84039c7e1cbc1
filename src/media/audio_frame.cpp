#include "media/audio_frame.h"

#include <bitstream/mpeg/aac.h>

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

}  // namespace mixcast
