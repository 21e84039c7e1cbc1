#include "media/sound_copies.h"

#include <utility>

namespace mixcast {
namespace {

// Longer than a muxer gathers audio for, and shorter than the lead-in from which a rewound slice is made.
constexpr std::int64_t kShortestAbsence = kTsTicksPerSecond / 2;
constexpr int kStuffingPid = 0x1fff;

}  // namespace

void SoundCopies::follow(const std::map<int, int>& originals) {
  if (originals == originals_) return;
  originals_ = originals;
  tracks_.clear();
  for (const auto& [copy, original] : originals) tracks_[copy] = tracks_[original];
}

int SoundCopies::route(const TsPacket& packet) {
  const int pid = packet.pid();
  if (!tracks_.contains(pid)) return pid;
  const int listed_pid = originals_.contains(pid) ? originals_[pid] : pid;
  Track& track = tracks_[pid];
  Track& listed = tracks_[listed_pid];
  if (const auto dts = packet.dts()) {
    const std::int64_t step = ticks_between(std::exchange(track.dts, dts).value_or(*dts), *dts);
    track.step = step > 0 && step <= kTsTicksPerSecond ? step : 0;
    track.alone += track.step;
    if (pid == listed_pid) {
      // If it was only late, the stand-in has played these frames.
      const std::int64_t lateness =
          listed.stand_in ? ticks_between(*dts, tracks_[*listed.stand_in].dts.value_or(*dts)) : 0;
      if (lateness < kShortestAbsence / 5 || track.alone > 10 * kTsTicksPerSecond) listed.stand_in.reset();
    } else if (track.alone > std::max({kShortestAbsence, 2 * listed.step, listed.step + track.step})) {
      listed.stand_in = pid;
    }
  }
  if (listed.stand_in.value_or(listed_pid) != pid) return pid == listed_pid ? kStuffingPid : pid;
  listed.alone = 0;
  for (const auto& [copy, original] : originals_) {
    if (original == listed_pid && !packet.payload().empty()) tracks_[copy].alone = 0;
  }
  return listed_pid;
}

}  // namespace mixcast
