#pragma once

#include "lab/record/hot_memory.h"
#include "mesh/viewer.h"

namespace mixcast::lab {

// What a viewer points to, and will probably touch when it next runs. A wrong guess costs only speed.
inline void list_hot_parts(const Viewer& viewer, HotMemory& hot) {
  constexpr std::size_t kSegmentsUnderWay = 6;
  const Exchange& exchange = viewer.exchange();
  hot.add_all(exchange.supplier.places(0));
  hot.add_all(exchange.neighbors.all());
  for (const Neighbor* neighbor : exchange.neighbors.all()) {
    hot.add(*neighbor);
    hot.add(exchange.neighbors.contact(*neighbor), sizeof(linking::Table::Slot));  // Its keys lie behind it.
  }
  const auto held = exchange.store.from(0);
  hot.add_all(held);
  if (!held.empty()) hot.add(*held.front().segment);
  for (const Store::Entry& entry : held.last(std::min(held.size(), kSegmentsUnderWay))) {
    hot.add(*entry.segment);
    if (entry.segment->body()) hot.add_all(entry.segment->body()->media());
  }
}

}  // namespace mixcast::lab
