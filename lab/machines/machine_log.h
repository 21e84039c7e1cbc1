#pragma once

#include "lab/machines/record_file.h"
#include "lab/record/record.h"
#include "lab/run/pair_judge.h"

namespace mixcast::lab {

// What became of one machine while one recorder ran on it.
struct MachineLog {
  std::string name;
  Event terms;
  bool keeps_time = false;
  Span life;              // Until the last line.
  bool finished = false;  // Otherwise the machine went down.

  std::vector<Span> cuts;  // When it could not reach the keeper of time, for a second or more.
  Duration clock_error{};  // The most that its clock was seen to differ from the keeper's,
  Duration round_trip{};   // if both ways of this took equally long.
  std::vector<Mark> wall_jumps;

  ProcessUsage usage;
  Duration core_wait{};
  std::optional<std::vector<ArchiveListing::Entry>> archive;
  std::optional<PairArchive> pair_archive;

  // Only with a forwarder.
  int neighbors_max = 0;
  Duration forwarder_late{};  // These two at the 99th percentile.
  Duration tunnel_late{};
  std::int64_t tunnel_sent = 0;
  std::int64_t tunnel_received = 0;
};

Result<MachineLog> read_machine_log(const std::filesystem::path& record);

}  // namespace mixcast::lab
