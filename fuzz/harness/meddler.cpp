#include "fuzz/harness/meddler.h"

#include <utility>

#include "protocol/link/links.h"
#include "protocol/wire/codec.h"

namespace mixcast::fuzz {
namespace {

constexpr std::size_t kKindAt = kLinkHeaderBytes + wire::kStampBytes;
constexpr std::size_t kMaxHabits = 4;

// Empty unless the datagram is sealed.
ByteSpan plaintext_of(Bytes& bytes) {
  if (!linking::parse_header(bytes)) return {};
  return ByteSpan{bytes}.subspan(kLinkHeaderBytes, bytes.size() - kLinkHeaderBytes - kLinkTagBytes);
}

// The stand-in's tag holds the box's length in its second half.
void replace_plaintext(Bytes& bytes, const Bytes& plaintext) {
  const std::size_t old_size = plaintext_of(bytes).size();
  const auto start = bytes.erase(bytes.begin() + kLinkHeaderBytes, bytes.end() - kLinkTagBytes);
  bytes.insert(start, plaintext.begin(), plaintext.end());
  const ByteSpan length = ByteSpan{bytes}.last(8);
  Writer{length}.u64(Reader{length}.u64() ^ (old_size + kLinkTagBytes) ^ (plaintext.size() + kLinkTagBytes));
}

}  // namespace

std::vector<Packet> Meddler::meddle(Packet packet) {
  follow_habits(packet);
  if (!replaying_.empty()) replay(packet.bytes);
  if (is_done() || packet.bytes.empty() || spared_-- > 0) return {std::move(packet)};
  std::vector<Packet> packets = act(std::move(packet));
  spared_ = next_gap();
  return packets;
}

std::vector<Packet> Meddler::act(Packet packet) {
  switch (script_.ConsumeEnum<Act>()) {
    case Act::kPatch:
      do patch(packet.bytes);
      while (script_.ConsumeBool());
      break;
    case Act::kPersist:
      persist(packet);
      break;
    case Act::kTransplant:
      transplant(packet.bytes);
      break;
    case Act::kNudge:
      nudge(packet.bytes);
      break;
    case Act::kRewrite:
      rewrite(packet.bytes);
      break;
    case Act::kLose:
      return {};
    case Act::kRepeat:
      return {packet, packet};
    case Act::kHold:
      if (auto earlier = std::exchange(held_, std::move(packet))) return {std::move(*earlier)};
      return {};
    case Act::kMove:
      packet.from.port = script_.ConsumeIntegral<std::uint8_t>();
      break;
    case Act::kReplay:
      choose_replay();
      break;
  }
  return {std::move(packet)};
}

void Meddler::patch(Bytes& bytes) {
  const std::size_t offset = pick_offset(bytes);
  const auto count = script_.ConsumeIntegralInRange<std::size_t>(1, 8);
  script_.ConsumeData(&bytes[offset], std::min(count, bytes.size() - offset));
}

// A number that is nearly right passes checks that a random one does not.
void Meddler::nudge(Bytes& bytes) {
  const std::size_t offset = pick_offset(bytes);
  bytes[offset] += script_.ConsumeIntegralInRange(-4, 4);
}

// Replaces the end of the plaintext, or of a datagram that has none.
void Meddler::rewrite(Bytes& bytes) {
  const ByteSpan plaintext = plaintext_of(bytes);
  Bytes text = plaintext.empty() ? bytes : Bytes(plaintext.begin(), plaintext.end());
  const bool whole_messages = script_.ConsumeBool();
  text.resize(!whole_messages ? pick_offset(text) : script_.ConsumeBool() ? text.size() : wire::kStampBytes);
  std::ranges::copy(script_.ConsumeBytes<std::uint8_t>(script_.ConsumeIntegralInRange(0, 24)),
                    std::back_inserter(text));
  plaintext.empty() ? void(bytes = text) : replace_plaintext(bytes, text);
}

// Says what was said earlier, perhaps by another host.
void Meddler::transplant(Bytes& bytes) {
  const ByteSpan plaintext = plaintext_of(bytes);
  if (plaintext.empty()) return;
  const Bytes earlier = std::exchange(donor_, Bytes(plaintext.begin(), plaintext.end()));
  replace_plaintext(bytes, earlier);
}

// The last are the most harmful: they end an event.
void Meddler::choose_replay() {
  const std::size_t reach = script_.ConsumeBool() ? old_.size() : std::min<std::size_t>(old_.size(), 16);
  const auto rest = old_.last(script_.ConsumeIntegralInRange<std::size_t>(0, reach));
  replaying_ = rest.first(script_.ConsumeIntegralInRange<std::size_t>(0, rest.size()));
}

// A neighbor says inside its link what was said in another. Anything else is sent again as it was.
void Meddler::replay(Bytes& bytes) {
  Bytes old = replaying_.front().bytes;
  const ByteSpan said = plaintext_of(old);
  if (said.empty() != plaintext_of(bytes).empty()) return;
  said.empty() ? void(bytes = old) : replace_plaintext(bytes, Bytes(said.begin(), said.end()));
  replaying_ = replaying_.subspan(1);
}

void Meddler::persist(const Packet& packet) {
  if (!linking::parse_header(packet.bytes)) return;
  if (habits_.size() == kMaxHabits) habits_.erase(habits_.begin());
  habits_.push_back({packet.from, packet.bytes[kKindAt], kKindAt + 1 + pick_offset(packet.bytes),
                     script_.ConsumeBytes<std::uint8_t>(script_.ConsumeIntegralInRange(1, 4))});
}

void Meddler::follow_habits(Packet& packet) const {
  if (plaintext_of(packet.bytes).size() <= linking::Probe::kBytes) return;
  for (const Habit& habit : habits_) {
    const bool fits = habit.offset + habit.patch.size() + kLinkTagBytes <= packet.bytes.size();
    if (fits && habit.liar == packet.from && habit.kind == packet.bytes[kKindAt]) {
      std::ranges::copy(habit.patch, &packet.bytes[habit.offset]);
    }
  }
}

// Fields crowd at the front of a datagram.
std::size_t Meddler::pick_offset(const Bytes& bytes) {
  const std::size_t last =
      script_.ConsumeBool() ? bytes.size() - 1 : std::min<std::size_t>(bytes.size() - 1, 63);
  return script_.ConsumeIntegralInRange<std::size_t>(0, last);
}

int Meddler::next_gap() {
  const int drawn = script_.ConsumeIntegral<std::uint8_t>();
  return drawn < 128 ? drawn % 4 : drawn - 128;
}

}  // namespace mixcast::fuzz
