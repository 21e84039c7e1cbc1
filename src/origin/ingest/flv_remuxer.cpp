#include "origin/ingest/flv_remuxer.h"

namespace mixcast::ingest {
namespace {

// From Adobe's FLV specification, 10.1, annex E.
constexpr int kKeyframe = 1;
constexpr int kCommandFrame = 5;
constexpr int kEnhanced = 8;  // A later extension, for HEVC and AV1.
constexpr int kAvc = 7;
constexpr int kMp3 = 2;
constexpr int kAac = 10;
constexpr int kConfig = 0;
constexpr int kFrame = 1;

constexpr int kNalDelimiter = 9;
constexpr std::uint8_t kAnyPictureFollows[] = {kNalDelimiter, 0xf0};
constexpr int kAdtsBytes = 7;
constexpr std::size_t kMaxAdtsFrame = (1 << 13) - 1;

void append_nal(Bytes& out, ByteView nal) {
  append_big_endian(out, 1, 4);
  out.insert(out.end(), nal.begin(), nal.end());
}

}  // namespace

Result<Bytes> FlvRemuxer::remux(const RtmpMessage& message) {
  if (message.body.empty()) return Bytes{};
  const Reader in{message.body};
  const bool video = message.type == RtmpMessage::kVideo;
  return (video ? add_video(message.timestamp_ms, in) : add_sound(message.timestamp_ms, in)).map([&] {
    return muxer_.take();
  });
}

Result<> FlvRemuxer::add_video(std::int64_t dts_ms, Reader in) {
  const int head = in.u8();
  const int frame_type = head >> 4;
  if (frame_type == kCommandFrame) return {};
  if (frame_type >= kEnhanced || (head & 15) != kAvc) return fail("its video is not H.264");
  const int kind = in.u8();
  const std::int32_t reorder_ms = static_cast<std::int32_t>(read_big_endian(in, 3) << 8) >> 8;
  if (kind == kConfig) read_avc_config(in);
  if (kind != kFrame || in.remaining() == 0) return {};
  if (const auto unit = access_unit(in, frame_type == kKeyframe)) {
    muxer_.add_picture({dts_ms, dts_ms + reorder_ms, frame_type == kKeyframe, *unit});
  } else {
    ++left_out_;
  }
  return {};
}

// An AVCDecoderConfigurationRecord: a list of sequence parameter sets, and one of picture parameter sets.
void FlvRemuxer::read_avc_config(Reader in) {
  in.bytes(4);
  length_bytes_ = 1 + (in.u8() & 3);
  parameter_sets_.clear();
  for (const int count_mask : {0x1f, 0xff}) {
    for (int left = in.u8() & count_mask; left > 0 && in.ok(); --left)
      append_nal(parameter_sets_, in.bytes(read_big_endian(in, 2)));
  }
  if (!in.ok()) parameter_sets_.clear();
}

// Every keyframe gets the parameter sets, since playback may start at any.
std::optional<Bytes> FlvRemuxer::access_unit(Reader in, bool keyframe) const {
  Bytes unit;
  append_nal(unit, kAnyPictureFollows);
  if (keyframe) unit.insert(unit.end(), parameter_sets_.begin(), parameter_sets_.end());
  while (in.remaining() > 0) {
    const ByteView nal = in.bytes(read_big_endian(in, length_bytes_));
    if (!nal.empty() && (nal[0] & 0x1f) != kNalDelimiter) append_nal(unit, nal);
  }
  return in.ok() ? std::optional{std::move(unit)} : std::nullopt;
}

Result<> FlvRemuxer::add_sound(std::int64_t pts_ms, Reader in) {
  const int codec = in.u8() >> 4;
  if (codec != kAac && codec != kMp3) return fail("its sound is neither AAC nor MP3");
  muxer_.declare(codec == kAac ? TsMuxer::SoundCodec::kAac : TsMuxer::SoundCodec::kMp3);
  if (codec == kMp3) {
    muxer_.add_sound(pts_ms, in.bytes(in.remaining()));
  } else if (in.u8() == kConfig) {
    return read_aac_config(in);
  } else {
    add_aac(pts_ms, in.bytes(in.remaining()));
  }
  return {};
}

// An AudioSpecificConfig (ISO/IEC 14496-3, 1.6.2.1), of which ADTS can state only the usual ones. HE-AAC goes
// as its core, and decoders find the extension by themselves.
Result<> FlvRemuxer::read_aac_config(Reader in) {
  constexpr std::uint64_t kSyncAndFullness = 0xff'f100'0000'1ffc;
  constexpr std::uint64_t kHighEfficiency = 5, kHighEfficiency2 = 29, kLastRate = 12;
  if (in.remaining() < 2) return {};
  const std::size_t size = std::min<std::size_t>(in.remaining(), 8);
  std::uint64_t rest = read_big_endian(in, size) << 8 * (8 - size);
  const auto bits = [&](int count) { return std::exchange(rest, rest << count) >> (64 - count); };
  std::uint64_t type = bits(5);
  const std::uint64_t rate = bits(4);
  const std::uint64_t channels = bits(4);
  if (rate <= kLastRate && (type == kHighEfficiency || type == kHighEfficiency2)) {
    if (bits(4) == 15) bits(24);  // The extension's rate.
    type = bits(5);
  }
  const bool short_frames = bits(1) != 0;
  if (type < 1 || type > 4 || rate > kLastRate || short_frames)
    return fail("its kind of AAC cannot be carried; send AAC-LC at 44.1 or 48 kHz");
  if (channels < 1 || channels > 7)
    return fail("its layout of sound channels cannot be carried; send mono, stereo or plain 5.1");
  adts_header_ = kSyncAndFullness | (type - 1) << 38 | rate << 34 | channels << 30;
  return {};
}

void FlvRemuxer::add_aac(std::int64_t pts_ms, ByteView frame) {
  const std::size_t length = kAdtsBytes + frame.size();
  if (frame.empty()) return;
  if (!adts_header_ || length > kMaxAdtsFrame) return void(++left_out_);
  Bytes framed;
  append_big_endian(framed, *adts_header_ | length << 13, kAdtsBytes);
  framed.insert(framed.end(), frame.begin(), frame.end());
  muxer_.add_sound(pts_ms, framed);
}

}  // namespace mixcast::ingest
