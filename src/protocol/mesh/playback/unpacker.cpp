#include "protocol/mesh/playback/unpacker.h"

#include "media/chunker.h"

namespace mixcast {

bool Unpacker::accepts(const Body& piece) const {
  return !rung_ || (piece.index().first >= next_ && (piece.rung() == rung_ || piece.header().keyframe));
}

void Unpacker::play(Instant now, const Body& piece, Duration age, Instant latest, SwitchReason reason) {
  flush(now);
  const PieceIndex index = piece.index();
  skip_numbers(index.first);
  std::size_t total = 0;
  for (const PieceIndex::Entry& version : index.versions) total += version.size;
  Reader media{piece.media()};
  const std::size_t token = piece.rung() == kWholeStream ? kTokenBytes : PieceIndex::kTokenBytes;
  const std::size_t stored = media.remaining() == total ? SIZE_MAX : token;

  next_ = index.first;
  for (const auto& [size, after] : index.versions) {
    const bool first = next_ == index.first;
    const ByteView bytes = media.bytes(std::min(size, stored));
    Played played{.segment = {.id = next_++,
                              .born = piece.born() + after,
                              .keyframe = first && piece.header().keyframe,
                              .size = size,
                              .media = Bytes(bytes.begin(), bytes.end())},
                  .latest = latest + after,
                  .age = age,
                  .rung = piece.rung()};
    detach_chunk_mark(played.segment);
    if (first && rung_ && rung_ != piece.rung()) played.switched = {*rung_, reason};
    waiting_.emplace_back(now + after, std::move(played));
  }
  rung_ = piece.rung();
  release(now);
}

void Unpacker::skip_to(const Store& store, SegmentId serial) {
  const HeldSegment* next = store.find(serial);
  const HeldSegment* last = store.find(serial - 1);
  // No serial is above its piece's first number.
  SegmentId until = serial;
  if (last != nullptr && last->body()) until = std::max(until, last->body()->index().end());
  if (next != nullptr && next->body()) until = std::max(until, next->body()->index().first);
  skip_numbers(until);
}

void Unpacker::release(Instant now) {
  while (now >= next_due()) hand_out(now);
}

void Unpacker::flush(Instant now) {
  while (!waiting_.empty()) hand_out(now);
}

void Unpacker::skip_numbers(SegmentId until) {
  if (rung_ && until > next_) events_.emplace_back(Skipped{std::exchange(next_, until), until - 1});
}

void Unpacker::hand_out(Instant now) {
  auto& [due, played] = waiting_.front();
  played.age += now - due;
  events_.emplace_back(std::move(played));
  waiting_.pop_front();
  ++played_;
}

}  // namespace mixcast
