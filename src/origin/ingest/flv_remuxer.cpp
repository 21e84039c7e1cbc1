#include "origin/ingest/flv_remuxer.h"

#include "origin/ingest/amf.h"

namespace mixcast::ingest {
namespace {

constexpr int kAdtsBytes = 7;
constexpr std::size_t kMaxAdtsFrame = (1 << 13) - 1;
constexpr std::size_t kMaxDataNames = 16;

}  // namespace

Result<Bytes> FlvRemuxer::remux(const RtmpMessage& message) {
  if (message.type != RtmpMessage::kVideo && message.type != RtmpMessage::kAudio) {
    drop_data(message.body);
    return Bytes{};
  }
  const auto packets =
      (message.type == RtmpMessage::kVideo ? parse_video_tag : parse_audio_tag)(message.body);
  if (!packets) return fail("{}", packets.error());
  for (const FlvPacket& packet : *packets) {
    if (const auto added = add(message.timestamp_ms, packet); !added) return fail("{}", added.error());
  }
  return muxer_.take();
}

Bytes FlvRemuxer::finish() {
  for (auto& [track, joiner] : video_) joiner.flush(muxer_);
  return muxer_.take();
}

Result<> FlvRemuxer::add(std::int64_t time_ms, const FlvPacket& packet) {
  if (packet.kind == FlvPacket::Kind::kMalformed) {
    ++left_out_;
    return {};
  }
  if (!muxer_.declare(packet.track, packet.codec))
    return fail("it has more than {} tracks of video or of audio", TsMuxer::kMaxTracks);
  if (packet.codec == TsMuxer::Codec::kMp3) {
    if (packet.kind == FlvPacket::Kind::kFrame) muxer_.add_sound(packet.track, time_ms, packet.data);
  } else if (packet.codec == TsMuxer::Codec::kAac) {
    if (packet.kind == FlvPacket::Kind::kConfig) return read_aac_config(packet.track, Reader{packet.data});
    add_aac(packet.track, time_ms, packet.data);
  } else if (!video_[packet.track].add(time_ms, packet, muxer_)) {
    ++left_out_;
  }
  return {};
}

// The stream's description says nothing that its bitstreams do not.
void FlvRemuxer::drop_data(ByteView body) {
  const std::string name = printable(parse_data_name(body));
  if (name == "onMetaData" || name == "@clearDataFrame" || name == "|RtmpSampleAccess") return;
  if (data_names_.size() < kMaxDataNames && data_names_.insert(name).second)
    dropped_data_ = name.empty() ? "data" : name;
}

// An AudioSpecificConfig (ISO/IEC 14496-3, 1.6.2.1), of which ADTS can state only the usual ones. HE-AAC goes
// as its core, and decoders find the extension by themselves.
Result<> FlvRemuxer::read_aac_config(std::uint8_t track, Reader in) {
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
  adts_headers_[track] = kSyncAndFullness | (type - 1) << 38 | rate << 34 | channels << 30;
  return {};
}

void FlvRemuxer::add_aac(std::uint8_t track, std::int64_t pts_ms, ByteView frame) {
  const std::size_t length = kAdtsBytes + frame.size();
  if (frame.empty()) return;
  if (!adts_headers_.contains(track) || length > kMaxAdtsFrame) return void(++left_out_);
  Bytes framed;
  append_big_endian(framed, adts_headers_[track] | length << 13, kAdtsBytes);
  framed.insert(framed.end(), frame.begin(), frame.end());
  muxer_.add_sound(track, pts_ms, framed);
}

}  // namespace mixcast::ingest
