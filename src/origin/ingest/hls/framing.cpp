#include "origin/ingest/hls/framing.h"

#include "media/ts_packet.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::size_t kAesBlockBytes = 16;
constexpr std::size_t kBoxHeaderBytes = 8;

bool ends_inside_a_box(ByteView rest) {
  while (rest.size() >= kBoxHeaderBytes) {
    std::size_t size = 0;
    for (const std::uint8_t byte : rest.first(4)) size = size << 8 | byte;
    if (size < kBoxHeaderBytes) return false;  // It reaches to the end, or has a size of 64 bits.
    if (size > rest.size()) return true;
    rest = rest.subspan(size);
  }
  return !rest.empty();
}

bool is_ragged(const Entry& entry, ByteView bytes) {
  if (entry.media.key && entry.media.key->method == "AES-128") return bytes.size() % kAesBlockBytes != 0;
  if (bytes.front() == kTsSyncByte) return bytes.size() % kTsPacketBytes != 0;
  return entry.init && ends_inside_a_box(bytes);
}

}  // namespace

Result<Bytes> Framing::pass(Instant now, const Entry& entry, Bytes bytes) {
  if (bytes.empty()) return fail("it is empty");
  const bool ragged = is_ragged(entry, bytes);
  if (ragged && !was_ragged_) {
    const std::pair file{entry.media.name(), bytes.size()};
    if (std::exchange(held_, file) != file) held_since_ = now;
    if (now - held_since_ < entry.duration) return fail("it is cut short");
  }
  held_ = {};
  was_ragged_ = ragged;
  return bytes;
}

}  // namespace mixcast::ingest::hls
