#include "media/rung_filter.h"

#include <bitstream/mpeg/psi/psi.h>

#include "media/table_writer.h"

namespace mixcast {
namespace {

constexpr int kStuffingPid = 0x1fff;

// Programs often have a copy each of the same sound. But two tracks of one program, its `own`, differ.
const ElementaryStream* find_its_like(const ProgramMap& listed, const ElementaryStream& track,
                                      const ProgramMap& own) {
  const bool is_audio = track.kind() == ElementaryStream::Kind::kAudio;
  const auto like = std::ranges::find_if(listed.streams, [&](const ElementaryStream& each) {
    const bool is_alike = is_audio ? each.kind() == track.kind() &&
                                         (track.language().empty() || each.language() == track.language())
                                   : each.type == track.type && each.descriptors == track.descriptors;
    return each.pid == track.pid ||
           (is_alike && std::ranges::count(own.streams, each.pid, &ElementaryStream::pid) == 0);
  });
  return like != listed.streams.end() ? &*like : nullptr;
}

}  // namespace

void RungFilter::observe(const TsPacket& packet) {
  const bool changed = tables_.observe(packet);
  if (changed || tables_.is_table(packet)) follow_tables();
  replacement_.clear();
  routed_pid_ = copies_.route(packet);
  // So that all servers make the same bytes.
  if (packet.pid() == kPatPid) counters_[kPatPid] = packet.counter();
  if (const auto section = replaced_.find(packet.pid()); section != replaced_.end() && packet.starts_unit())
    replacement_ = section_packets(packet.pid(), section->second, counters_[packet.pid()]);
}

void RungFilter::filter(const TsPacket& packet, Rung rung, Bytes& out) const {
  const int pid = packet.pid();
  const Rung owner = rung_of(pid);
  if (pid == kStuffingPid || (owner != kWholeStream && owner != rung) ||
      std::ranges::count(other_pmt_pids_, pid) > 0)
    return;
  const ByteView bytes = replaced_.contains(pid) ? ByteView{replacement_} : packet.bytes();
  out.insert(out.end(), bytes.begin(), bytes.end());
  const int shown_pid = owner == kWholeStream ? routed_pid_ : videos_.front().pid;
  if (shown_pid == pid) return;
  const ByteSpan copy = ByteSpan{out}.last(kTsPacketBytes);
  copy[1] = (copy[1] & 0xe0) | shown_pid >> 8;
  copy[2] = shown_pid & 0xff;
}

Rung RungFilter::rung_of(int pid) const {
  const auto found = std::ranges::find(videos_, pid, &ElementaryStream::pid);
  return found == videos_.end() ? kWholeStream
                                : std::min<std::ptrdiff_t>(found - videos_.begin(), kMaxRungs) + kTopRung;
}

void RungFilter::follow_tables() {
  if (tables_.programs().empty()) return;
  // A PAT comes before its PMTs.
  const ProgramMap& first = tables_.complete() ? tables_.main() : tables_.programs().front();
  videos_ = tables_.videos();
  other_pmt_pids_.clear();
  replaced_.clear();
  if (tables_.programs().size() > 1)
    replaced_[kPatPid] = pat_section(tables_.transport_stream_id().value_or(1), 0, {&first, 1});
  for (const ProgramMap& program : tables_.programs()) {
    if (program.pmt_pid != first.pmt_pid) {
      other_pmt_pids_.push_back(program.pmt_pid);
    } else if (program.number != first.number && !first.section.empty()) {
      replaced_[first.pmt_pid] = first.section;
    }
  }
  ProgramMap alone = first;
  const auto is_lower = [&](const ElementaryStream& each) { return rung_of(each.pid) > kTopRung; };
  std::erase_if(alone.streams, is_lower);
  std::map<int, int> originals;
  for (const ProgramMap& program : tables_.programs()) {
    for (const ElementaryStream& track : program.streams) {
      if (track.kind() == ElementaryStream::Kind::kVideo) continue;
      const ElementaryStream* like = find_its_like(alone, track, program);
      if (like == nullptr) {
        alone.streams.push_back(track);
      } else if (track.kind() == ElementaryStream::Kind::kAudio && like->codec() == track.codec()) {
        originals.emplace(track.pid, like->pid);
      }
    }
  }
  for (const ElementaryStream& listed : alone.streams) originals.erase(listed.pid);
  copies_.follow(originals);
  if (alone.streams != first.streams && !first.section.empty())
    replaced_[first.pmt_pid] = pmt_section(alone, psi_get_version(first.section.data()));
}

}  // namespace mixcast
