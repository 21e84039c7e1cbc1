#include "media/latest_tables.h"

#include "media/stream_reader.h"

namespace mixcast {
namespace {

bool has_tables_before_video(ByteView media) {
  StreamReader reader;
  for (const TsPacket packet : ts_packets(media)) {
    if (reader.add(packet).is_video) return false;
    if (reader.tables().first(ElementaryStream::Kind::kVideo) != nullptr) return true;
  }
  return false;
}

}  // namespace

void LatestTables::observe(ByteView media) {
  for (const TsPacket packet : ts_packets(media)) {
    if (tables_.is_table(packet)) counters_[packet.pid()] = packet.counter();
    tables_.observe(packet);
  }
}

Bytes LatestTables::lacked_by(ByteView media) const {
  if (tables_.streams().empty() || has_tables_before_video(media)) return {};
  Bytes packets;
  // The counters end where the stream's own have got to, so that its next tables follow without a gap.
  const auto add = [&](int pid, const Bytes& section) {
    if (section.empty()) return;
    int counter = counters_.at(pid) - static_cast<int>(section.size() / (kTsPacketBytes - 4));
    std::ranges::copy(section_packets(pid, section, counter), std::back_inserter(packets));
  };
  for (const auto& [number, section] : tables_.pat()) add(kPatPid, section);
  for (const ProgramMap& program : tables_.programs()) add(program.pmt_pid, program.section);
  return packets;
}

}  // namespace mixcast
