#pragma once

#include "viewer/doctor/examination.h"

namespace mixcast {

struct Remark {
  enum Kind { kGood, kNote, kProblem };
  Kind kind = kGood;
  std::string text;
  std::string remedy;

  [[nodiscard]] std::string to_string() const;
};

// There is a kProblem exactly when the event could not be watched.
std::vector<Remark> diagnose(const Findings& findings);

}  // namespace mixcast
