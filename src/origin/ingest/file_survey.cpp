#include "origin/ingest/file_survey.h"

#include <nlohmann/json.hpp>

#include "origin/ingest/ffmpeg_command.h"

namespace mixcast::ingest {
namespace {

using Json = nlohmann::json;
using Track = FileSurvey::Track;

constexpr const char* kHeaders =
    " -of json -show_data -show_entries "
    "format=format_name:program=program_num:stream=index,codec_type,codec_name,"
    "is_avc,has_b_frames,channels,channel_layout,start_time,extradata:stream_disposition=attached_pic:"
    "stream_side_data=rotation";
constexpr const char* kPackets =
    "-of compact -show_entries packet=stream_index,flags:packet_side_data=side_data_type";
// Until every track has shown a frame. `nobuffer` keeps none of that in memory, and the demuxers of MPEG's
// streams then go back to the start.
constexpr const char* kDeepProbe = "-fflags +nobuffer -probesize 1P -analyzeduration 1T";

void probe(const std::string& path, const std::string& options,
           const std::function<void(std::string)>& visit) {
  Pipe answer = Pipe::open();
  Command command{.words = split("ffprobe -v quiet " + options), .output = answer.writing.get()};
  command.words.push_back("file:" + path);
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

Track track_of(const Json& stream, bool is_mpeg) {
  Track track{.index = stream.value("index", 0),
              .type = stream.value("codec_type", ""),
              .codec = stream.value("codec_name", "unknown"),
              .is_readable = stream.contains("codec_name") && stream.value("channels", 1) > 0,
              .is_avc = stream.value("is_avc", "") == "true",
              .has_b_frames = stream.value("has_b_frames", 0) > 0,
              .channels = stream.value("channels", 0)};
  if (!is_mpeg && stream.contains("start_time"))
    track.start_s = std::strtod(stream.value("start_time", "").c_str(), nullptr);
  track.needs_container = track.codec == "aac" && has_own_layout(stream);
  for (const Json& data : stream.value("side_data_list", Json::array()))
    track.needs_container = track.needs_container || data.value("rotation", 0) != 0;
  return track;
}

Json read_headers(const std::string& path, const std::string& options) {
  std::string text;
  probe(path, options + kHeaders, [&](const std::string& line) { text += line; });
  const Json file = Json::parse(text, nullptr, false);
  return file.is_object() ? file : Json::object();
}

void read_packets(const std::string& path, std::vector<Track>& tracks) {
  probe(path, kPackets, [&](const std::string& line) {
    constexpr std::string_view kStart = "packet|stream_index=";
    if (!line.starts_with(kStart)) return;
    const auto track =
        std::ranges::find(tracks, std::strtol(&line[kStart.size()], nullptr, 10), &Track::index);
    if (track == tracks.end()) return;
    if (has(line, "flags=KD") || has(line, "flags=_D")) ++track->hidden_packets;
    if (has(line, "New Extradata")) track->needs_container = true;
  });
}

}  // namespace

FileSurvey survey_file(const std::string& path, const std::function<void()>& before_long_read) {
  Json file = read_headers(path, "");
  const std::string format = file.value("/format/format_name"_json_pointer, "");
  const bool is_mpeg = format == "mpegts" || format == "mpeg";
  FileSurvey survey{.lacks_pts = format == "avi"};
  const auto is_unheard = [](const Json& stream) { return stream.value("channels", 1) == 0; };
  if (is_mpeg && std::ranges::any_of(file["streams"], is_unheard)) {
    before_long_read();
    survey.input_options = kDeepProbe;
    file = read_headers(path, kDeepProbe);
  }
  for (const Json& stream : file["streams"]) {
    if (stream.value("codec_type", "") != "attachment" &&
        stream.value("/disposition/attached_pic"_json_pointer, 0) == 0)
      survey.tracks.push_back(track_of(stream, is_mpeg));
  }
  for (const Json& each : file["programs"]) {
    FileSurvey::Program& program =
        survey.programs.emplace_back(FileSurvey::Program{each.value("program_num", 0)});
    for (const Json& stream : each.value("streams", Json::array()))
      program.tracks.push_back(stream.value("index", -1));
  }
  // Only these have edit lists, or new headers in the middle.
  if (format == "flv" || format.starts_with("mov")) {
    before_long_read();
    read_packets(path, survey.tracks);
  }
  return survey;
}

}  // namespace mixcast::ingest
