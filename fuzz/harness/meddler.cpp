#include "fuzz/harness/meddler.h"

#include <utility>

#include "link/links.h"

namespace mixcast::fuzz {

std::vector<Packet> Meddler::meddle(Packet packet) {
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

// Replaces the end. A sealed datagram keeps its tag, whose stand-in holds the box's length in its second
// half.
void Meddler::rewrite(Bytes& bytes) {
  const bool sealed = linking::parse_header(bytes).has_value();
  const std::size_t old_size = bytes.size();
  Bytes tag(bytes.end() - (sealed ? kLinkTagBytes : 0), bytes.end());
  bytes.resize(old_size - tag.size());
  bytes.resize(std::max(pick_offset(bytes), sealed ? kLinkHeaderBytes : 0));
  const Bytes end = script_.ConsumeBytes<std::uint8_t>(script_.ConsumeIntegral<std::uint8_t>());
  bytes.insert(bytes.end(), end.begin(), end.end());
  if (sealed) {
    const ByteSpan length = ByteSpan{tag}.last(8);
    const std::size_t new_size = bytes.size() + tag.size();
    Writer{length}.u64(Reader{length}.u64() ^ (old_size - kLinkHeaderBytes) ^ (new_size - kLinkHeaderBytes));
  }
  bytes.insert(bytes.end(), tag.begin(), tag.end());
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
