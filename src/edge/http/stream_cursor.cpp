#include "edge/http/stream_cursor.h"

namespace mixcast::stream {
namespace {

// Rungs reach a server at different times. At a switch point, each waits this long for the other.
constexpr Duration kSkew = 250ms;

}  // namespace

Cursor Cursor::awaiting(SegmentId next, Rung rung) {
  Cursor cursor{next, rung};
  cursor.awaits_ = true;
  return cursor;
}

Cursor Cursor::joining(const Window& window, EventTime time, Duration most_age) {
  Cursor cursor{window.start(time, most_age)};
  cursor.earliest_ = time - kOldestStart;
  cursor.most_age_ = most_age;
  return cursor;
}

void Cursor::begin_at(const Window& window, EventTime time) {
  if (most_age_ && !rung_) *this = joining(window, time, *most_age_);
}

const Window::Entry* Cursor::take(Instant now, const Windows& windows, Rung wanted) {
  if (const Window::Entry* first = awaits_ ? windows[*rung_].find(next_) : nullptr;
      first && first->id > next_)
    *this = Cursor{next_};
  const Window::Entry* entry = peek(now, windows, wanted);
  if (entry == nullptr) return nullptr;
  awaits_ = false;
  next_ = entry->end;
  rung_ = entry->body->rung();
  return entry;
}

std::int64_t Cursor::backlog(Instant now, const Windows& windows, Rung wanted) const {
  std::int64_t bytes = 0;
  for (Cursor ahead = *this; const Window::Entry* entry = ahead.take(now, windows, wanted);)
    bytes += entry->body->size();
  return bytes;
}

const Window::Entry* Cursor::peek(Instant now, const Windows& windows, Rung wanted) const {
  if (rung_ == wanted) return windows[wanted].find(next_);
  const Window::Entry* keyframe = windows[wanted].find_keyframe(next_);
  const auto is_old = [&] { return keyframe->born < earliest_ && keyframe->body->header().size != 0; };
  while (!rung_ && keyframe != nullptr && is_old()) keyframe = windows[wanted].find_keyframe(keyframe->end);
  if (!rung_) return keyframe;
  const Window::Entry* old = windows[*rung_].find(next_);
  if (keyframe == nullptr) return old != nullptr && old->keyframe && now - old->added < kSkew ? nullptr : old;
  if (old != nullptr) return old->id < keyframe->id ? old : keyframe;
  return keyframe->id == next_ || now - keyframe->added >= kSkew ? keyframe : nullptr;
}

}  // namespace mixcast::stream
