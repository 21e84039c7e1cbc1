#include "origin/ingest/flv_tag.h"

#include <map>

#include "origin/ingest/amf.h"
#include "origin/ingest/rtmp_chunks.h"

namespace mixcast::ingest {
namespace {

using Codec = TsMuxer::Codec;
using Packets = std::vector<FlvPacket>;

constexpr int kKeyframe = 1;
constexpr int kCommandFrame = 5;
constexpr int kEnhancedVideo = 0x80;
constexpr int kEnhancedAudio = 9;

enum PacketType : std::uint8_t {
  kConfig = 0,
  kFrame = 1,
  kFrameInOrder = 3,
  kAudioMultitrack = 5,
  kVideoMultitrack = 6,
  kModifier = 7,
};
enum Layout : std::uint8_t { kOneTrack = 0, kManyTracks = 1, kManyCodecs = 2 };

std::string codec_name(const std::string& fourcc) {
  static const std::map<std::string, std::string> kNames{{"av01", "AV1"},    {"vp08", "VP8"},
                                                         {"vp09", "VP9"},    {"ac-3", "AC-3"},
                                                         {"ec-3", "E-AC-3"}, {"fLaC", "FLAC"}};
  return kNames.contains(fourcc) ? kNames.at(fourcc) : printable(fourcc);
}

Result<Codec> video_codec(const std::string& fourcc) {
  if (fourcc == "avc1") return Codec::kH264;
  if (fourcc == "hvc1") return Codec::kHevc;
  return fail("its video is not H.264 or HEVC, but {}", codec_name(fourcc));
}

Result<Codec> audio_codec(const std::string& fourcc) {
  if (fourcc == "mp4a") return Codec::kAac;
  if (fourcc == ".mp3") return Codec::kMp3;
  return fail("its sound is neither AAC nor MP3, but {}", codec_name(fourcc));
}

// The original format numbers its codecs.
std::string numbered_codec(const std::map<int, std::string>& known, int number) {
  return known.contains(number) ? known.at(number) : fmt::format("FLV's codec {}", number);
}

std::string read_fourcc(Reader& in) {
  const ByteView letters = in.bytes(4);
  return {letters.begin(), letters.end()};
}

// Ends of sequences, and metadata that the bitstream repeats, are skipped.
void add_packet(Packets& packets, FlvPacket packet, int type, bool has_reorder, Reader in) {
  if (in.ok() && type != kConfig && type != kFrame && type != kFrameInOrder) return;
  if (has_reorder) packet.reorder_ms = static_cast<std::int32_t>(read_big_endian(in, 3) << 8) >> 8;
  packet.data = in.bytes(in.remaining());
  if (in.ok()) packet.kind = type == kConfig ? FlvPacket::Kind::kConfig : FlvPacket::Kind::kFrame;
  if (!in.ok() || !packet.data.empty()) packets.push_back(packet);
}

// The only modifier refines the timestamp by less than a millisecond. Returns the packet's real type.
int skip_modifiers(Reader& in, int type) {
  while (type == kModifier) {
    const std::size_t size = in.u8() + 1;
    in.bytes(size == 256 ? read_big_endian(in, 2) + 1 : size);
    type = in.u8() & 15;
  }
  return type;
}

Result<Packets> parse_enhanced(Reader in, int head, bool video) {
  int type = skip_modifiers(in, head & 15);
  const bool multitrack = type == (video ? kVideoMultitrack : kAudioMultitrack);
  const int layout_and_type = multitrack ? in.u8() : type;
  const int layout = layout_and_type >> 4;
  type = layout_and_type & 15;
  std::string fourcc = layout == kManyCodecs ? "" : read_fourcc(in);
  Packets packets;
  for (bool first = true; first || in.remaining() > 0; first = false) {
    if (layout == kManyCodecs) fourcc = read_fourcc(in);
    const std::uint8_t track = multitrack ? in.u8() : 0;
    const ByteView data = in.bytes(layout == kOneTrack ? in.remaining() : read_big_endian(in, 3));
    if (!in.ok() || layout > kManyCodecs) {
      packets.emplace_back();
      break;
    }
    const auto codec = video ? video_codec(fourcc) : audio_codec(fourcc);
    if (!codec) return fail("{}{}", codec.error(), multitrack ? fmt::format(" (track {})", track) : "");
    add_packet(packets, {.codec = *codec, .track = track, .keyframe = video && (head >> 4 & 7) == kKeyframe},
               type, video && type == kFrame, Reader{data});
  }
  return packets;
}

}  // namespace

Result<Packets> parse_video_tag(ByteView body) {
  // Number 12 is in no specification, but hardware encoders send HEVC so.
  static const std::map<int, std::string> kCodecs{
      {2, "Sorenson H.263"}, {4, "VP6"}, {7, "avc1"}, {12, "hvc1"}};
  Reader in{body};
  const int head = in.u8();
  const int frame_type = head >> 4 & 7;
  if (!in.ok() || frame_type == kCommandFrame) return {};
  if ((head & kEnhancedVideo) != 0) return parse_enhanced(in, head, true);
  return video_codec(numbered_codec(kCodecs, head & 15)).map([&](Codec codec) {
    Packets packets;
    const int type = in.u8();
    add_packet(packets, {.codec = codec, .keyframe = frame_type == kKeyframe}, type, true, in);
    return packets;
  });
}

Result<Packets> parse_audio_tag(ByteView body) {
  static const std::map<int, std::string> kCodecs{{0, "PCM"},   {1, "ADPCM"}, {2, ".mp3"},  {3, "PCM"},
                                                  {7, "G.711"}, {8, "G.711"}, {10, "mp4a"}, {11, "Speex"}};
  Reader in{body};
  const int head = in.u8();
  if (!in.ok()) return {};
  if (head >> 4 == kEnhancedAudio) return parse_enhanced(in, head, false);
  return audio_codec(numbered_codec(kCodecs, head >> 4)).map([&](Codec codec) {
    Packets packets;
    const int type = codec == Codec::kAac ? in.u8() : int{kFrame};
    add_packet(packets, {.codec = codec}, type, false, in);
    return packets;
  });
}

}  // namespace mixcast::ingest
