#include "edge/http/hls_master.h"

#include <bitstream/mpeg/aac.h>
#include <bitstream/mpeg/psi/pmt.h>
#include <fmt/format.h>

#include <cstring>

#include "base/crypto/crypto.h"
#include "media/stream_reader.h"

namespace mixcast {
namespace {

using Kind = ElementaryStream::Kind;
using Syntax = ElementaryStream::Syntax;

// BANDWIDTH must cover chunks that are yet to come.
constexpr double kPeakMargin = 1.1;
constexpr int kNoPcr = 0x1fff;
// Begins the captions in a picture's SEI (ATSC A/53).
constexpr std::array<std::uint8_t, 8> kCaptionsPrefix{0xb5, 0, 0x31, 'G', 'A', '9', '4', 3};

struct Contents {
  std::optional<int> video_pid;
  std::optional<VideoFormat> picture;
  std::vector<ElementaryStream> audio;
  std::vector<std::string> codecs;  // As RFC 6381 names them.
  bool captions = false;
};

std::string video_codec(const ElementaryStream& track, const VideoFormat& format) {
  if (track.syntax() == Syntax::kH264)
    return fmt::format("avc1.{:02x}{:02x}{:02x}", format.profile, format.constraints, format.level);
  const unsigned compatible = format.profile == 1 ? 6U : 1U << format.profile;
  return fmt::format("hvc1.{}.{:X}.L{}.B0", format.profile, compatible, format.level);
}

// Empty if HLS has no name for it.
std::string audio_codec(const ElementaryStream& track, const Bytes& frame) {
  if (track.syntax() == Syntax::kAdts)
    return fmt::format("mp4a.40.{}",
                       frame.size() < ADTS_HEADER_SIZE ? 2 : adts_get_profile(frame.data()) + 1);
  if (track.syntax() == Syntax::kOpus) return "opus";
  if (track.type == 3 || track.type == 4) return "mp4a.40.34";
  if (track.codec() == "AC-3") return "ac-3";
  return track.codec() == "E-AC-3" ? "ec-3" : "";
}

Contents contents_of(const std::string& chunk) {
  Contents contents;
  StreamReader reader;
  std::map<int, Bytes> frames;
  for (const TsPacket packet : ts_packets(bytes_of(chunk))) {
    for (AccessUnit& unit : reader.add(packet).finished) {
      contents.captions |= has_captions(unit.bytes);
      frames[unit.pid] = std::move(unit.bytes);
    }
  }
  const ElementaryStream* video = reader.tables().first(Kind::kVideo);
  const ParameterSets* sets = video != nullptr ? reader.parameter_sets(video->pid) : nullptr;
  if (sets == nullptr || !sets->format()) return contents;
  contents.video_pid = video->pid;
  contents.picture = sets->format();
  contents.codecs.push_back(video_codec(*video, *contents.picture));
  for (const ElementaryStream& track : reader.tables().streams()) {
    if (track.kind() != Kind::kAudio) continue;
    contents.audio.push_back(track);
    const std::string codec = audio_codec(track, frames[track.pid]);
    if (!codec.empty() && std::ranges::count(contents.codecs, codec) == 0) contents.codecs.push_back(codec);
  }
  return contents;
}

// Empty unless it tells that track from the others.
std::string own_language(const ElementaryStream& track, const std::vector<ElementaryStream>& audio) {
  const std::string language = track.language();
  const bool is_word = std::ranges::all_of(language, [](unsigned char c) { return std::isalpha(c) != 0; });
  return is_word && std::ranges::count(audio, language, &ElementaryStream::language) == 1 ? language : "";
}

ProgramTables tables_of(const std::string& chunk) {
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(bytes_of(chunk))) {
    if (tables.complete()) break;
    tables.observe(packet);
  }
  return tables;
}

std::string audio_renditions(const HlsVariant& variant, const std::vector<ElementaryStream>& tracks) {
  std::string text;
  for (std::size_t i = 0; i < tracks.size(); ++i) {
    std::string language = tracks[i].language();
    const bool is_unique = std::ranges::count(tracks, language, &ElementaryStream::language) == 1;
    if (!std::ranges::all_of(language, [](unsigned char c) { return std::isalpha(c) != 0; }))
      language.clear();
    const std::string own = variant.is_live ? own_language(tracks[i], tracks) : "";
    text += fmt::format(
        "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"audio\",NAME=\"{}\"{},DEFAULT={},AUTOSELECT={},URI=\"{}/{}/"
        "{}\"\n",
        is_unique && !language.empty() ? language : fmt::format("Track {}", i + 1),
        language.empty() ? "" : fmt::format(",LANGUAGE=\"{}\"", language), i == 0 ? "YES" : "NO",
        i == 0 || is_unique ? "YES" : "NO", variant.folder, own.empty() ? std::to_string(tracks[i].pid) : own,
        kHlsPlaylistName);
  }
  return text;
}

std::string bandwidths(const HlsVariant& variant) {
  double peak = 0;
  double bits = 0;
  double seconds = 0;
  for (const HlsChunk& chunk : variant.chunks) {
    // One that was broken off is little more than its keyframe.
    const double length = std::max(to_seconds(chunk.length), 0.4);
    const double size = 8.0 * static_cast<double>(chunk.media->size());
    peak = std::max(peak, size / length);
    bits += size;
    seconds += length;
  }
  return fmt::format("BANDWIDTH={:.0f},AVERAGE-BANDWIDTH={:.0f}", peak * kPeakMargin,
                     variant.average ? 1000 * variant.average->to_kbps() : bits / seconds);
}

Bytes pmt_of(const ProgramMap& program, const ElementaryStream& track) {
  Bytes pmt(PMT_HEADER_SIZE + PMT_ES_SIZE + track.descriptors.size() + PSI_CRC_SIZE);
  pmt_init(pmt.data());
  pmt_set_length(pmt.data(), PMT_ES_SIZE + track.descriptors.size());
  pmt_set_program(pmt.data(), program.number);
  psi_set_version(pmt.data(), psi_get_version(program.section.data()));
  psi_set_current(pmt.data());
  pmt_set_pcrpid(pmt.data(), program.pcr_pid == track.pid ? track.pid : kNoPcr);
  pmt_set_desclength(pmt.data(), 0);
  std::uint8_t* entry = &pmt[PMT_HEADER_SIZE];
  pmtn_init(entry);
  pmtn_set_streamtype(entry, track.type);
  pmtn_set_pid(entry, track.pid);
  pmtn_set_desclength(entry, track.descriptors.size());
  std::ranges::copy(track.descriptors, entry + PMT_ES_SIZE);
  psi_set_crc(pmt.data());
  return pmt;
}

}  // namespace

