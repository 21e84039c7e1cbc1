#include "origin/ingest/file_survey.h"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "base/crypto/crypto.h"
#include "media/parameter_sets.h"
#include "media/program.h"
#include "media/stream_timeline.h"
#include "origin/ingest/ffmpeg_command.h"
#include "origin/ingest/ts_file.h"

namespace mixcast::ingest {
namespace {

using Json = nlohmann::json;
using Track = FileSurvey::Track;

constexpr const char* kHeaders =
    " -of json -show_data -show_entries "
    "format=format_name:program=program_num:stream=index,codec_type,codec_name,sample_aspect_ratio,"
    "is_avc,has_b_frames,channels,channel_layout,start_time,extradata:stream_disposition=attached_pic:"
    "stream_side_data=rotation";
constexpr const char* kPackets =
    "-of compact -show_entries "
    "packet=stream_index,pts_time,dts_time,pos,flags:packet_side_data=side_data_type";
// `nobuffer` keeps nothing in memory, but only the demuxers of MPEG's streams then go back to the start.
constexpr const char* kDeepProbe = "-fflags +nobuffer -probesize 1P -analyzeduration 1T ";
constexpr const char* kProbeInMemory = "-probesize 500M -analyzeduration 1T ";
constexpr double kLeastDistortion = 0.02;
constexpr int kMostStepsBackAtJoins = 8;

void probe(const std::string& url, const std::string& options, const std::function<void(std::string)>& visit,
           int input = STDIN_FILENO) {
  Pipe answer = Pipe::open();
  Command command{
      .words = split("ffprobe -v quiet " + options), .input = input, .output = answer.writing.get()};
  command.words.push_back(url);
  const auto child = Child::start(command);
  for_each_line(std::move(answer), visit);
}

bool has(const std::string& text, std::string_view part) { return text.find(part) != std::string::npos; }

// Such AAC has a program config element, which MPEG-TS gets only in its first frame.
bool has_own_layout(const Json& stream) {
  constexpr std::size_t kDumpOffsetSize = 11;
  constexpr unsigned kChannelConfiguration = 0x78;
  const std::string dump = stream.value("extradata", "");
  if (dump.size() > kDumpOffsetSize)
    return (std::strtoul(&dump[kDumpOffsetSize], nullptr, 16) & kChannelConfiguration) == 0;
  return !stream.contains("channel_layout");
}

double pixel_aspect(const Json& stream) {
  const std::string ratio = stream.value("sample_aspect_ratio", "");
  char* colon = nullptr;
  const double wide = std::strtod(ratio.c_str(), &colon);
  return wide > 0 && *colon == ':' ? wide / std::strtod(colon + 1, nullptr) : 1;
}

bool is_readable(const Json& stream) {
  return stream.contains("codec_name") && stream.value("channels", 1) > 0;
}

Track track_of(const Json& stream) {
  Track track{.index = stream.value("index", 0),
              .type = stream.value("codec_type", ""),
              .codec = stream.value("codec_name", "unknown"),
              .is_readable = is_readable(stream),
              .is_avc = stream.value("is_avc", "") == "true",
              .is_hvcc = stream.value("codec_name", "") == "hevc" &&
                         has(stream.value("extradata", ""), "00000000: 01"),
              .has_b_frames = stream.value("has_b_frames", 0) > 0,
              .channels = stream.value("channels", 0),
              .pixel_aspect = pixel_aspect(stream)};
  track.needs_container = track.codec == "aac" && has_own_layout(stream);
  for (const Json& data : stream.value("side_data_list", Json::array()))
    track.needs_container = track.needs_container || data.value("rotation", 0) != 0;
  return track;
}

Json read_headers(const std::string& url, const std::string& options, int input = STDIN_FILENO) {
  std::string text;
  probe(
      url, options + kHeaders, [&](const std::string& line) { text += line; }, input);
  const Json file = Json::parse(text, nullptr, false);
  return file.is_object() ? file : Json::object();
}

// What one track's packets show, and its header does not.
struct Packets {
  std::optional<double> start_s;
  std::int64_t first_byte = 0;
  int hidden = 0;
  bool change_format = false;
  std::optional<double> dts_s;
  int steps_back = 0;
};
using PacketsByTrack = std::map<int, Packets>;

std::optional<double> number_after(const std::string& line, std::string_view name) {
  const std::size_t at = line.find(name);
  if (at == std::string::npos || line[at + name.size()] == 'N') return std::nullopt;  // "N/A"
  return std::strtod(&line[at + name.size()], nullptr);
}

PacketsByTrack read_packets(const std::string& url, const std::string& options) {
  PacketsByTrack tracks;
  probe(url, options + kPackets, [&](const std::string& line) {
    const auto index = number_after(line, "packet|stream_index=");
    if (!index) return;
    const auto byte = static_cast<std::int64_t>(number_after(line, "|pos=").value_or(0));
    Packets& track = tracks.try_emplace(static_cast<int>(*index), Packets{.first_byte = byte}).first->second;
    if (has(line, "flags=KD") || has(line, "flags=_D"))
      ++track.hidden;
    else if (!track.start_s)
      track.start_s = number_after(line, "|pts_time=");
    track.change_format |= has(line, "New Extradata");
    if (const auto dts_s = number_after(line, "|dts_time="))
      track.steps_back += static_cast<int>(dts_s < std::exchange(track.dts_s, dts_s));
  });
  return tracks;
}

PacketsByTrack read_first_packets(const std::string& url, const Json& streams) {
  PacketsByTrack tracks;
  for (const Json& stream : streams) {
    if (const Track track = track_of(stream); track.type == "audio" || track.type == "video")
      tracks.merge(read_packets(url, fmt::format("-select_streams {} -read_intervals %+#1 ", track.index)));
  }
  return tracks;
}

std::vector<FileSurvey::Program> programs_of(const Json& listed) {
  std::vector<FileSurvey::Program> programs;
  for (const Json& each : listed) {
    programs.push_back({each.value("program_num", 0)});
    for (const Json& stream : each.value("streams", Json::array()))
      programs.back().tracks.push_back(stream.value("index", -1));
  }
  // Those of an HLS playlist all have the number 0, which MPEG-TS reserves.
  if (std::ranges::count(programs, 0, &FileSurvey::Program::number) > 0) {
    for (int number = 0; FileSurvey::Program & each : programs) each.number = ++number;
  }
  return programs;
}

// ffprobe reports the container's shape if there is one, so a copy without the container must tell the other.
bool loses_shape(const std::string& url, const Track& video) {
  Pipe copy = Pipe::open();
  Command command =
      ffmpeg({{"-v", "quiet", "-i", url}, split(fmt::format("-map 0:{} -c copy -frames:v 2", video.index))});
  command.output = copy.writing.get();
  const auto child = Child::start(command);
  copy.writing = {};
  const Json streams = read_headers("pipe:0", "-f mpegts", copy.reading.get())["streams"];
  return !streams.empty() && std::abs(pixel_aspect(streams[0]) / video.pixel_aspect - 1) > kLeastDistortion;
}

std::string read_to_end(Pipe pipe) {
  pipe.writing = {};
  std::string all;
  std::array<char, 65'536> block{};
  for (ssize_t count = 0;
       (count = TEMP_FAILURE_RETRY(read(pipe.reading.get(), block.data(), block.size()))) > 0;)
    all.append(block.data(), count);
  return all;
}

std::string copy_of(const std::string& url, const FileSurvey& file, const Track& track,
                    const std::string& output) {
  Pipe copy = Pipe::open();
  Command command{.words = split("ffmpeg -nostdin -v quiet -i"), .output = copy.writing.get()};
  const Words before = split(file.input_options);
  command.words.insert(command.words.end() - 1, before.begin(), before.end());
  command.words.push_back(url);
  std::ranges::copy(split(fmt::format("-map 0:{} -c copy {} pipe:1", track.index, output)),
                    std::back_inserter(command.words));
  const auto child = Child::start(command);
  return read_to_end(std::move(copy));
}

// FFmpeg gives keyframes the parameter sets of the file's header, also once the stream has brought newer
// ones. They prevail where a keyframe has none of its own, and in HEVC's keyframes unless that is in Annex B.
bool gets_stale_sets(const std::string& url, const FileSurvey& file, const Track& video) {
  const bool hevc = video.codec == "hevc";
  if (!hevc && video.codec != "h264") return false;
  const std::string only_sets = hevc ? "filter_units=pass_types=32-34" : "filter_units=pass_types=7-8";
  const std::string sets = copy_of(
      url, file, video, fmt::format("-bsf {}_mp4toannexb,dump_extra,{} -f data", video.codec, only_sets));
  if (!changes_parameter_sets(hevc, bytes_of(sets))) return false;
  const auto count_keyframes = [&](const std::string& filter) {
    const std::string list = copy_of(url, file, video, "-bsf " + filter + " -f framecrc");
    return std::ranges::count_if(std::views::split(list, '\n'), [](const auto line) {
      const std::string text{line.begin(), line.end()};
      return text.starts_with("0,") && static_cast<int>(number_after(text, "F=").value_or(1)) % 2 == 1;
    });
  };
  return video.is_hvcc || count_keyframes(only_sets) < count_keyframes("null");
}

// What FFmpeg gets wrong by itself. It would pass a new codec's frames on as the old one's, and close up a
// long pause of one track as if all had it.
struct Pitfalls {
  std::optional<std::string> codec_change;
  bool has_long_pause = false;
};

// Where timestamps begin again during a track's pause, only the other tracks show how long that was.
class PauseFinder {
 public:
  // Whether that unit may end a pause that FFmpeg would close up.
  bool add(int pid, std::int64_t dts) {
    // Under half of FFmpeg's 10 s, since a muxer may keep a track's last frames until its file ends.
    constexpr std::int64_t kSuspectPause = 4 * kTsTicksPerSecond;
    AccessUnit unit{.pid = pid, .dts = dts};
    timeline_.place(unit, true);
    times_[pid] = unit.time;
    first_times_.try_emplace(pid, unit.time);
    Times& before = times_at_last_unit_.try_emplace(pid, times_).first->second;
    before.insert(first_times_.begin(), first_times_.end());
    const bool has_paused = std::ranges::any_of(
        before, [&](const auto& each) { return times_[each.first] - each.second > kSuspectPause; });
    before = times_;
    return has_paused;
  }

