#include "origin/ingest/line_watch.h"

#include <algorithm>

namespace mixcast::ingest {

bool LineWatch::note(Instant now, bool seems_empty) {
  constexpr Duration kSpacing = 100ms;
  constexpr Duration kMemory = 1s;
  if (seems_empty && now >= signs_.back() + kSpacing) {
    std::shift_left(signs_.begin(), signs_.end(), 1);
    signs_.back() = now;
  }
  return now < signs_.front() + kMemory;
}

}  // namespace mixcast::ingest
