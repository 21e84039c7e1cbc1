#include "origin/join/resume.h"

#include "origin/join/pictures.h"

namespace mixcast::joiner {
namespace {

TsPacket packet_at(ByteView media, std::size_t position) {
  return TsPacket{media.subspan(position, kTsPacketBytes)};
}

struct Video {
  Bytes bytes;
  std::size_t end = 0;  // Of its last packet.

  explicit Video(ByteView picture) {
    for (std::size_t at = 0; at < picture.size(); at += kTsPacketBytes) {
      const TsPacket packet = packet_at(picture, at);
      if (packet.pid() != packet_at(picture, 0).pid() || packet.payload().empty()) continue;
      std::ranges::copy(packet.elementary_bytes(), std::back_inserter(bytes));
      end = at + kTsPacketBytes;
    }
  }
};

// Goes on after so many bytes of the picture's own.
Resumption after_bytes(ByteView picture, std::size_t count) {
  Resumption resumption;
  for (std::size_t& at = resumption.position; count > 0 || at == 0; at += kTsPacketBytes) {
    const TsPacket packet = packet_at(picture, at);
    if (packet.pid() != packet_at(picture, 0).pid()) continue;
    const ByteView bytes = packet.elementary_bytes();
    if (count < bytes.size()) {
      resumption.lead = with_payload(packet, bytes.subspan(count));
      resumption.lead[1] &= ~0x40;                              // It begins no PES packet,
      if (packet.random_access()) resumption.lead[5] &= ~0x40;  // and no keyframe.
    }
    count -= std::min(count, bytes.size());
  }
  return resumption;
}

}  // namespace

Resumption resume(Surroundings published, ByteView ours, std::size_t our_picture,
                  std::optional<std::size_t> our_next_picture, std::int64_t offset) {
  const std::size_t limit = our_next_picture.value_or(ours.size());
  const ByteView picture = ours.first(limit).subspan(our_picture);
  const Video theirs{published.after};
  const Video mine{picture};
  const std::size_t wrapping = slices_begin(theirs.bytes);
  const std::size_t out = theirs.bytes.size() + (wrapping > 0 ? slices_begin(mine.bytes) - wrapping : 0);
  if (out > mine.bytes.size() && !our_next_picture) return {ours.size() + 1};
  Resumption resumption = after_bytes(picture, std::min(out, mine.bytes.size()));
  std::size_t& position = resumption.position += our_picture;

  // With one muxer, what follows the picture is the same too.
  const std::set<int> audio = audio_pids(ours);
  for (const TsPacket packet : ts_packets(published.after.subspan(theirs.end))) {
    if (position == ours.size()) return {ours.size() + 1};
    const TsPacket twin = packet_at(ours, position);
    if (position == limit || twin.pid() != packet.pid() ||
        twin.payload().empty() != packet.payload().empty() ||
        (audio.contains(twin.pid()) &&
         !std::ranges::equal(twin.elementary_bytes(), packet.elementary_bytes())))
      break;
    position += kTsPacketBytes;
  }

  Bytes all{published.before.begin(), published.before.end()};
  std::ranges::copy(published.after, std::back_inserter(all));
  for (const int pid : audio) {
    const AudioCut cut = cut_audio(pid, {all}, {ours.first(position), ours.subspan(position)}, offset);
    // What is out cannot be taken back, so nothing is sent again only to mend it.
    if (cut.verdict == AudioCut::Verdict::kExact && cut.lead_is_new)
      std::ranges::copy(cut.new_lead, std::back_inserter(resumption.lead));
  }
  return resumption;
}

}  // namespace mixcast::joiner
