#include "protocol/mesh/neighbors/outbox.h"

namespace mixcast {
namespace {

// In datagrams a second.
constexpr double kAllowance = 10;
constexpr double kAllowanceWithLanes = 50;
constexpr double kLeastBudget = 300;
constexpr double kBudgetShare = 1.0 / 16;  // Of the uplink,
constexpr int kUsualBytes = 150;           // in datagrams of this size.

}  // namespace

bool Outbox::post(const Neighbor& to, const wire::Message& message) {
  Entry& entry = entries_[to];
  if (entry.note_sizes.size() == entry.note_sizes.capacity()) return false;
  std::array<std::uint8_t, wire::kMaxNoteBytes> buffer;
  Writer out{buffer};
  wire::write(out, message);
  entry.notes.insert(entry.notes.end(), buffer.data(), buffer.data() + out.size());
  entry.note_sizes.push_back(static_cast<std::uint8_t>(out.size()));
  queue(to);
  return true;
}

void Outbox::send_status(const Neighbor& to) {
  entries_[to].status_due = kLongAgo;
  queue(to);
}

void Outbox::keep_alive(Instant now, const Neighbor& to, Duration after) {
  if (now - entries_[to].sent >= after) queue(to);
}

void Outbox::tick(Instant now, const Neighbor& to) {
  if (now >= entries_[to].status_due || !entries_[to].notes.empty()) queue(to);
}

std::optional<NeighborId> Outbox::poll() {
  if (queue_.empty()) return std::nullopt;
  const NeighborId next = queue_.front();
  queue_.pop_front();
  return next;
}

bool Outbox::take_turn(Instant now, const Neighbor& to, Rate uplink) {
  Entry& entry = entries_[to];
  const double allowance = (to.served_lanes | to.ordered_lanes) != 0 ? kAllowanceWithLanes : kAllowance;
  const double budget = std::max(kLeastBudget, kBudgetShare * uplink.bytes_in(1s) / kUsualBytes);
  if (entry.allowance.take(now, 1, allowance) || budget_.take(now, 1, budget)) return true;
  entry.queued = false;
  return false;
}

bool Outbox::status_due(Instant now, const Neighbor& to) const {
  return entries_[to].status_due <= now + tuning::kStatusPeriod / 3;
}

Bytes Outbox::take_notes(const Neighbor& to, std::size_t room) {
  Entry& entry = entries_[to];
  std::size_t bytes = 0;
  auto left = entry.note_sizes.begin();
  while (left != entry.note_sizes.end() && bytes + *left <= room) bytes += *left++;
  entry.note_sizes.erase(entry.note_sizes.begin(), left);
  Bytes taken = std::exchange(entry.notes, Bytes(entry.notes.begin() + bytes, entry.notes.end()));
  taken.resize(bytes);
  entry.queued = false;
  if (!entry.notes.empty()) queue(to);
  return taken;
}

void Outbox::queue(const Neighbor& to) {
  if (!std::exchange(entries_[to].queued, true)) queue_.push_back(to.id);
}

}  // namespace mixcast
