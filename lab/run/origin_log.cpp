#include "lab/run/origin_log.h"

#include "base/segment.h"
#include "lab/record/fingerprint.h"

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
  segment.keyframe = first.keyframe && first.offset == offset;
  segment.fingerprint = fingerprint_of(ByteView{source.bytes}.subspan(offset, segment.size));
}

}  // namespace

void OriginLog::add_event(Duration at, const Event& event) {
  if (event.value("event", "") == "source_late")
    late_frames_.emplace_back(event.value("due_us", std::int64_t{0}));
  if (event.value("event", "") != "published") return;
  lines_.push_back({.at = std::min(at, life_.to),
                    .segment = event.value("segment", SegmentId{-1}),
                    .size = event.value("bytes", std::size_t{0}),
                    .sha256 = event.value("sha256", "")});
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
    segment.written_late =
        std::ranges::binary_search(late_frames_, offset ? frame_at(source, *offset).due : segment.born);
    expected = offset.value_or(expected) + line.size;
    publications.add(segment);
  }
}

std::optional<SegmentId> OriginLog::first_missing_from(
    const std::map<SegmentId, std::string>& digests) const {
  for (const Line& line : lines_) {
    const auto found = digests.find(line.segment);
    if (found == digests.end() || found->second != line.sha256) return line.segment;
  }
  return std::nullopt;
}

std::optional<std::size_t> OriginLog::locate(const Line& line, std::size_t expected,
                                             const SourceStream& source) const {
  const auto lies_at = [&](std::size_t offset) {
    return line.size > 0 && offset + line.size <= source.bytes.size() &&
           sha256_of(ByteView{source.bytes}.subspan(offset, line.size)) == line.sha256;
  };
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
