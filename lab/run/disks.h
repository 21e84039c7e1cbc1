#pragma once

#include <filesystem>

#include "lab/record/record.h"
#include "lab/run/commands.h"

namespace mixcast::lab {

// What `mixcast archive` finds in a folder. An entry gets a fingerprint only if the listing and the exported
// bytes agree.
std::vector<ArchiveListing::Entry> read_archive(const Commands& commands, const std::filesystem::path& data,
                                                bool was_old = false);

// The origin's data folder through its restarts. A copy is set aside as each run ends, and read after the
// event, so that checking takes no time from it.
class Disks {
 public:
  Disks(const Scenario& scenario, std::filesystem::path folder);

  [[nodiscard]] std::filesystem::path data() const { return folder_ / "data"; }

  // Takes the copies that will serve as old disks, when their time has come.
  void back_up(Duration now);
  // The origin, due to be killed `at`, is dead, and will start again on `next`.
  void end_run(Duration at, Disk next);
  void begin_run(Duration at) { runs_.back().started = at; }

  // After the last run has ended. An archive that cannot be read is listed as empty.
  [[nodiscard]] std::vector<ArchiveListing> list(const Commands& commands) const;

 private:
  struct Backup {
    Duration restart;
    std::optional<Duration> taken;
  };

  [[nodiscard]] std::filesystem::path backup_path(Duration restart) const;
  [[nodiscard]] std::filesystem::path run_path(std::size_t run) const;

  std::filesystem::path folder_;
  std::vector<Backup> backups_;
  std::vector<ArchiveListing> runs_;
};

}  // namespace mixcast::lab
