#include "origin/ingest/hls/programs.h"

#include "media/table_writer.h"

namespace mixcast::ingest::hls {
namespace {

constexpr int kFirstPmtPid = 0x1000;

}  // namespace

Programs::Programs(const Lineup& lineup, Rungs rungs) {
  for (const Track& track : lineup.tracks) {
    if (track.is_variant()) numbers_.push_back(track.program);
  }
  label_ = rung_label(lineup.rung_names(), rungs);
}

void Programs::set_video_type(int type) { has_changed_ |= std::exchange(video_type_, type) != type; }

void Programs::set_shared(const ElementaryStream& stream) {
  has_changed_ |= std::exchange(shared_[stream.pid], stream) != stream;
}

void Programs::add_pes(Bytes& out, int pid, const PesPacket& pes) {
  const bool is_new_moment = pes.label.flagged && pes.label.stamps &&
                             std::exchange(moment_, pes.label.stamps->pts) != pes.label.stamps->pts;
  if (has_changed_ || is_new_moment) add_tables(out);
  append_pes(out, pid, counters_[pid], pes);
}

void Programs::add_section(Bytes& out, int pid, ByteView section) {
  std::ranges::copy(section_packets(pid, section, counters_[pid]), std::back_inserter(out));
}

void Programs::add_tables(Bytes& out) {
  version_ += static_cast<int>(std::exchange(has_changed_, false));
  std::vector<ProgramMap> programs;
  for (const int number : numbers_) {
    const int video = video_pid(programs.size());
    ProgramMap program{
        number, kFirstPmtPid + static_cast<int>(programs.size()), video, {{video, video_type_, label_}}};
    for (const auto& [pid, stream] : shared_) program.streams.push_back(stream);
    programs.push_back(std::move(program));
  }
  add_section(out, kPatPid, pat_section(1, 0, programs));
  for (const ProgramMap& program : programs)
    add_section(out, program.pmt_pid, pmt_section(program, version_));
}

}  // namespace mixcast::ingest::hls
