#include "media/input_format.h"

namespace mixcast {
namespace {

using Kind = ElementaryStream::Kind;

// Closed GOPs have such keyframes too, between their IDR frames. OBS by default sends those 8.3 s apart.
constexpr Duration kLongestGop = 10s;
// Muxers gather up to 0.7 s of audio in a PES packet, and repeat the tables at least once a second.
constexpr Duration kLongestAbsence = 2s;
constexpr int kHighProfile = 100;
constexpr int kPrivateData = 0x06;
constexpr int kLanguage = 0x0a;  // A descriptor.

}  // namespace

bool FormatSniffer::add(const Segment& segment) {
  last_born_ = segment.born;
  first_born_ = first_born_.value_or(segment.born);
  bool has_video = false;
  for (const TsPacket packet : ts_packets(segment.media)) {
    const PacketReading& reading = reader_.add(packet);
    has_video |= reading.is_video && !packet.payload().empty();
    if (reading.tables_changed) {
      lacks_parameter_sets_.clear();
      for (const ElementaryStream& stream : reader_.tables().streams()) last_audio_[stream.pid] = last_born_;
    }
    if (reading.kind == Kind::kAudio && !reading.finished.empty()) last_audio_[packet.pid()] = last_born_;
    for (const AccessUnit& picture : reading.judged) {
      if (picture.keyframe && picture.has_slice) note_keyframe(picture);
    }
  }
  return has_video || reader_.tables().first(Kind::kVideo) == nullptr;
}

void FormatSniffer::note_keyframe(const AccessUnit& keyframe) {
  // Browsers pass over other keyframes, and encoders need not repeat the sets there.
  if (keyframe.idr || keyframe.undecodable)
    lacks_parameter_sets_[keyframe.pid] = keyframe.lacks_parameter_sets;
  if (keyframe.pid != reader_.video_pid()) return;
  not_idr_since_ = keyframe.idr ? std::nullopt : std::optional{not_idr_since_.value_or(last_born_)};
}

InputFormat FormatSniffer::format() const {
  const ProgramTables& tables = reader_.tables();
  InputFormat format{.known = !tables.streams().empty(), .audio = audio_codec()};
  format.lacks_tables = !format.known && reader_.video_pid() && last_born_ - *first_born_ > kLongestAbsence;
  format.open_gops = not_idr_since_ && last_born_ - *not_idr_since_ > kLongestGop;
  format.lacks_parameter_sets =
      std::ranges::any_of(lacks_parameter_sets_, [](const auto& each) { return each.second; });
  if (const ElementaryStream* video = tables.first(Kind::kVideo)) {
    const VideoFormat coded = reader_.parameter_sets(video->pid)->format().value_or(VideoFormat{});
    format.video = video->codec();
    format.studio_profile =
        video->syntax() == ElementaryStream::Syntax::kH264 && coded.profile > kHighProfile;
  }
  for (const ElementaryStream& stream : tables.streams()) {
    if (stream.kind() != Kind::kAudio) continue;
    ++format.audio_tracks;
    if (last_born_ - last_audio_.at(stream.pid) <= kLongestAbsence) continue;
    const std::string language = stream.language();
    format.missing_audio.push_back(
        language.empty() || language == "und" ? fmt::format("track {}", format.audio_tracks) : language);
  }
  return format;
}

std::string FormatSniffer::audio_codec() const {
  if (const ElementaryStream* audio = reader_.tables().first(Kind::kAudio)) return audio->codec();
  // So FFmpeg packs sound that MPEG-TS has no name for.
  const auto is_nameless = [](const ElementaryStream& stream) {
    return stream.type == kPrivateData &&
           (stream.descriptors.empty() ||
            (stream.descriptors.size() == 6 && stream.descriptors[0] == kLanguage));
  };
  return std::ranges::any_of(reader_.tables().streams(), is_nameless) ? "of an unknown kind, such as PCM"
                                                                      : "";
}

}  // namespace mixcast