bool has_captions(ByteView video) {
  return !video.empty() &&
         memmem(video.data(), video.size(), kCaptionsPrefix.data(), kCaptionsPrefix.size()) != nullptr;
}

std::optional<std::string> master_playlist(const std::vector<HlsVariant>& variants) {
  std::string audio;
  std::string captions;
  std::string streams;
  for (const HlsVariant& variant : variants) {
    Contents contents = contents_of(*variant.chunks.back().media);
    contents.captions |= variant.has_captions;
    if (!contents.picture) continue;
    const bool is_split = contents.audio.size() > 1;
    if (is_split && audio.empty()) audio = audio_renditions(variant, contents.audio);
    if (contents.captions)
      captions = "#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID=\"cc\",NAME=\"CC1\",INSTREAM-ID=\"CC1\"\n";
    streams += fmt::format("#EXT-X-STREAM-INF:{},RESOLUTION={}x{},CODECS=\"{}\"{}{}\n{}/{}{}\n",
                           bandwidths(variant), contents.picture->width, contents.picture->height,
                           fmt::join(contents.codecs, ","), is_split ? ",AUDIO=\"audio\"" : "",
                           contents.captions ? ",CLOSED-CAPTIONS=\"cc\"" : "", variant.folder,
                           is_split ? fmt::format("{}/", *contents.video_pid) : "", kHlsPlaylistName);
  }
  if (streams.empty()) return std::nullopt;
  return "#EXTM3U\n#EXT-X-VERSION:4\n" + audio + captions + streams;
}

std::optional<int> pid_of_language(const std::string& chunk, std::string_view language) {
  std::vector<ElementaryStream> audio = tables_of(chunk).streams();
  std::erase_if(audio, [](const ElementaryStream& each) { return each.kind() != Kind::kAudio; });
  if (audio.empty() || language.size() != 3) return std::nullopt;
  // ISO 639-2 has two codes for these.
  constexpr std::string_view kSynonyms =
      "alb=sqi=alb arm=hye=arm baq=eus=baq bur=mya=bur chi=zho=chi cze=ces=cze dut=nld=dut fre=fra=fre "
      "geo=kat=geo ger=deu=ger gre=ell=gre ice=isl=ice mac=mkd=mac mao=mri=mao may=msa=may per=fas=per "
      "rum=ron=rum slo=slk=slo tib=bod=tib wel=cym=wel";
  auto found = std::ranges::find(audio, language, &ElementaryStream::language);
  if (found == audio.end()) {
    found = std::ranges::find_if(audio, [&](const ElementaryStream& each) {
      const std::string pair = fmt::format("{}={}", language, each.language());
      return pair.size() == 7 && kSynonyms.find(pair) != std::string_view::npos;
    });
  }
  // A player stops altogether at a chunk of audio that is missing.
  return (found != audio.end() ? *found : audio.front()).pid;
}

std::string only_track(const std::string& chunk, int pid) {
  const ProgramTables tables = tables_of(chunk);
  std::string out;
  const auto keep = [&](ByteView bytes) {
    out.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  };
  const ElementaryStream* track = tables.find(pid);
  if (track == nullptr || tables.main().section.empty()) return out;
  const Bytes pmt = pmt_of(tables.main(), *track);
  for (const TsPacket packet : ts_packets(bytes_of(chunk))) {
    if (packet.pid() == pid || packet.pid() == kPatPid) keep(packet.bytes());
    if (int counter = packet.counter(); packet.pid() == tables.main().pmt_pid && packet.starts_unit())
      keep(section_packets(packet.pid(), pmt, counter));
  }
  return out;
}

}  // namespace mixcast
