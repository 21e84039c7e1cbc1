#include "origin/ingest/hls/segment_reader.h"

#include <set>

#include "origin/ingest/hls/language.h"
#include "origin/ingest/hls/programs.h"

namespace mixcast::ingest::hls {
namespace {

using Kind = ElementaryStream::Kind;

constexpr int kFirstSharedPid = 0x200;
constexpr int kPidsOfATrack = 32;  // Half for audio, and half for data.

}  // namespace

std::vector<Frame> SegmentReader::read(const Download& download) {
  if (download.is_discontinuous) reader_ = {};
  std::vector<Frame> frames;
  std::set<int> damaged;
  const auto take = [&](std::vector<AccessUnit>&& units) {
    for (AccessUnit& unit : std::move(units)) {
      const bool lacks_packets = damaged.erase(unit.pid) > 0;
      if (auto stream = output_for(unit.pid))
        frames.push_back({std::move(*stream), std::move(unit), track_, lacks_packets});
    }
  };
  for (const TsPacket packet : ts_packets(download.bytes)) {
    PacketReading& reading = reader_.add(packet);
    // Between PES packets a packager may count anew.
    if (reading.spoils_pes || (reading.follows_gap && !packet.starts_unit())) damaged.insert(packet.pid());
    take(std::move(reading.finished));
  }
  // A frame of sound states its length, and its rest may be in the next segment.
  for (const ElementaryStream& stream : reader_.tables().streams()) {
    if (stream.kind() != Kind::kAudio) take(reader_.flush(stream.pid).finished);
  }
  return frames;
}

std::optional<ElementaryStream> SegmentReader::output_for(int pid) const {
  const std::vector<ElementaryStream>& streams = reader_.tables().streams();
  const auto found = std::ranges::find(streams, pid, &ElementaryStream::pid);
  if (found == streams.end()) return std::nullopt;
  ElementaryStream stream = *found;
  const Kind kind = stream.kind();
  const auto place =
      static_cast<int>(std::ranges::count(streams.begin(), found, kind, &ElementaryStream::kind));
  if (kind == Kind::kVideo) {
    stream.pid = Programs::video_pid(track_);
    return own_.is_variant() && place == 0 ? std::optional{stream} : std::nullopt;
  }
  // Each variant has a copy of the data. The rungs share the highest's.
  const bool is_wanted = kind == Kind::kAudio ? !own_.is_variant() || has_inner_audio_ : track_ == 0;
  if (!is_wanted || place >= kPidsOfATrack / 2) return std::nullopt;
  stream.pid = kFirstSharedPid + (own_.is_variant() ? 0 : static_cast<int>(track_)) * kPidsOfATrack +
               (kind == Kind::kAudio ? 0 : kPidsOfATrack / 2) + place;
  if (kind == Kind::kAudio) name_language(stream, own_.language);
  return stream;
}

}  // namespace mixcast::ingest::hls
