#include "media/ts_packing.h"

#include <array>
#include <cstring>

#include "media/ts_packet.h"

namespace mixcast {
namespace {

constexpr std::size_t kHeaderBytes = 4;
constexpr std::size_t kPayloadBytes = kTsPacketBytes - kHeaderBytes;
constexpr std::size_t kWord = sizeof(std::uint64_t);

// A code below kFollows repeats the last other code, once more than it says.
constexpr int kFollows = 0x80;  // With a track in bits 3 to 5, and these flags:
constexpr int kUnitStart = 4;
constexpr int kAdapted = 2;
constexpr int kSameCounter = 1;
constexpr int kSpelled = 0xc0;  // A packet whose header comes next.
constexpr int kStray = 0xc1;    // One byte outside any packet.

using Header = std::array<std::uint8_t, kHeaderBytes>;

// The last header of each of the first PIDs.
class Tracks {
 public:
  [[nodiscard]] int code_for(const Header& header) const {
    const int code = kFollows | find(header) << 3 | ((header[1] & 0x40) != 0 ? kUnitStart : 0) |
                     ((header[3] & 0x20) != 0 ? kAdapted : 0);
    if (predict(code) == header) return code;
    return predict(code | kSameCounter) == header ? code | kSameCounter : kSpelled;
  }

  [[nodiscard]] std::optional<Header> predict(int code) const {
    const int track = (code - kFollows) >> 3;
    if (track < 0 || track >= count_) return std::nullopt;
    Header header = last_[track];
    header[1] = (header[1] & ~0x40) | ((code & kUnitStart) != 0 ? 0x40 : 0);
    header[3] = (header[3] & 0xd0) | ((code & kAdapted) != 0 ? 0x20 : 0) |
                ((header[3] + ((code & kSameCounter) != 0 ? 0 : 1)) & 0x0f);
    return header;
  }

  void note(const Header& header) {
    const int track = find(header);
    if (track == std::ssize(last_)) return;
    last_[track] = header;
    count_ = std::max(count_, track + 1);
  }

 private:
  [[nodiscard]] int find(const Header& header) const {
    int track = 0;
    while (track < count_ && (((last_[track][1] ^ header[1]) & 0x1f) != 0 || last_[track][2] != header[2]))
      ++track;
    return track;
  }

  std::array<Header, 8> last_{};
  int count_ = 0;
};

void append(Bytes& out, ByteView bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); }

void append_u16(Bytes& out, std::size_t value) {
  out.push_back(value);
  out.push_back(value >> 8);
}

// Appends the codes, and returns all the bytes that they leave unsaid.
Bytes pack_headers(ByteView media, Bytes& out) {
  Bytes rest;
  rest.reserve(media.size());
  Tracks tracks;
  int last = kSpelled;
  int repeats = 0;
  while (!media.empty()) {
    // After stray bytes, a sync byte may be chance.
    const bool is_packet =
        media.size() >= kTsPacketBytes && media[0] == kTsSyncByte &&
        (last != kStray || media.size() < 2 * kTsPacketBytes || media[kTsPacketBytes] == kTsSyncByte);
    Header header{};
    if (is_packet) copy_bytes(media.first(kHeaderBytes), header);
    const int code = is_packet ? tracks.code_for(header) : kStray;
    repeats = code == last && code != kSpelled ? repeats + 1 : 0;
    if (repeats % kFollows == 1 || repeats == 0)
      out.push_back(repeats == 0 ? code : 0);
    else
      ++out.back();
    if (code == kSpelled) append(out, ByteView{header}.subspan(1));
    if (is_packet) tracks.note(header);
    append(rest, is_packet ? media.subspan(kHeaderBytes, kPayloadBytes) : media.first(1));
    media = media.subspan(is_packet ? kTsPacketBytes : 1);
    last = code;
  }
  return rest;
}

// A run is found by a whole word of it, so the search touches each word once.
void pack_runs(ByteView rest, Bytes& out) {
  std::size_t done = 0;
  for (std::size_t at = 0; at + kWord <= rest.size(); at += kWord) {
    std::uint64_t word = 0;
    std::memcpy(&word, &rest[at], kWord);
    if (word != std::uint64_t{0x0101010101010101} * rest[at]) continue;
    std::size_t begin = at;
    std::size_t end = at + kWord;
    while (begin > done && rest[begin - 1] == rest[at]) --begin;
    while (end < rest.size() && rest[end] == rest[at]) ++end;
    append_u16(out, begin + 1 - done);
    append(out, rest.subspan(done, begin + 1 - done));
    append_u16(out, end - begin - 1);
    done = end;
    at = end - kWord;
  }
  if (done == rest.size()) return;
  append_u16(out, rest.size() - done);
  append(out, rest.subspan(done));
}

// Takes a packet, or without a header one stray byte, off `media`. Returns the part that is yet to be filled.
ByteSpan begin_unit(const std::optional<Header>& header, ByteSpan& media) {
  const ByteSpan unit = media.first(header ? kTsPacketBytes : 1);
  media = media.subspan(unit.size());
  if (!header) return unit;
  copy_bytes(*header, unit);
  return unit.subspan(kHeaderBytes);
}

// Writes the headers, and lists the places between them.
std::vector<ByteSpan> unpack_headers(Reader& in, ByteSpan media) {
  std::vector<ByteSpan> gaps;
  Tracks tracks;
  int code = kSpelled;
  int repeats = 0;
  while (!media.empty() && in.ok()) {
    const int next = repeats > 0 ? repeats - 1 : in.u8();
    repeats = next < kFollows ? next : 0;
    if (next >= kFollows) code = next;
    const auto header =
        next == kSpelled ? Header{kTsSyncByte, in.u8(), in.u8(), in.u8()} : tracks.predict(code);
    if (header ? media.size() < kTsPacketBytes : code != kStray) break;
    if (header) tracks.note(*header);
    gaps.push_back(begin_unit(header, media));
  }
  if (!media.empty() || repeats > 0) in.reject();
  return gaps;
}

Bytes unpack_runs(Reader& in, std::size_t size) {
  Bytes rest;
  rest.reserve(size);
  while (rest.size() < size && in.ok()) {
    const ByteView plain = in.bytes(in.u16());
    if (plain.empty()) break;
    append(rest, plain);
    if (rest.size() < size) rest.resize(rest.size() + in.u16(), plain.back());
  }
  return rest;
}

}  // namespace

Bytes pack_ts(ByteView media) {
  MIXCAST_CHECK(media.size() <= UINT16_MAX);
  Bytes out;
  out.reserve(media.size());
  append_u16(out, media.size());
  pack_runs(pack_headers(media, out), out);
  return out;
}

std::optional<Bytes> unpack_ts(ByteView packed) {
  Reader in{packed};
  Bytes media(in.u16());
  const std::vector<ByteSpan> gaps = unpack_headers(in, media);
  std::size_t size = 0;
  for (const ByteSpan gap : gaps) size += gap.size();
  const Bytes rest = unpack_runs(in, size);
  if (!in.ok() || in.remaining() > 0 || rest.size() != size) return std::nullopt;
  Reader filling{rest};
  for (const ByteSpan gap : gaps) filling.copy_to(gap);
  return media;
}

}  // namespace mixcast
