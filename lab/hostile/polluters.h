#pragma once

#include "base/random.h"
#include "protocol/mesh/supply/conduct.h"

namespace mixcast::lab {

// Pushes wrong payloads under true coefficients and headers. It cannot forge a seal, so it takes the seal off
// a row that it spoils, and claims to have verified the segment.
class Polluter final : public Conduct {
 public:
  struct Habit {
    double share = 1;            // Of its packets.
    bool only_deniable = false;  // It spoils only the mixes that an honest recoder might have got wrong too.
  };

  Polluter(Habit habit, Random random) : habit_(habit), random_(random) {}
  bool amend(Instant now, wire::Coded& packet, ByteSpan row) override;

 private:
  Habit habit_;
  Random random_;
};

// Poisons nothing, but says that there is poison.
class Alarmist final : public Conduct {
 public:
  bool amend(Instant /*now*/, PeerId /*to*/, wire::Status& status) override {
    status.alarm = 10min;
    return true;
  }
};

// Pushes true rows under headers that are wrong, or that belong to a segment still to come.
class HeaderForger final : public Conduct {
 public:
  explicit HeaderForger(Random random) : random_(random) {}
  bool amend(Instant now, wire::Coded& packet, ByteSpan row) override;

 private:
  Random random_;
};

}  // namespace mixcast::lab
