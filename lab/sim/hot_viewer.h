#pragma once

#include "lab/record/hot_memory.h"
#include "protocol/mesh/viewer.h"

namespace mixcast::lab {

// What a viewer points to, and will probably touch when it next runs. A wrong guess costs only speed.
inline void list_hot_parts(const Viewer& viewer, HotMemory& hot) {
  constexpr std::size_t kSegmentsUnderWay = 6;
  hot.add(viewer.swarm());
  hot.add_all(viewer.exchange().supplier().auction(0).places());
  hot.add_all(viewer.neighbors().all());
  for (const Neighbor* neighbor : viewer.neighbors().all()) {
    hot.add(*neighbor);
    hot.add(viewer.neighbors().contact(*neighbor), sizeof(linking::Table::Slot));  // Its keys lie behind it.
  }
  const auto held = viewer.store().from(0);
  hot.add_all(held);
  if (!held.empty()) hot.add(*held.front().segment);
  for (const Store::Entry& entry : held.last(std::min(held.size(), kSegmentsUnderWay)))
    hot.add(*entry.segment);
}

}  // namespace mixcast::lab
