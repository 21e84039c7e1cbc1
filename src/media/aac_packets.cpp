#include "media/aac_packets.h"

#include <array>

namespace mixcast {
namespace {

constexpr std::size_t kPesPrefixBytes = 6;  // Up to its length.
constexpr std::size_t kAdtsHeaderBytes = 7;
constexpr std::size_t kTsPayloadBytes = kTsPacketBytes - 4;
constexpr std::array kRates{96'000, 88'200, 64'000, 48'000, 44'100, 32'000, 24'000,
                            22'050, 16'000, 12'000, 11'025, 8'000,  7'350};

bool begins_with_adts(ByteView bytes) {
  return bytes.size() >= kAdtsHeaderBytes && bytes[0] == 0xff && (bytes[1] & 0xf6) == 0xf0 &&
         (bytes[2] >> 2 & 15U) < kRates.size();
}

// After the PES header.
Bytes sound_in(std::span<const TsPacket> packets) {
  Bytes sound;
  for (const TsPacket& packet : packets)
    std::ranges::copy(packet.elementary_bytes(), std::back_inserter(sound));
  return sound;
}

// Of the sound. The header may leave it open.
std::optional<std::size_t> stated_size(const TsPacket& first) {
  const ByteView pes = first.payload();
  const std::size_t length = pes[4] << 8 | pes[5];
  return length < 3U + pes[8] ? std::nullopt : std::optional{length - 3 - pes[8]};
}

// The timestamps of a stream's pictures, by where they begin.
using Pictures = std::map<const std::uint8_t*, std::int64_t>;

Pictures pictures_in(ByteView media) {
  Pictures pictures;
  for (; media.size() >= kTsPacketBytes; media = media.subspan(kTsPacketBytes)) {
    const TsPacket packet{media.first(kTsPacketBytes)};
    if ((packet.pes_stream().value_or(0) & 0xf0) == 0xe0 && packet.dts())
      pictures[media.data()] = *packet.dts();
  }
  return pictures;
}

bool has_skip(const AacPacket& packet) {
  const auto skips = [](const TsPacket& one, const TsPacket& next) {
    return (one.counter() + 1) % 16 != next.counter();
  };
  return std::ranges::adjacent_find(packet.packets, skips) != packet.packets.end();
}

bool is_intact(const AacPacket& packet) { return !has_skip(packet) && packet.is_whole(); }

bool may_go_on(const AacPacket& packet) {
  return !has_skip(packet) &&
         sound_in(packet.packets).size() < stated_size(packet.packets.front()).value_or(SIZE_MAX);
}

// One server's sound on one PID, and its pictures. Times count from the last picture.
class Track {
 public:
  Track(std::span<const AacPacket> packets, const Pictures& pictures)
      : packets_(packets), pictures_(pictures) {}

  // Whether two muxers must have made these. No loss of packets can make one muxer's stream look so.
  [[nodiscard]] bool is_muxed_unlike(const Track& other) const {
    for (const AacPacket& packet : packets_) {
      if (!is_intact(packet)) continue;
      const AacPacket* twin = other.find(time_of(packet), stated_size(packet.packets.front()));
      if (twin == nullptr ? is_grouped_unlike(packet, other) : is_placed_unlike(packet, other, *twin))
        return true;
    }
    return false;
  }

 private:
  // In ticks. RTMP rounds the times of sound and picture to milliseconds.
  static bool is_close(std::int64_t one, std::int64_t other) { return std::abs(one - other) <= 270; }

  [[nodiscard]] std::int64_t end() const { return pictures_.rbegin()->second; }
  [[nodiscard]] std::int64_t time_of(const AacPacket& packet) const {
    return ticks_between(end(), *packet.packets.front().dts());
  }
  [[nodiscard]] const AacPacket* find(std::int64_t time, std::optional<std::size_t> size) const {
    const auto found = std::ranges::find_if(packets_, [&](const AacPacket& each) {
      return is_close(time_of(each), time) && stated_size(each.packets.front()) == size;
    });
    return found == packets_.end() ? nullptr : &*found;
  }
  [[nodiscard]] std::optional<std::int64_t> picture_before(const AacPacket& packet) const {
    const auto next = pictures_.lower_bound(packet.packets.front().bytes().data());
    if (next == pictures_.begin()) return std::nullopt;
    return ticks_between(end(), std::prev(next)->second);
  }
  [[nodiscard]] bool has_picture(std::int64_t time) const {
    return std::ranges::any_of(
        pictures_, [&](const auto& each) { return is_close(ticks_between(end(), each.second), time); });
  }