 private:
  using Times = std::map<int, std::int64_t>;  // By PID.

  StreamTimeline timeline_;
  Times times_;
  Times first_times_;
  std::map<int, Times> times_at_last_unit_;  // Of each PID.
};

Pitfalls find_pitfalls(const std::string& path, const std::vector<int>& programs) {
  const auto airs = [&](const ProgramMap& each) {
    return programs.empty() || std::ranges::count(programs, each.number) > 0;
  };
  ProgramTables tables;
  std::map<int, std::string> codecs;  // By PID.
  Pitfalls found;
  PauseFinder pauses;
  std::uint64_t count = 0;
  // Whoever plays the file names a read error.
  std::ignore = for_each_packet(Fd{::open(path.c_str(), O_RDONLY | O_CLOEXEC)}, [&](const TsPacket& packet) {
    ++count;
    const ElementaryStream* stamped = packet.dts() ? tables.find(packet.pid()) : nullptr;
    if (stamped != nullptr && stamped->kind() != ElementaryStream::Kind::kOther)
      found.has_long_pause |= pauses.add(packet.pid(), packet.dts().value_or(0));
    if (found.codec_change || !tables.observe(packet)) return;
    for (const ElementaryStream& track : tables.programs() | std::views::filter(airs) |
                                             std::views::transform(&ProgramMap::streams) | std::views::join) {
      if (track.kind() == ElementaryStream::Kind::kOther) continue;
      const std::string& first = codecs.try_emplace(track.pid, track.codec()).first->second;
      if (first != track.codec())
        found.codec_change = fmt::format("PID {} changes from {} to {} after {} packets", track.pid, first,
                                         track.codec(), count);
    }
  });
  return found;
}

void add_tracks(const Json& streams, const PacketsByTrack& packets, FileSurvey& survey) {
  for (const Json& stream : streams) {
    if (stream.value("codec_type", "") != "attachment" &&
        stream.value("/disposition/attached_pic"_json_pointer, 0) == 0)
      survey.tracks.push_back(track_of(stream));
  }
  for (const auto& [index, shown] : packets) {
    const auto track = std::ranges::find(survey.tracks, index, &Track::index);
    if (track == survey.tracks.end()) continue;
    track->start_s = shown.start_s;
    track->first_byte = shown.first_byte;
    track->hidden_packets = shown.hidden;
    track->needs_container |= shown.change_format;
    // Matroska has no DTS. FFmpeg guesses it by the first pictures' order, and spoils each PTS that is less.
    track->needs_container |=
        survey.lacks_dts && track->type == "video" && shown.steps_back > kMostStepsBackAtJoins;
  }
}

}  // namespace

FileSurvey survey_file(const std::string& path, const std::vector<int>& programs,
                       const std::function<void()>& before_long_read) {
  const std::string url = "file:" + path;
  Json file = read_headers(url, "");
  const std::string format = file.value("/format/format_name"_json_pointer, "");
  FileSurvey survey{.lacks_pts = format == "avi",
                    .lacks_dts = format.starts_with("matroska"),
                    .is_mpeg = format == "mpegts" || format == "mpeg"};
  if (file["streams"].empty()) return survey;
  before_long_read();
  const Pitfalls pitfalls = format == "mpegts" ? find_pitfalls(path, programs) : Pitfalls{};
  survey.codec_change = pitfalls.codec_change;
  // Only these can have tracks that their beginning does not name.
  Json whole = survey.is_mpeg || format == "flv" ? read_headers(url, kDeepProbe) : file;
  if (whole["streams"].size() > file["streams"].size() ||
      std::ranges::count_if(whole["streams"], is_readable) >
          std::ranges::count_if(file["streams"], is_readable)) {
    survey.input_options = survey.is_mpeg ? kDeepProbe : kProbeInMemory;
    file = survey.is_mpeg ? whole : read_headers(url, kProbeInMemory);
  }
  // Only these have edit lists, new headers in the middle, or a DTS that is guessed.
  const PacketsByTrack packets = survey.lacks_dts || format == "flv" || format.starts_with("mov")
                                     ? read_packets(url, survey.input_options)
                                     : read_first_packets(url, file["streams"]);
  add_tracks(file["streams"], packets, survey);
  for (std::size_t index = file["streams"].size(); index < whole["streams"].size(); ++index) {
    Track& late = survey.tracks.emplace_back(track_of(whole["streams"][index]));
    late.is_readable = false;
    late.is_too_late = true;
  }
  for (Track& track : survey.tracks) {
    if (track.type != "video" || !track.is_readable || survey.codec_change) continue;
    track.needs_container = track.needs_container || (!survey.is_mpeg && loses_shape(url, track)) ||
                            gets_stale_sets(url, survey, track);
  }
  if (pitfalls.has_long_pause) survey.input_options += "-dts_delta_threshold 40000 ";
  survey.programs = programs_of(file["programs"]);
  return survey;
}

}  // namespace mixcast::ingest
