#pragma once

#include "base/segment.h"

namespace mixcast {

// Where input waits until a Publisher can take it. The driver decides how much may wait, and where.
class CutSource {
 public:
  virtual ~CutSource() = default;

  [[nodiscard]] virtual std::optional<Cut> poll_cut(Instant now) = 0;
  // When poll_cut() may have one. It is kNever only while no cut waits.
  [[nodiscard]] virtual Instant next_cut_at(Instant now) const = 0;
  // Whether poll_cut() has passed over a lost cut that was born by then. Each loss is told once.
  [[nodiscard]] virtual bool take_loss(Instant /*born*/) { return false; }
};

}  // namespace mixcast
