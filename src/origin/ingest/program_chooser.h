#pragma once

#include <set>
#include <utility>

#include "media/program.h"

namespace mixcast::ingest {

// Keeps some programs of a multiplex, and lists them in the given order.
class ProgramChooser {
 public:
  // Without numbers, all passes byte for byte.
  explicit ProgramChooser(std::vector<int> numbers = {}) : numbers_(std::move(numbers)) {}

  // It takes and returns whole TS packets.
  [[nodiscard]] Bytes pass(Bytes packets);
  // Names a chosen program that the PAT lacks.
  [[nodiscard]] std::optional<std::string> poll_complaint() {
    return std::exchange(complaint_, std::nullopt);
  }

 private:
  void follow_tables();

  std::vector<int> numbers_;
  ProgramTables tables_;
  std::vector<int> offered_;
  std::set<int> kept_pids_;
  std::vector<std::pair<int, Bytes>> sections_;  // Our PAT, and the chosen PMTs, with their PIDs.
  int version_ = 0;
  bool tables_due_ = false;
  std::map<int, int> counters_;
  std::optional<std::string> complaint_;
};

}  // namespace mixcast::ingest
