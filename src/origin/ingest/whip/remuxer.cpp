#include "origin/ingest/whip/remuxer.h"

#include "media/table_writer.h"
#include "origin/ingest/ffmpeg_command.h"

namespace mixcast::ingest::whip {
namespace {

constexpr int kPmtPid = 0x1000;
constexpr int kOpusPid = 0x101;
constexpr Duration kLongestFinish = 10s;  // Then it has hung. An End is answered after 15 s.
constexpr Duration kUsualFinish = 3s;
constexpr std::size_t kMostUnconvertedFrames = 16'384;
constexpr std::int64_t kLastFrameTicks =
    kTsTicksPerSecond / 10;  // The last of AAC may begin that much sooner.
// `async` fills a lost packet's time with silence, and follows a step in the timestamps.
constexpr const char* kConversion =
    "-probesize 32 -analyzeduration 0 -copyts -f mpegts -i pipe:0 -af aresample=async=1:min_hard_comp=0.01 "
    "-c:a aac -aac_coder fast -b:a 160k -mpegts_copyts 1 -avoid_negative_ts disabled";

// A stereo decoder takes mono packets too.
Bytes opus_tables() {
  const ProgramMap program{
      1, kPmtPid, kOpusPid, {{kOpusPid, 0x06, {5, 4, 'O', 'p', 'u', 's', 0x7f, 2, 0x80, 2}}}};
  int counter = 0;
  Bytes packets = section_packets(kPatPid, pat_section(1, 0, {&program, 1}), counter);
  std::ranges::copy(section_packets(kPmtPid, pmt_section(program, 0), counter), std::back_inserter(packets));
  return packets;
}

std::int64_t time_of(ByteView opus) { return TsPacket{opus.first(kTsPacketBytes)}.dts().value_or(0); }

}  // namespace

Result<Remuxer> Remuxer::start(bool has_audio, const InputPlan& plan) {
  Remuxer remuxer{plan};
  std::ignore = remuxer.muxer_.declare(0, TsMuxer::Codec::kH264);
  if (!has_audio) return remuxer;
  auto converter = TranscoderProcess::start(ffmpeg({split(kConversion)}));
  if (!converter) return fail("its audio needs FFmpeg on the server: {}", converter.error());
  remuxer.converter_.emplace(std::move(*converter)).write(opus_tables());
  std::ignore = remuxer.muxer_.declare(0, TsMuxer::Codec::kAac);
  return remuxer;
}

void Remuxer::add(const Receiver::Frame& frame) {
  if (frame.is_video) {
    picture_ms_ = std::max<std::int64_t>(frame.time / 1ms, picture_ms_ + 1);
    muxer_.add_picture(0, {picture_ms_, picture_ms_, frame.keyframe, frame.bytes});
  } else if (converter_) {
    if (unconverted_.size() == kMostUnconvertedFrames) unconverted_.pop_front();
    converter_->write(unconverted_.emplace_back(pack_opus(frame)));
  }
}

Bytes Remuxer::pack_opus(const Receiver::Frame& frame) {
  Bytes unit{0x7f, 0xe0};  // The control header, and then the size as a sum of bytes.
  unit.resize(unit.size() + frame.bytes.size() / 255, 255);
  unit.push_back(frame.bytes.size() % 255);
  unit.insert(unit.end(), frame.bytes.begin(), frame.bytes.end());
  const std::int64_t ticks = frame.time / 100us * (kTsTicksPerSecond / 10'000);
  Bytes packets;
  append_pes(packets, kOpusPid, opus_counter_,
             {PesPacket::kPrivateStream, {.stamps = {{ticks, ticks}}}, unit});
  return packets;
}

void Remuxer::add_converted(ByteView packets) {
  for (const TsPacket packet : ts_packets(packets)) {
    for (const AccessUnit& frame : converted_.add(packet).finished) {
      // A spare goes back a little.
      if (!converter_ && converted_pts_ && ticks_between(*converted_pts_, frame.pts) < frame.duration / 2)
        continue;
      converted_pts_ = frame.pts;
      muxer_.add_sound(0, frame.pts * 1000 / kTsTicksPerSecond, frame.bytes);
    }
  }
  while (converted_pts_ && unconverted_.size() > 1 &&
         ticks_between(time_of(unconverted_[1]), *converted_pts_) > 0)
    unconverted_.pop_front();
}

Bytes Remuxer::unconverted() const {
  if (unconverted_.empty()) return {};
  const std::int64_t last = time_of(unconverted_.back());
  if (!is_converting() && converted_pts_ && ticks_between(*converted_pts_, last) < kLastFrameTicks) return {};
  Bytes packets = opus_tables();
  for (const Bytes& frame : unconverted_) packets.insert(packets.end(), frame.begin(), frame.end());
  return packets;
}

std::optional<TranscoderProcess> Remuxer::start_spare() const {
  const Bytes audio = unconverted();
  if (audio.empty()) return std::nullopt;
  auto spare = TranscoderProcess::start(ffmpeg({split(kConversion)}));
  if (!spare) return std::nullopt;
  spare->write(audio);
  spare->close();
  return std::move(*spare);
}

Result<Bytes> Remuxer::poll() {
  constexpr std::size_t kMostUnconvertedBytes = 1 << 20;
  if (!converter_) return muxer_.take();
  TranscoderProcess& converter = *converter_;
  add_converted(converter.advance());
  if (converter.has_ended() || converter.unwritten_bytes() > kMostUnconvertedBytes)
    return fail("FFmpeg has stopped converting its audio. {}", converter.last_words());
  return muxer_.take();
}

Bytes Remuxer::finish() {
  if (!converter_) return muxer_.take();
  TranscoderProcess& converter = *converter_;
  converter.close();
  const Instant began = host_now();
  const auto await = [&](Duration patience, const std::function<bool()>& is_done) {
    for (; !is_done() && host_now() < began + patience; add_converted(converter.advance())) {
      auto interests = converter.interests();
      ::poll(interests.data(), converter.has_ended() ? 0 : interests.size(), 5);
    }
  };
  await(kUsualFinish, [&] { return converter.has_ended(); });
  auto spare = start_spare();
  Bytes spares;
  await(kLongestFinish, [&] {
    if (spare) std::ranges::copy(spare->advance(), std::back_inserter(spares));
    if (spare && spare->has_ended() && !spares.empty()) return true;
    return converter.has_ended() && (!spare || spare->has_ended() || unconverted().empty());
  });
  if (spare && spare->has_ended() && !spares.empty()) {
    converter_.reset();
    converted_ = {};
    add_converted(spares);
  }
  return muxer_.take();
}

}  // namespace mixcast::ingest::whip
