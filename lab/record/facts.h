#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "lab/source/frames.h"

// Every time in the lab is a Duration since time 0, when the source starts.
namespace mixcast::lab {

struct Span {
  Duration from{};
  Duration to{};

  [[nodiscard]] bool contains(Duration at) const { return from <= at && at <= to; }
};

// A scenario's event, for the plots.
struct Mark {
  Span span;
  std::string label;
};

enum class Mode { kProcesses, kSimulation };

// What is known about a run before any viewer is judged.
struct RunFacts {
  Mode mode = Mode::kSimulation;
  std::string scenario;
  std::string strategy = "mixcast";
  std::uint64_t seed = 0;
  int viewers = 0;  // The nominal size.
  Duration duration{};
  Duration delay{};
  bool in_step = true;     // Otherwise each viewer chooses its own delay, and `delay` is the most allowed.
  Duration clock_error{};  // By how much an age may be off, when births and plays are timed on two machines.
  Duration keyframe_interval = 1s;
  std::optional<Span> overload;
  int regions = 1;
  std::vector<std::string> classes{"home"};
  std::vector<Span> origin_outages;                    // From its kill to its next start, in order.
  std::vector<Duration> failovers;                     // When an acting origin with a standby failed.
  std::vector<std::vector<Span>> tracker_outages{{}};  // One list for each tracker.
  std::vector<Mark> marks;
  std::vector<bool> hostile;  // By host.
  Duration ramp{};
  std::vector<RungShape> rungs;
  std::vector<std::pair<Span, Rate>> narrowings;  // When downlinks begin to fall, and to what.
};

struct ViewerFacts {
  int number = 0;  // Names it in the report.
  int region = 0;
  int audience_class = 0;  // An index into RunFacts::classes.
  bool honest = true;      // Nothing is owed to the others.
  Rate uplink;             // While it is not throttled.
  Rate downlink;
  int max_height = 0;
};

}  // namespace mixcast::lab
