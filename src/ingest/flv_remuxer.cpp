#include "ingest/flv_remuxer.h"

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
  if (kind != kFrame) return {};
  if (const auto unit = access_unit(in, frame_type == kKeyframe))
    muxer_.add_picture({dts_ms, dts_ms + reorder_ms, frame_type == kKeyframe, *unit});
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
  if (in.remaining() == 0) return std::nullopt;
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
    read_aac_config(in);
  } else {
    add_aac(pts_ms, in.bytes(in.remaining()));
  }
  return {};
}

// An AudioSpecificConfig. ADTS can name only the first four object types. HE-AAC goes as LC at the core's
// rate, and decoders find its extension by themselves.
void FlvRemuxer::read_aac_config(Reader in) {
  constexpr std::uint64_t kLowComplexity = 2;
  constexpr std::uint64_t kSyncAndFullness = 0xff'f100'0000'1ffc;
  const std::uint64_t config = read_big_endian(in, 2);
  if (!in.ok()) return;
  const std::uint64_t type = config >> 11;
  const std::uint64_t profile = (type >= 1 && type <= 4 ? type : kLowComplexity) - 1;
  adts_header_ = kSyncAndFullness | profile << 38 | (config >> 7 & 15) << 34 | (config >> 3 & 7) << 30;
}

void FlvRemuxer::add_aac(std::int64_t pts_ms, ByteView frame) {
  const std::size_t length = kAdtsBytes + frame.size();
  if (!adts_header_ || frame.empty() || length > kMaxAdtsFrame) return;
  Bytes framed;
  append_big_endian(framed, *adts_header_ | length << 13, kAdtsBytes);
  framed.insert(framed.end(), frame.begin(), frame.end());
  muxer_.add_sound(pts_ms, framed);
}

}  // namespace mixcast::ingest
