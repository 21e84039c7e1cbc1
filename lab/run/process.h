#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "platform/os/pipe.h"

namespace mixcast::lab {

using Command = std::vector<std::string>;

// What a child gets as its descriptors 0 to 3. It shares ours where one is left empty.
struct Streams {
  Fd input;
  Fd output;
  Fd errors;
  Fd events;
};
inline constexpr const char* kEventsPath = "/dev/fd/3";

// The kernel kills the child when the calling thread ends, however that comes about. SIGTERM is blocked in
// it, so that one which comes as it starts waits for its handler: mixcast's roles unblock it then.
Result<pid_t> spawn(const Command& command, const Streams& streams);

// Runs a command to its end, and returns its output if it succeeds.
Result<std::string> output_of(const Command& command);

// What the kernel says about a live process.
struct ProcessLoad {
  double peak_rss_mb = 0;
  Duration waited{};       // For a core,
  std::int64_t turns = 0;  // before this many turns on one.
};
ProcessLoad load_of(pid_t pid);

}  // namespace mixcast::lab