  // The other has one of its frames in a packet that we lack.
  [[nodiscard]] bool is_grouped_unlike(const AacPacket& packet, const Track& other) const {
    const std::vector<AacFrame> frames = packet.frames();
    const auto is_same = [&](const AacFrame& theirs, const AacFrame& ours) {
      return theirs.is_same(ours, end() - other.end());
    };
    return std::ranges::any_of(other.packets_, [&](const AacPacket& each) {
      if (find(other.time_of(each), stated_size(each.packets.front())) != nullptr || !is_intact(each))
        return false;
      const std::vector<AacFrame> theirs = each.frames();
      return std::ranges::find_first_of(theirs, frames, is_same) != theirs.end();
    });
  }

  // They follow different pictures, and neither server has lost one of those.
  [[nodiscard]] bool is_placed_unlike(const AacPacket& packet, const Track& other,
                                      const AacPacket& twin) const {
    const auto ours = picture_before(packet), theirs = other.picture_before(twin);
    return ours && theirs && !is_close(*ours, *theirs) && has_picture(*theirs) && other.has_picture(*ours) &&
           sound_in(packet.packets) == sound_in(twin.packets);
  }

  std::span<const AacPacket> packets_;
  const Pictures& pictures_;
};

std::vector<AacFrame> frames_in(std::span<const AacPacket> packets) {
  std::vector<AacFrame> frames;
  for (const AacPacket& packet : packets) std::ranges::move(packet.frames(), std::back_inserter(frames));
  return frames;
}

// Of one PID.
std::span<const AacPacket> packets_ahead(std::span<const AacPacket> theirs, std::span<const AacPacket> ours,
                                         std::int64_t offset) {
  const std::vector<AacFrame> published = frames_in(theirs);
  const auto is_shared = [&](const AacFrame& frame) {
    return std::ranges::any_of(published, [&](const AacFrame& each) { return each.is_same(frame, offset); });
  };
  if (std::ranges::none_of(frames_in(ours), is_shared)) return {};
  if (std::ranges::any_of(theirs.last(std::min<std::size_t>(2, theirs.size())), has_skip)) return {};
  const AacFrame& last = published.back();
  const TsPacket &their_last = theirs.back().packets.front(), &our_last = ours.back().packets.front();
  if (2 * std::abs(ticks_between(*their_last.dts() + offset, *our_last.dts())) < last.ticks &&
      stated_size(their_last) == stated_size(our_last) &&
      (theirs.back().is_whole() || sound_in(theirs.back().packets) == sound_in(ours.back().packets)))
    return {};
  std::size_t count = ours.back().is_whole() ? 0 : 1;
  if (count > 0 && !may_go_on(ours.back())) return {};
  for (; count < ours.size(); ++count) {
    const AacPacket& packet = ours[ours.size() - 1 - count];
    const std::vector<AacFrame> frames = packet.frames();
    if (frames.empty() || 2 * last.gap_to(frames.back(), offset) < -last.ticks) break;
    if (!is_intact(packet)) return {};
  }
  return ours.last(count);
}

}  // namespace

bool AacPacket::is_whole() const {
  const Bytes sound = sound_in(packets);
  std::size_t size = 0;
  for (const AacFrame& frame : frames()) size += frame.bytes.size();
  // Some muxers fill the last packet up after the sound, and not before it.
  return size > 0 && size == stated_size(packets.front()).value_or(size) &&
         std::ranges::all_of(ByteView{sound}.subspan(size), [](int byte) { return byte == 0xff; });
}

std::vector<AacFrame> AacPacket::frames(std::size_t count) const {
  const Bytes sound = sound_in(std::span{packets}.first(std::min(count, packets.size())));
  ByteView rest =
      ByteView{sound}.first(std::min(sound.size(), stated_size(packets.front()).value_or(SIZE_MAX)));
  std::vector<AacFrame> frames;
  for (std::int64_t samples = 0; begins_with_adts(rest);) {
    const std::size_t size = (rest[3] & 3) << 11 | rest[4] << 3 | rest[5] >> 5;
    if (size < kAdtsHeaderBytes || size > rest.size()) break;
    const auto ticks = [&] { return samples * kTsTicksPerSecond / kRates[rest[2] >> 2 & 15]; };
    const std::int64_t begin = ticks();
    samples += 1024 * (1 + (rest[6] & 3));
    frames.push_back({*packets.front().dts() + begin, ticks() - begin, {rest.begin(), rest.begin() + size}});
    rest = rest.subspan(size);
  }
  return frames;
}

Bytes AacPacket::with_only(std::span<const AacFrame> frames) const {
  if (frames.empty()) return {};
  const auto byte = [](std::int64_t value) { return static_cast<std::uint8_t>(value); };
  const TsPacket& first = packets.front();
  const std::int64_t pts = frames.front().pts;
  Bytes pes{0, 0, 1, first.payload()[3], 0, 0, 0x80, 0x80, 5};
  pes.insert(pes.end(), {byte(0x21 | (pts >> 29 & 0x0e)), byte(pts >> 22), byte(pts >> 14 | 1),
                         byte(pts >> 7), byte(pts << 1 | 1)});
  for (const AacFrame& frame : frames) pes.insert(pes.end(), frame.bytes.begin(), frame.bytes.end());
  if (const std::size_t length = pes.size() - kPesPrefixBytes; length <= 0xffff)
    pes[4] = length >> 8, pes[5] = length;

  Bytes output;
  int counter = first.counter();
  for (ByteView rest = pes; !rest.empty(); ++counter) {
    const std::size_t size = std::min(rest.size(), kTsPayloadBytes);
    const std::size_t spare = kTsPayloadBytes - size;
    output.insert(output.end(), {kTsSyncByte, byte(first.pid() >> 8 | (output.empty() ? 0x40 : 0)),
                                 byte(first.pid()), byte((spare > 0 ? 0x30 : 0x10) | (counter & 15))});
    for (std::size_t i = 0; i < spare; ++i) output.push_back(i == 0 ? spare - 1 : i == 1 ? 0 : 0xff);
    std::ranges::copy(rest.first(size), std::back_inserter(output));
    rest = rest.subspan(size);
  }
  return output;
}

std::map<int, std::vector<AacPacket>> find_aac(ByteView media) {
  std::map<int, std::vector<AacPacket>> found;
  std::map<int, bool> is_open;
  for (; media.size() >= kTsPacketBytes; media = media.subspan(kTsPacketBytes)) {
    const TsPacket packet{media.first(kTsPacketBytes)};
    if (packet.payload().empty()) continue;
    if (packet.starts_unit()) {
      is_open[packet.pid()] = (packet.pes_stream().value_or(0) & 0xe0) == 0xc0 && packet.dts() &&
                              begins_with_adts(packet.elementary_bytes());
      if (is_open[packet.pid()]) found[packet.pid()].emplace_back();
    }
    if (is_open[packet.pid()]) found[packet.pid()].back().packets.push_back(packet);
  }
  return found;
}

Bytes sound_ahead(ByteView theirs, ByteView ours) {
  const Pictures their_pictures = pictures_in(theirs), our_pictures = pictures_in(ours);
  if (their_pictures.empty() || our_pictures.empty()) return {};
  const std::int64_t offset = our_pictures.rbegin()->second - their_pictures.rbegin()->second;
  auto published = find_aac(theirs);
  Bytes ahead;
  for (const auto& [pid, all] : find_aac(ours)) {
    if (!Track{all, our_pictures}.is_muxed_unlike({published[pid], their_pictures})) continue;
    for (const AacPacket& each : packets_ahead(published[pid], all, offset)) {
      for (const TsPacket& packet : each.packets)
        std::ranges::copy(packet.bytes(), std::back_inserter(ahead));
    }
  }
  return ahead;
}

}  // namespace mixcast
