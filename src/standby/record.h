#pragma once

#include <optional>
#include <string>

#include "base/term.h"

namespace mixcast::standby {

// New for each process, so that one that restarts has to be elected again. Positive: it names its lease too.
enum class MemberId : std::int64_t {};

// All that etcd holds of an event: who was elected last. It changes only by compare-and-swap, so no term is
// won twice.
struct Record {
  Term term = 0;
  MemberId holder{};
  std::int64_t revision = 0;  // In a proposal: that of the record which it replaces.
};

// What this member knows of etcd.
struct Registry {
  Record record;
  bool holder_has_lease = false;  // It has reached etcd in the last few seconds.
  Instant up_since = kNever;      // kNever while etcd does not answer.
  std::string trouble = "no answer yet";
};

}  // namespace mixcast::standby
