#pragma once

#include "media/cutter.h"
#include "tests/support/packer.h"

namespace mixcast::testing {

// What an origin publishes if each packet comes when it is due.
inline std::vector<Segment> segments_of(const std::vector<Packer::Timed>& packets) {
  Cutter cutter;
  for (const Packer::Timed& each : packets) {
    const Instant now{1'800'000'000s + Duration{1s} * each.due / kTsTicksPerSecond};
    while (cutter.next_wakeup() < now) cutter.handle_wakeup(cutter.next_wakeup());
    for (const TsPacket packet : ts_packets(each.packet)) cutter.handle_packet(now, now, packet);
  }
  cutter.handle_end();
  std::vector<Segment> segments;
  while (auto cut = cutter.poll_cut()) {
    segments.push_back({std::ssize(segments) + 1, EventTime{cut->born.time_since_epoch()}, cut->keyframe,
                        cut->size, std::move(cut->media)});
  }
  return segments;
}

}  // namespace mixcast::testing
