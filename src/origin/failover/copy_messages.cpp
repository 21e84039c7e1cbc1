#include "origin/failover/copy_messages.h"

#include "media/chunker.h"

namespace mixcast::standby {
namespace {

// 1, 2 and 4 had fewer fields.
enum Kind : std::uint8_t { kNumbers, kNotes = 3, kSegment = 5, kPushed, kPiece = 16 };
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
         (note.kind >= kOpen && note.kind <= kSpare);
}

// A spare's numbers are wider than a segment's.
SegmentId read_number(Reader& in) {
  const std::uint64_t number = in.u64();
  if (number >> 62 != 0) in.reject();
  return in.ok() ? static_cast<SegmentId>(number) : 0;
}

Numbers read_numbers(Reader& in) {
  Numbers numbers;
  while (in.remaining() > 0) {
    const SegmentId first = read_number(in);
    numbers.add(from_to(first, read_number(in)));
  }
  return numbers;
}

Notes read_shared_notes(Reader& in) {
  Notes notes;
  while (in.remaining() > 0) {
    const Note note{NoteKind{in.u8()}, read_number(in),           in.u32(),
                    read_number(in),   EventTime{in.u48() * 1ms}, {in.u32(), in.u64()}};
    if (!is_shared(note) || note.term >= kLastTerm ||
        (note.from != 0 && note.kind != NoteKind::kFloor && note.kind != NoteKind::kSpare))
      in.reject();
    if (!in.ok()) break;
    notes.add(note);
  }
  return notes;
}

EventTime read_time(Reader& in) {
  const std::uint64_t us = in.u64();
  if (us >> 56 != 0) in.reject();
  return EventTime{Duration{static_cast<std::int64_t>(us)}};
}

Copy read_copy(Reader& in) {
  Segment segment{.id = read_number(in)};
  segment.previous = in.u48();
  segment.born = read_time(in);
  segment.joint = Joint{in.u8()};
  segment.known = {in.u48(), read_time(in)};
  segment.source = {TakeId{in.u64()}, static_cast<std::int64_t>(in.u64())};
  if (segment.source.offset >> 62 != 0) in.reject();
  segment.run = {in.u48(), in.u32(), {in.u32(), in.u64()}};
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
  out.u64(segment.born.time_since_epoch().count());
  out.u8(static_cast<std::uint8_t>(segment.joint));
  out.u48(segment.known.number);
  out.u64(segment.known.born.time_since_epoch().count());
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

std::optional<CopyMessage> decode_copy_message(ByteView bytes) {
  Reader in{bytes};
  CopyMessage message;
  switch (in.u8()) {
    case kNumbers:
      message = read_numbers(in);
      break;
    case kSegment:
      message = read_copy(in);
      break;
    case kNotes:
      message = read_shared_notes(in);
      break;
    case kPushed: {
      const Segment segment = read_copy(in).segment;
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
