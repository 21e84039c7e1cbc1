#include "origin/join/transcoded_rung.h"

#include <ranges>

#include "media/rung_label.h"
#include "origin/join/seam_track.h"

namespace mixcast::joiner {
namespace {

// A reader takes a track that lies much further from the others for another show's.
constexpr std::int64_t kFurthestMove = 9 * kTsTicksPerSecond;

}  // namespace

bool is_transcoded(std::span<const ElementaryStream> videos) {
  // Before ladders had labels, only this PID of the first rung told it.
  constexpr int kUnlabelledRungPid = 0x1e00;
  return is_labelled_as(Rungs::kTranscoded, videos) ||
         (videos.size() > 1 && videos[1].pid == kUnlabelledRungPid);
}

bool TranscodedRung::admits(const TsPacket& packet) {
  if (packet.random_access()) {
    keyframe_ = std::exchange(changes_at_keyframe_, false) ? std::nullopt : packet.dts();
    packets_ = 0;
    awaits_keyframe_ = false;
  }
  ++packets_;
  return !awaits_keyframe_;
}

AudioCut TranscodedRung::cut(int pid, Surroundings old_input, Surroundings new_input, std::int64_t offset,
                             bool at_keyframe) {
  const std::optional<std::int64_t> keyframe = std::exchange(keyframe_, std::nullopt);
  changes_at_keyframe_ = at_keyframe;
  if (std::exchange(awaits_keyframe_, true) || at_keyframe) return {};
  if (!keyframe) {
    const SeamTrack old{pid, old_input};
    const auto rest = std::span{old.all}.subspan(old.begun());
    // The surroundings may end inside their last picture.
    const auto end = std::ranges::find_if(rest, [&](const Pes& each) {
      return old.packets[each.packet].random_access() || &each == &rest.back() ||
             ticks_between(rest.front().time, each.time) > kFurthestMove;
    });
    return {.old_rest = rest.empty() ? Bytes{} : old.packets_between(old.seam_packet, end->packet)};
  }
  const SeamTrack next{pid, new_input};
  for (const Pes& first : std::span{next.all}.first(next.begun()) | std::views::reverse) {
    if (ticks_between(first.time, next.all[next.begun() - 1].time) > kFurthestMove) break;
    if (!next.packets[first.packet].random_access()) continue;
    if (std::abs(ticks_between(*keyframe + offset, first.time)) > 2 * kRounding) break;
    awaits_keyframe_ = false;
    return {.dropped = packets_, .new_lead = next.packets_between(first.packet, next.seam_packet)};
  }
  return {};
}

}  // namespace mixcast::joiner
