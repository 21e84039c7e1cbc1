#include "origin/ingest/hls/interleaver.h"

namespace mixcast::ingest::hls {
namespace {

using Kind = ElementaryStream::Kind;

constexpr int kFirstSharedPid = 0x200;
constexpr int kPidsOfATrack = 32;        // Half for audio, and half for data.
constexpr Duration kLeadOfAudio = 50ms;  // So it rides with the picture before it.
constexpr Duration kMostSkew = 4s;       // Of a frame beyond its segment.
constexpr Duration kUneven = 200ms;      // The tracks' segments do not end at quite the same moment.
constexpr Duration kPatienceAtStart = 10s;
constexpr Duration kMostAhead = 1min;
constexpr Duration kMostHeld = 3min;
constexpr std::uint8_t kLanguageTag = 0x0a;

// MPEG-TS has three letters, and HLS mostly two.
std::string three_letters(const std::string& language) {
  constexpr std::string_view kCodes =
      " ar:ara bn:ben cs:ces da:dan de:deu el:ell en:eng es:spa fa:fas fi:fin fr:fra he:heb hi:hin hu:hun "
      "id:ind it:ita"
      " ja:jpn ko:kor nl:nld no:nor pl:pol pt:por ro:ron ru:rus sv:swe ta:tam th:tha tr:tur uk:ukr vi:vie "
      "zh:zho";
  const std::string main = language.substr(0, language.find('-'));
  const std::size_t at = kCodes.find(fmt::format(" {}:", main));
  return at != std::string_view::npos ? std::string{kCodes.substr(at + 4, 3)} : main.size() == 3 ? main : "";
}

void name_language(ElementaryStream& audio, const std::string& language) {
  const std::string code = three_letters(language);
  if (code.empty() || (!audio.language().empty() && audio.language() != "und")) return;
  Bytes descriptors{kLanguageTag, 4};
  std::ranges::copy(code, std::back_inserter(descriptors));
  descriptors.push_back(0);
  for (Reader reader{audio.descriptors}; reader.remaining() >= 2;) {
    const std::uint8_t tag = reader.u8();
    const ByteView body = reader.bytes(reader.u8());
    if (tag == kLanguageTag) continue;
    descriptors.insert(descriptors.end(), {tag, static_cast<std::uint8_t>(body.size())});
    descriptors.insert(descriptors.end(), body.begin(), body.end());
  }
  audio.descriptors = descriptors;
}

std::uint8_t pes_stream_of(const ElementaryStream& stream) {
  constexpr int kPrivateData = 0x06;
  constexpr int kFirstPrivateType = 0x80;
  if (stream.kind() == Kind::kVideo) return PesPacket::kVideoStream;
  const bool is_mpeg_audio =
      stream.kind() == Kind::kAudio && stream.type != kPrivateData && stream.type < kFirstPrivateType;
  return is_mpeg_audio ? PesPacket::kAudioStream : PesPacket::kPrivateStream;
}

}  // namespace

Result<> Interleaver::add(Instant now, Download download) {
  std::vector<Frame> frames = read(download);
  const auto first =
      std::ranges::min_element(frames, {}, [](const Frame& frame) { return frame.stream.kind(); });
  if (first == frames.end() || first->stream.kind() == Kind::kOther) return {};
  const Timetable::Anchor anchor = timetable_.place(now, download, first->unit.dts);
  const auto is_silent = [&](const auto& each) { return now > each.second + longest_silence(); };
  if (std::ranges::all_of(heard_, is_silent)) flows_since_ = now;
  heard_[download.track] = now;
  target_ = download.target;
  first_heard_ = std::min(first_heard_, now);
  Instant due = anchor.at;
  for (Frame& frame : frames) {
    // Data goes where it stood, since its timestamps may lie anywhere.
    if (const Kind kind = frame.stream.kind(); kind != Kind::kOther) {
      due = std::clamp(anchor.due(frame.unit.dts), anchor.at - kMostSkew,
                       anchor.at + download.duration + kMostSkew);
      due -= kind == Kind::kAudio ? kLeadOfAudio : 0ms;
    }
    const auto [latest, is_new] = latest_.try_emplace(frame.stream.pid, due);
    if (is_new) describe(frame.stream);
    latest->second = std::max(latest->second, due);
    frames_.emplace(std::pair{latest->second, frame.stream.pid}, std::move(frame));
  }
  return {};
}

bool Interleaver::is_full() const {
  return !is_empty() && frames_.rbegin()->first.first - frames_.begin()->first.first > kMostHeld;
}

Instant Interleaver::next_wakeup() const {
  if (frames_.empty()) return kNever;
  const Instant due = frames_.begin()->first.first;
  Instant wakeup = due - kMostAhead;
  for (std::size_t track = 0; track < lineup_.tracks.size(); ++track) {
    const Instant end = timetable_.end_of(track).value_or(kLongAgo);
    if (due + kUneven < end) continue;
    wakeup = std::max(wakeup, due);
    if (due < end + kUneven) continue;
    wakeup =
        std::max(wakeup, heard_.contains(track) ? std::max(heard_.at(track), flows_since_) + longest_silence()
                                                : first_heard_ + kPatienceAtStart);
  }
  return wakeup;
}

std::vector<Muxer::Paced> Interleaver::poll(Instant now) {
  std::vector<Paced> out;
  for (; !frames_.empty() && next_wakeup() <= now; frames_.erase(frames_.begin()))
    write(out.emplace_back(Paced{frames_.begin()->first.first}).packets, frames_.begin()->second);
  return out;
}

std::vector<Muxer::Paced> Interleaver::flush(Instant /*now*/) { return poll(kNever); }

std::vector<Interleaver::Frame> Interleaver::read(const Download& download) {
  StreamReader& reader = readers_[download.track];
  if (download.is_discontinuous) reader = {};
  std::vector<Frame> frames;
  const auto take = [&](std::vector<AccessUnit>&& units) {
    for (AccessUnit& unit : std::move(units)) {
      if (auto stream = output_for(download.track, unit.pid))
        frames.push_back({std::move(*stream), std::move(unit)});
    }
  };
  for (const TsPacket packet : ts_packets(download.bytes)) take(std::move(reader.add(packet).finished));
  take(reader.flush());
  return frames;
}

std::optional<ElementaryStream> Interleaver::output_for(std::size_t track, int pid) const {
  const std::vector<ElementaryStream>& streams = readers_[track].tables().streams();
  const auto found = std::ranges::find(streams, pid, &ElementaryStream::pid);
  if (found == streams.end()) return std::nullopt;
  ElementaryStream stream = *found;
  const Kind kind = stream.kind();
  const auto place =
      static_cast<int>(std::ranges::count(streams.begin(), found, kind, &ElementaryStream::kind));
  const bool is_variant = lineup_.tracks[track].is_variant();
  if (kind == Kind::kVideo) {
    stream.pid = Programs::video_pid(track);
    return is_variant && place == 0 ? std::optional{stream} : std::nullopt;
  }
  // Each variant has a copy of the inner audio and the data. The rungs share the highest's.
  const bool is_wanted =
      kind == Kind::kAudio ? !is_variant || (track == 0 && lineup_.has_inner_audio) : track == 0;
  if (!is_wanted || place >= kPidsOfATrack / 2) return std::nullopt;
  stream.pid = kFirstSharedPid + static_cast<int>(track) * kPidsOfATrack +
               (kind == Kind::kAudio ? 0 : kPidsOfATrack / 2) + place;
  if (kind == Kind::kAudio) name_language(stream, lineup_.tracks[track].language);
  return stream;
}

void Interleaver::describe(const ElementaryStream& stream) {
  stream.kind() == Kind::kVideo ? programs_.set_video_type(stream.type) : programs_.set_shared(stream);
}

void Interleaver::write(Bytes& out, const Frame& frame) {
  const auto& [stream, unit] = frame;
  describe(stream);
  if (stream.syntax() == ElementaryStream::Syntax::kSections)
    return programs_.add_section(out, stream.pid, unit.bytes);
  const bool is_video = stream.kind() == Kind::kVideo;
  programs_.add_pes(out, stream.pid,
                    {.stream = pes_stream_of(stream),
                     .label = {PesBuffer::Stamps{unit.pts, unit.dts}, is_video && unit.keyframe},
                     .payload = unit.bytes,
                     .pcr = is_video ? std::optional{unit.dts} : std::nullopt,
                     .aligned = true});
}

}  // namespace mixcast::ingest::hls
