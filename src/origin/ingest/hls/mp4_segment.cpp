#include "origin/ingest/hls/mp4_segment.h"

#include <bit>
#include <cmath>
#include <map>

#include "media/stream_reader.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::size_t kHeaderBytes = 8;
constexpr int kDeepest = 6;
constexpr std::size_t kMostTracks = 64;
constexpr Duration kLongestReordering = 2s;

// Big-endian, and 0 beyond the end.
std::uint32_t word_at(ByteView bytes, std::size_t at) {
  if (at + 4 > bytes.size()) return 0;
  return std::uint32_t{bytes[at]} << 24 | bytes[at + 1] << 16 | bytes[at + 2] << 8 | bytes[at + 3];
}

// Empty unless it can be the name of a box.
std::string type_at(ByteView bytes, std::size_t at) {
  if (at + 4 > bytes.size()) return "";
  const ByteView name = bytes.subspan(at, 4);
  const bool is_name =
      std::ranges::all_of(name, [](int letter) { return std::isalnum(letter) || letter == '-'; });
  return is_name ? std::string{name.begin(), name.end()} : "";
}

bool holds_boxes(std::string_view type) {
  constexpr std::array<std::string_view, 7> kTypes{"moov", "trak", "mdia", "minf", "stbl", "moof", "traf"};
  return std::ranges::count(kTypes, type) > 0;
}

// By PID.
std::map<int, std::uint64_t> count_frames(StreamReader& reader, ByteView packets) {
  std::map<int, std::uint64_t> frames;
  for (const TsPacket packet : ts_packets(packets)) {
    for (const AccessUnit& unit : reader.add(packet).finished) ++frames[unit.pid];
  }
  for (const AccessUnit& unit : reader.flush()) ++frames[unit.pid];
  return frames;
}

}  // namespace

Result<Mp4Segment> Mp4Segment::read(ByteView file) {
  Mp4Segment segment;
  if (!segment.read_boxes(file, file, 0) || segment.awaits_data_) return fail("it is cut short");
  return segment;
}

bool Mp4Segment::read_boxes(ByteView file, ByteView boxes, int depth) {
  while (boxes.size() >= kHeaderBytes) {
    const std::string type = type_at(boxes, 4);
    std::uint64_t size = word_at(boxes, 0);
    const std::size_t header = size == 1 ? 2 * kHeaderBytes : kHeaderBytes;
    if (size == 1) size = std::uint64_t{word_at(boxes, 8)} << 32 | word_at(boxes, 12);
    if (size == 0) size = boxes.size();
    if (size < header || size > boxes.size()) return type.empty();  // Padding does no harm.
    const ByteView body = boxes.first(size).subspan(header);
    read_box(file, type, body);
    if (holds_boxes(type) && depth < kDeepest) read_boxes(file, body, depth + 1);
    boxes = boxes.subspan(size);
  }
  return true;
}

void Mp4Segment::read_box(ByteView file, std::string_view type, ByteView body) {
  if (type == "moof" || type == "mdat") awaits_data_ = type == "moof";
  if (type == "moov") tracks_.clear();  // A segment may bring its own.
  if (type == "trak" && tracks_.size() < kMostTracks) {
    current_ = tracks_.size();
    tracks_.emplace_back();
  }
  if (type == "tfhd") current_ = std::ranges::find(tracks_, word_at(body, 4), &Track::id) - tracks_.begin();
  if (current_ >= tracks_.size()) return;
  Track& track = tracks_[current_];
  const std::size_t after_dates = word_at(body, 0) >> 24 == 1 ? 20 : 12;
  if (type == "tkhd") track.id = word_at(body, after_dates);
  if (type == "mdhd") track.ticks_per_second = word_at(body, after_dates);
  if (type == "hdlr" && track.handler.empty()) track.handler = type_at(body, 8);
  if (type == "stsd") track.codec = type_at(body, 12);
  if (type == "trun") read_run(file, body);
}

void Mp4Segment::read_run(ByteView file, ByteView body) {
  constexpr std::uint32_t kFieldsOfTheRun = 0x005;
  constexpr std::uint32_t kFieldsOfASample = 0xf00;
  constexpr std::uint32_t kHasOffsets = 0x800;  // The last of those.
  Track& track = tracks_[current_];
  const std::uint32_t flags = word_at(body, 0);
  std::uint32_t count = word_at(body, 4);
  track.samples += count;
  if ((flags & kHasOffsets) == 0) return;
  const std::size_t step = 4 * std::popcount(flags & kFieldsOfASample);
  for (std::size_t at = 4 + 4 * std::popcount(flags & kFieldsOfTheRun) + step;
       count > 0 && at + 4 <= body.size(); --count, at += step) {
    track.offsets.push_back(body.data() + at - file.data());
    track.least_offset =
        std::min<std::int64_t>(track.least_offset, static_cast<std::int32_t>(word_at(body, at)));
  }
}

const Mp4Segment::Track* Mp4Segment::video() const {
  const auto found = std::ranges::find(tracks_, "vide", &Track::handler);
  return found != tracks_.end() && found->ticks_per_second != 0 ? &*found : nullptr;
}

Duration Mp4Segment::earliest_showing() const {
  const Track* track = video();
  if (track == nullptr) return {};
  return std::min(Duration{1s} * -track->least_offset / track->ticks_per_second, kLongestReordering);
}

double Mp4Segment::show_later(ByteSpan file, Duration by) const {
  const Track* track = video();
  if (track == nullptr || track->offsets.size() != track->samples) return 0;
  const auto ticks = static_cast<std::uint32_t>(std::llround(to_seconds(by) * track->ticks_per_second));
  for (const std::size_t at : track->offsets) {
    const std::uint32_t offset = word_at(file, at) + ticks;
    for (int byte = 0; byte < 4; ++byte)
      file[at + byte] = static_cast<std::uint8_t>(offset >> (24 - 8 * byte));
  }
  return static_cast<double>(ticks) / track->ticks_per_second;
}

std::string Mp4Segment::lacking_in(ByteView packets) const {
  StreamReader reader;
  std::map<int, std::uint64_t> frames = count_frames(reader, packets);
  // The streams are in the order of the tracks, with the video first.
  const std::vector<ElementaryStream>& streams = reader.tables().streams();
  auto stream = streams.begin();
  for (const std::string_view handler : {"vide", "soun"}) {
    for (const Track& track : tracks_) {
      if (track.handler != handler) continue;
      const bool is_sound = handler == "soun";
      const bool is_usable =
          stream != streams.end() && (!is_sound || stream->kind() == ElementaryStream::Kind::kAudio);
      const std::uint64_t kept = is_usable ? frames[stream->pid] : 0;
      // Where frames are not told apart, several may share a PES packet.
      const bool is_counted = kept == 0 || stream->syntax() != ElementaryStream::Syntax::kPes;
      if (is_counted && kept < track.samples)
        return fmt::format("MPEG-TS has taken only {} of its {} {} ({})", kept, track.samples,
                           is_sound ? "frames of sound" : "pictures", track.codec);
      if (stream != streams.end()) ++stream;
    }
  }
  return "";
}

}  // namespace mixcast::ingest::hls
