#include "lab/run/origin_log.h"

#include "base/segment.h"
#include "base/term.h"
#include "lab/record/fingerprint.h"
#include "lab/source/transport_stream.h"

namespace mixcast::lab {
namespace {

constexpr Duration kSearchedPast = 10s;

const Frame& frame_at(const SourceStream& source, std::size_t offset) {
  return *std::prev(std::ranges::upper_bound(source.frames, offset, {}, &Frame::offset));
}

// When the source writes that byte.
Duration due_at(const SourceStream& source, std::size_t offset) {
  const Frame& frame = frame_at(source, offset);
  return frame.due + frame.writing * std::int64_t(offset - frame.offset) / std::int64_t(frame.size);
}

void place(Publication& segment, std::size_t offset, const SourceStream& source) {
  const Frame& first = frame_at(source, offset);
  segment.born = due_at(source, offset);
  segment.filled = due_at(source, offset + segment.size - 1);
  segment.offset = offset;
  segment.keyframe = first.begins_group() && first.offset == offset;
  segment.fingerprint = fingerprint_of(ByteView{source.bytes}.subspan(offset, segment.size));
}

bool is_source_at(const Listed& segment, std::size_t offset, const SourceStream& source) {
  return segment.size > 0 && offset + segment.size <= source.bytes.size() &&
         sha256_of(ByteView{source.bytes}.subspan(offset, segment.size)) == segment.sha256;
}

// Whether they are the source's.
bool place_versions(Publication& segment, std::span<const Listed> versions, const SourceStream& source) {
  for (const Listed& listed : versions) {
    const Bytes version = version_of(ByteView{source.bytes}.subspan(segment.offset, segment.size),
                                     kTopRung + segment.versions.size());
    segment.versions.push_back({version.size(), fingerprint_of(version)});
    if (listed != Listed{version.size(), sha256_of(version)}) return false;
  }
  return versions.empty() == (source.frames.front().rung == kWholeStream);
}

}  // namespace

std::map<SegmentId, Publication> find_unannounced(std::span<const Publication> announced, const Listing& one,
                                                  const Listing& other, const SourceStream& source) {
  std::map<SegmentId, Publication> found;
  for (std::size_t i = 1; i < announced.size(); ++i) {
    const Publication& last = announced[i - 1];
    if (!is_new_term(last.segment, announced[i].segment)) continue;
    std::size_t offset = last.offset + last.size;
    for (SegmentId id = last.segment + 1; one.contains(id) && other.contains(id); ++id) {
      if (one.at(id) != other.at(id) || !is_source_at(one.at(id), offset, source)) break;
      Publication& segment = found[id] = {.segment = id, .size = one.at(id).size};
      place(segment, offset, source);
      offset += segment.size;
    }
  }
  return found;
}

void OriginLog::add_event(Duration at, const Event& event) {
  if (event.value("event", "") == "source_late")
    late_frames_.emplace_back(event.value("due_us", std::int64_t{0}));
  if (event.value("event", "") == "ladder") {
    rungs_.clear();
    for (const Event& rung : event["rungs"]) rungs_.push_back(rung["name"]);
  }
  // Its predecessor may have the same line. find_unannounced() places the others.
  if (event.value("event", "") != "published" || event.contains("inherited")) return;
  lines_.push_back({.at = std::min(at, life_.to),
                    .segment = event.value("segment", SegmentId{-1}),
                    .size = event.value("bytes", std::size_t{0}),
                    .sha256 = event.value("sha256", ""),
                    .switch_point = event.value("switch_point", false)});
  for (const std::string& rung : rungs_)
    lines_.back().versions.push_back({event["rungs"][rung]["bytes"], event["rungs"][rung]["sha256"]});
}

void OriginLog::publish_into(Publications& publications, const SourceStream& source) const {
  std::size_t expected = 0;
  for (const Line& line : lines_) {
    const auto offset = locate(line, expected, source);
    Publication segment{.segment = line.segment,
                        .born = std::min(line.at, source.frames.back().due),
                        .filled = line.at,
                        .published = line.at,
                        .size = line.size,
                        .is_input = offset.has_value()};
    if (offset) place(segment, *offset, source);
    segment.is_input =
        offset && place_versions(segment, line.versions, source) && (segment.keyframe || !line.switch_point);
    segment.written_late =
        std::ranges::binary_search(late_frames_, offset ? frame_at(source, *offset).due : segment.born);
    expected = offset.value_or(expected) + line.size;
    publications.add(segment);
  }
}

std::optional<SegmentId> OriginLog::first_missing_from(const Listing& archive) const {
  for (const Line& line : lines_) {
    const auto found = archive.find(line.segment);
    if (found == archive.end() || found->second.sha256 != line.sha256) return line.segment;
  }
  return std::nullopt;
}

std::optional<std::size_t> OriginLog::locate(const Line& line, std::size_t expected,
                                             const SourceStream& source) const {
  const Listed listed{line.size, line.sha256};
  const auto lies_at = [&](std::size_t offset) { return is_source_at(listed, offset, source); };
  if (lies_at(expected)) return expected;
  const Span searched{std::max(life_.from, line.at - kSearchedPast), line.at};
  for (const Frame& frame : source.frames) {
    if (searched.contains(frame.due) && lies_at(frame.offset)) return frame.offset;
  }
  // A standby goes on where its predecessor stopped, which may be between the parts of a large frame.
  for (const Frame& frame : source.frames) {
    for (std::size_t part = kMaxSegmentBytes; searched.contains(frame.due) && part < frame.size;
         part += kMaxSegmentBytes) {
      if (lies_at(frame.offset + part)) return frame.offset + part;
    }
  }
  return std::nullopt;
}

}  // namespace mixcast::lab
