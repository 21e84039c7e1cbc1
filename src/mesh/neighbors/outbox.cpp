#include "mesh/neighbors/outbox.h"

namespace mixcast {
namespace {

// With a status and a pass, as many as a parser takes.
constexpr std::size_t kMaxNotes = wire::kMaxMessages - 2;
static_assert(kLinkHeaderBytes + wire::kStampBytes + wire::kMaxStatusBytes + wire::kPassBytes +
                  kMaxNotes * wire::kMaxNoteBytes + kLinkTagBytes <=
              kMaxDatagram);

}  // namespace

bool Outbox::post(const Neighbor& to, const wire::Message& message) {
  Entry& entry = entries_[to];
  if (entry.note_count == kMaxNotes) return false;
  ++entry.note_count;
  std::array<std::uint8_t, wire::kMaxNoteBytes> buffer;
  Writer out{buffer};
  wire::write(out, message);
  entry.notes.insert(entry.notes.end(), buffer.data(), buffer.data() + out.size());
  queue(to);
  return true;
}

void Outbox::send_status(const Neighbor& to) {
  entries_[to].status_due = kLongAgo;
  queue(to);
}

void Outbox::keep_alive(Instant now, const Neighbor& to) {
  if (now - entries_[to].sent >= tuning::kKeepalive) queue(to);
}

void Outbox::tick(Instant now, const Neighbor& to) {
  if (now >= entries_[to].status_due) queue(to);
}

std::optional<NeighborId> Outbox::poll() {
  if (queue_.empty()) return std::nullopt;
  const NeighborId next = queue_.front();
  queue_.pop_front();
  return next;
}

bool Outbox::status_due(Instant now, const Neighbor& to) const {
  return entries_[to].status_due <= now + tuning::kStatusPeriod / 3;
}

Bytes Outbox::take_notes(const Neighbor& to) {
  Entry& entry = entries_[to];
  entry.note_count = 0;
  entry.queued = false;
  return std::exchange(entry.notes, {});
}

void Outbox::queue(const Neighbor& to) {
  if (!std::exchange(entries_[to].queued, true)) queue_.push_back(to.id);
}

}  // namespace mixcast
