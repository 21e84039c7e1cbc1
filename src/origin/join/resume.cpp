#include "origin/join/resume.h"

#include <ranges>

#include "base/segment.h"
#include "media/rung_label.h"
#include "origin/join/seam_track.h"

namespace mixcast::joiner {
namespace {

// No rung is held back for longer, to bring keyframes together.
constexpr std::int64_t kMostReordered = kTsTicksPerSecond;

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

// Those that the encoder sends. Each server's transcoder makes other pictures.
std::vector<int> lower_rungs(ByteView media, int main_pid) {
  ProgramTables tables;
  for (const TsPacket packet : ts_packets(media)) tables.observe(packet);
  const std::vector<ElementaryStream> videos = tables.videos();
  if (is_labelled_as(Rungs::kTranscoded, videos)) return {};
  std::vector<int> pids;
  for (const ElementaryStream& video : videos) {
    if (video.pid != main_pid) pids.push_back(video.pid);
  }
  return pids;
}

// Two servers may order one encoder's rungs differently around a keyframe, if one has lost some of it. These
// are our packets before the seam that are not out. Nothing if one that is out may follow the seam. `time` is
// the main video's there, by our timestamps.
std::optional<Bytes> lead_of_rung(const SeamTrack& out, const SeamTrack& ours, std::int64_t time,
                                  std::int64_t offset) {
  if (out.all.empty()) return Bytes{};
  const Pes& last = out.all.back();
  const auto since_last = [&](const Pes& each) { return ticks_between(last.time + offset, each.time); };
  if (std::abs(ticks_between(last.time + offset, time)) > kMostReordered) return Bytes{};

  const std::span<const Pes> begun = std::span{ours.all}.first(ours.begun());
  const auto is_near = [&](const Pes& each) { return std::abs(since_last(each)) <= kMostReordered; };
  if (begun.empty() || !is_near(begun.back()) || since_last(begun.back()) < -kRounding) {
    if (begun.size() == ours.all.size()) return std::nullopt;
    const Pes& next = ours.all[begun.size()];
    return is_near(next) && since_last(next) <= kRounding ? std::nullopt : std::optional{Bytes{}};
  }

  std::size_t reached = ours.seam_packet;
  for (const Pes& each : begun | std::views::reverse) {
    if (!is_near(each) || since_last(each) < -kRounding) break;
    if (since_last(each) <= kRounding) {
      const ByteView sent = ByteView{out.bytes}.subspan(last.begin);
      const ByteView own = ByteView{ours.bytes}.first(each.end).subspan(each.begin);
      if (!last.has_gap && std::ranges::mismatch(sent, own).in1 == sent.end())
        reached = each.packet + out.packets.size() - last.packet;
      break;
    }
    reached = each.packet;
  }
  if (reached > ours.seam_packet) return std::nullopt;
  return ours.packets_between(reached, ours.seam_packet);
}

}  // namespace

std::optional<Resumption> resume(Surroundings published, ByteView ours, std::size_t our_picture,
                                 std::optional<std::size_t> our_next_picture, std::int64_t offset) {
  const std::size_t limit = our_next_picture.value_or(ours.size());
  const ByteView picture = ours.first(limit).subspan(our_picture);
  const Video theirs{published.after};
  const Video mine{picture};
  const std::size_t wrapping = slices_begin(theirs.bytes);
  const std::size_t out = theirs.bytes.size() + (wrapping > 0 ? slices_begin(mine.bytes) - wrapping : 0);
  if (out > mine.bytes.size() && !our_next_picture) return Resumption{ours.size() + 1};
  Resumption resumption = after_bytes(picture, std::min(out, mine.bytes.size()));
  std::size_t& position = resumption.position += our_picture;

  // With one muxer, what follows the picture is the same too.
  const std::set<int> audio = audio_pids(ours);
  for (const TsPacket packet : ts_packets(published.after.subspan(theirs.end))) {
    if (position == ours.size()) return Resumption{ours.size() + 1};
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
  const TsPacket head = packet_at(picture, 0);
  const auto time = head.dts();
  for (const int pid : time ? lower_rungs(ours, head.pid()) : std::vector<int>{}) {
    const auto lead =
        lead_of_rung({pid, {all}}, {pid, {ours.first(position), ours.subspan(position)}}, *time, offset);
    if (!lead || resumption.lead.size() + lead->size() > kMaxSegmentBytes) return std::nullopt;
    SeamTrack::append(resumption.lead, *lead);
  }
  return resumption;
}

}  // namespace mixcast::joiner
