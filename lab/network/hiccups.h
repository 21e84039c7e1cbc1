#pragma once

#include <optional>
#include <vector>

#include "lab/network/drop_tail_queue.h"
#include "lab/scenario/hosts.h"

namespace mixcast::lab {

// The moments at which one link carries nothing either way. They come as a Poisson process, with log-uniform
// lengths. The link's buffers run on a clock that stands still meanwhile, so they fill, drop and drain as
// usual.
class Hiccups {
 public:
  Hiccups() = default;
  Hiccups(const Host& host, Duration until, Random random);

  // As DropTailQueue::push(), with the hiccups' time added.
  [[nodiscard]] std::optional<DropTailQueue::Passage> push(DropTailQueue& queue, Duration now,
                                                           int bytes) const {
    return all_.empty() ? queue.push(now, bytes) : push_between(queue, now, bytes);
  }

 private:
  struct Hiccup {
    Duration from;
    Duration to;
    Duration link_time;  // What the link's clock reads throughout.
  };

  std::optional<DropTailQueue::Passage> push_between(DropTailQueue& queue, Duration now, int bytes) const;
  [[nodiscard]] Duration link_time(Duration true_time) const;
  [[nodiscard]] Duration true_time(Duration link_time) const;

  std::vector<Hiccup> all_;
};

}  // namespace mixcast::lab
