#pragma once

#include <filesystem>
#include <fstream>

#include "lab/run/transcript.h"
#include "lab/scenario/hosts.h"
#include "lab/scenario/options.h"

// A record is a folder with two files of lines `MICROSECONDS HOST JSON`: what the hosts said and what was
// done to them, and what the recorder found out about its machine.
namespace mixcast::lab {

inline constexpr const char* kHostsFile = "hosts.log";
inline constexpr const char* kMachineFile = "machine.log";
inline constexpr HostId kNoHost = -1;

// What all records of one run, and their judge, must agree on.
Event terms_of(const Scenario& scenario, const Options& options);

class RecordFile {
 public:
  explicit RecordFile(const std::filesystem::path& path) : file_(path) {}

  // From any thread. The line outlives this process.
  void add(Duration at, HostId host, const Event& event);
  [[nodiscard]] bool good() const { return file_.good(); }

 private:
  std::mutex mutex_;
  std::ofstream file_;
};

// Only the last line may be torn.
Result<> read_record_file(const std::filesystem::path& path,
                          const std::function<void(Duration at, HostId host, const Event& event)>& visit);

}  // namespace mixcast::lab
