#include "origin/failover/copy_messages.h"

#include "media/chunker.h"
#include "origin/archive/archive_chunk.h"

namespace mixcast::standby {
namespace {

// 1 to 6 had fewer fields, or named the files of spares in another way.
enum Kind : std::uint8_t { kNumbers, kNotes = 7, kSegment, kPushed, kPiece = 16 };
enum Flag : std::uint8_t {
  kKeyframe = 1,
  kDealt = 2,
  kResumes = 4,
  kHedging = 16,
  kSpare = 32,
  kSmallRows = 64
};

constexpr std::size_t kIntervalBytes = 16;
constexpr std::size_t kSegmentHeaderBytes = 84;
constexpr std::size_t kNoteBytes = 39;

bool is_shared(const Note& note) {
  using enum NoteKind;
  return note.kind == kEnd || note.kind == kBreak || note.kind == kFloor ||
         (note.kind >= kOpen && note.kind <= kSpare && note.kind != kCopied);
}

// A spare's numbers are wider than a segment's.
SegmentId read_number(Reader& in, Stream stream) {
  return read_below(in, stream == Stream::kSpares ? 2 * kFirstSpare : kNumberLimit);
}

// Whether both are cuts of one writer, in a file that we can read.
bool is_spare_file(SegmentId first, SegmentId last, EventId name) {
  return kFirstSpare <= first && first % kCutsPerWriter != 0 && first <= last &&
         first / kCutsPerWriter == last / kCutsPerWriter && SpareName::of(name).format <= kFormat;
}

bool is_in_range(const Note& note, Stream stream) {
  if (note.kind == NoteKind::kFloor) return note.from <= note.number;
  if (note.kind != NoteKind::kSpare) return stream == Stream::kSegments && note.from == 0;
  return is_spare_file(note.from, note.number, note.event) &&
         SpareName::of(note.event).span <= note.time.time_since_epoch();
}

bool is_in_range(const Segment& segment, Stream stream) {
  if (stream == Stream::kSegments) return segment.run.term < kLastTerm;
  const SegmentId writer = segment.id - segment.id % kCutsPerWriter;
  return is_spare_file(writer + segment.run.first, segment.id, segment.run.event);
}

Numbers read_numbers(Reader& in, Stream stream) {
  Numbers numbers;
  while (in.remaining() > 0) {
    const SegmentId first = read_number(in, stream);
    numbers.add(from_to(first, read_number(in, stream)));
  }
  return numbers;
}

Notes read_shared_notes(Reader& in, Stream stream) {
  Notes notes;
  while (in.remaining() > 0) {
    const Note note{NoteKind{in.u8()},       read_number(in, stream),   in.u32(),
                    read_number(in, stream), EventTime{in.u48() * 1ms}, {in.u32(), in.u64()}};
    if (!is_shared(note) || note.term >= kLastTerm || !is_in_range(note, stream)) in.reject();
    if (!in.ok()) break;
    notes.add(note);
  }
  return notes;
}

Copy read_copy(Reader& in, Stream stream) {
  Segment segment{.id = read_number(in, stream)};
  segment.previous = in.u48();
  segment.born = read_time(in);
  segment.joint = Joint{in.u8()};
  segment.known = {in.u48(), read_time(in)};
  segment.source = {TakeId{in.u64()}, read_below(in, kOffsetLimit)};
  segment.run = {in.u48(), in.u32(), {in.u32(), in.u64()}};
  if (segment.joint > Joint::kFollowsEnd || !is_in_range(segment, stream)) in.reject();
  const int flags = in.u8();
  const Dealing dealing{.first_lane = in.u8(),
                        .stream_rate = Rate{in.u32()},
                        .resumes = (flags & kResumes) != 0,
                        .headroom = {.steps = in.u8(), .hedging = (flags & kHedging) != 0},
                        .spare = (flags & kSpare) != 0,
                        .small_rows = (flags & kSmallRows) != 0,
                        .waited_steps = in.u8()};
  if (dealing.headroom.steps > Headroom::kMostSteps) in.reject();
  if ((flags & kDealt) != 0) segment.dealing = dealing;
  segment.keyframe = (flags & kKeyframe) != 0;
  segment.size = in.remaining();
  if (segment.size > kMaxSegmentBytes) in.reject();
  const ByteView media = in.bytes(segment.size);
  segment.media.assign(media.begin(), media.end());
  return {std::move(segment)};
}

}  // namespace

Bytes encode(const Numbers& numbers) {
  Bytes bytes(1 + kIntervalBytes * numbers.iterative_size());
  Writer out{bytes};
  out.u8(kNumbers);
  for (const auto& interval : numbers) {
    out.u64(first(interval));
    out.u64(last(interval));
  }
  return bytes;
}

Bytes encode(const Copy& copy) {
  const Segment& segment = copy.segment;
  Bytes bytes(kSegmentHeaderBytes + segment.media.size());
  Writer out{bytes};
  out.u8(kSegment);
  out.u64(segment.id);
  out.u48(segment.previous);
  write_time(out, segment.born);
  out.u8(static_cast<std::uint8_t>(segment.joint));
  out.u48(segment.known.number);
  write_time(out, segment.known.born);
  out.u64(static_cast<std::uint64_t>(segment.source.take));
  out.u64(segment.source.offset);
  out.u48(segment.run.first);
  out.u32(segment.run.term);
  out.u32(segment.run.event.ordinal);
  out.u64(segment.run.event.random);
  const Dealing dealing = segment.dealing.value_or(Dealing{});
  out.u8((segment.keyframe ? kKeyframe : 0) | (segment.dealing ? kDealt : 0) |
         (dealing.resumes ? kResumes : 0) | (dealing.headroom.hedging ? kHedging : 0) |
         (dealing.spare ? kSpare : 0) | (dealing.small_rows ? kSmallRows : 0));
  out.u8(dealing.first_lane);
  out.u32(dealing.stream_rate.bits_per_second);
  out.u8(dealing.headroom.steps);
  out.u8(dealing.waited_steps);
  out.bytes(segment.media);
  return bytes;
}

Bytes encode(const Notes& notes) {
  std::vector<Note> shared;
  for (const SegmentId end : notes.ends) {
    if (notes.find_end(end) == nullptr) shared.push_back({NoteKind::kEnd, end});
  }
  for (const SegmentId last : notes.breaks) shared.push_back({NoteKind::kBreak, last});
  for (const auto& each : notes.pruned) shared.push_back({NoteKind::kFloor, last(each), 0, first(each)});
  std::ranges::copy_if(notes.of_terms, std::back_inserter(shared), is_shared);
  Bytes bytes(1 + kNoteBytes * shared.size());
  Writer out{bytes};
  out.u8(kNotes);
  for (const auto& [kind, number, term, from, time, event] : shared) {
    out.u8(static_cast<std::uint8_t>(kind));
    out.u64(number);
    out.u32(term);
    out.u64(from);
    out.u48(time.time_since_epoch() / 1ms);
    out.u32(event.ordinal);
    out.u64(event.random);
  }
  return bytes;
}

// As a copy that has its ChunkMark, if any, in place of media.
Bytes encode(const Dealt& dealt) {
  if (!dealt.piece_note.empty()) {
    Bytes bytes(1 + dealt.piece_note.size(), kPiece);
    std::ranges::copy(dealt.piece_note, bytes.begin() + 1);
    return bytes;
  }
  Bytes bytes = encode(Copy{{.id = dealt.id, .dealing = dealt.dealing}});
  bytes.front() = kPushed;
  if (dealt.dealing.chunk) append_chunk_mark(bytes, *dealt.dealing.chunk);
  return bytes;
}

bool is_copy(ByteView message) { return !message.empty() && message[0] == kSegment; }

std::optional<CopyMessage> decode_copy_message(ByteView bytes, Stream stream) {
  Reader in{bytes};
  CopyMessage message;
  switch (in.u8()) {
    case kNumbers:
      message = read_numbers(in, stream);
      break;
    case kSegment:
      message = read_copy(in, stream);
      break;
    case kNotes:
      message = read_shared_notes(in, stream);
      break;
    case kPushed: {
      const Segment segment = read_copy(in, Stream::kSegments).segment;
      Dealt dealt{segment.id, segment.dealing.value_or(Dealing{})};
      if (Reader mark{segment.media}; mark.remaining() == kChunkMarkBytes)
        dealt.dealing.chunk = read_chunk_mark(mark);
      message = dealt;
      break;
    }
    case kPiece: {
      const ByteView note = in.bytes(in.remaining());
      message = Dealt{.piece_note{note.begin(), note.end()}};
      if (note.empty()) in.reject();
      break;
    }
    default:
      in.reject();
  }
  return in.ok() ? std::optional{std::move(message)} : std::nullopt;
}

}  // namespace mixcast::standby
