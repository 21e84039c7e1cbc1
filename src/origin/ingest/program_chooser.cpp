#include "origin/ingest/program_chooser.h"

#include <fmt/ranges.h>

#include "media/table_writer.h"

namespace mixcast::ingest {

Bytes ProgramChooser::pass(Bytes packets) {
  if (numbers_.empty()) return packets;
  Bytes out;
  for (const TsPacket packet : ts_packets(packets)) {
    if (tables_.observe(packet) || tables_.is_table(packet)) follow_tables();
    tables_due_ = tables_due_ || tables_.is_table(packet);
    if (tables_.is_table(packet) || !kept_pids_.contains(packet.pid())) continue;
    if (std::exchange(tables_due_, false)) {
      for (const auto& [pid, section] : sections_)
        std::ranges::copy(section_packets(pid, section, counters_[pid]), std::back_inserter(out));
    }
    std::ranges::copy(packet.bytes(), std::back_inserter(out));
  }
  return out;
}

void ProgramChooser::follow_tables() {
  std::vector<int> offered;
  std::ranges::transform(tables_.programs(), std::back_inserter(offered), &ProgramMap::number);
  const bool is_new = std::exchange(offered_, offered) != offered;
  std::vector<ProgramMap> chosen;
  kept_pids_.clear();
  for (const int number : numbers_) {
    const auto program = std::ranges::find(tables_.programs(), number, &ProgramMap::number);
    if (program == tables_.programs().end()) {
      if (is_new)
        complaint_ = fmt::format("refused --program {}: the input's programs are {}", number,
                                 fmt::join(offered, ", "));
      continue;
    }
    chosen.push_back(*program);
    kept_pids_.insert(program->pcr_pid);
    for (const ElementaryStream& stream : program->streams) kept_pids_.insert(stream.pid);
  }
  const int id = tables_.transport_stream_id().value_or(1);
  if (!sections_.empty() && sections_[0].second != pat_section(id, version_, chosen)) ++version_;
  sections_ = {{kPatPid, pat_section(id, version_, chosen)}};
  for (const ProgramMap& program : chosen) {
    if (!program.section.empty()) sections_.emplace_back(program.pmt_pid, program.section);
  }
}

}  // namespace mixcast::ingest
