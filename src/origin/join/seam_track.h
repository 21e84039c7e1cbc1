#pragma once

#include "origin/join/audio_cut.h"
#include "origin/join/pictures.h"

namespace mixcast::joiner {

inline constexpr std::int64_t kCompared = 4096;  // Bytes on either side of a cut.
inline constexpr std::int64_t kFurthestCut = kTsTicksPerSecond * 3 / 2;

struct Pes {
  std::size_t packet = 0;
  std::int64_t begin = 0;  // In the track's bytes.
  std::int64_t end = 0;
  std::int64_t time = 0;
  bool follows_gap = false;
  bool has_gap = false;  // Its bytes end there.
};

// One track around a seam.
struct SeamTrack {
  std::vector<TsPacket> packets;
  Repeats repeats;
  Bytes bytes;
  std::vector<Pes> all;
  std::size_t seam_packet = 0;
  std::int64_t seam = 0;  // In the bytes.
  std::int64_t earliest_cut = 0;
  bool has_split_header = false;  // A PES header spans TS packets, so it cannot be rewritten.
  std::span<const Pes> run;

  static void append(Bytes& to, ByteView bytes) { to.insert(to.end(), bytes.begin(), bytes.end()); }

  SeamTrack(int pid, Surroundings input) {
    PesLosses losses;
    for (const TsPacket packet : ts_packets(input.before)) add(pid, packet, losses);
    seam_packet = packets.size();
    seam = std::ssize(bytes);
    for (const TsPacket packet : ts_packets(input.after)) add(pid, packet, losses);
  }

  void add(int pid, const TsPacket& packet, PesLosses& losses) {
    if (packet.pid() != pid || packet.payload().empty()) return;
    if (repeats.is_repeat(packet)) return packets.push_back(packet);
    const bool gap = losses.follows_loss(packet);
    // A PES packet without a timestamp counts as more of the one before.
    if (const auto time = packet.dts()) all.push_back({packets.size(), std::ssize(bytes), 0, *time, gap});
    packets.push_back(packet);
    const ByteView head = packet.payload();
    has_split_header |= packet.starts_unit() && (head.size() < 9 || head.size() < 9U + head[8]);
    if (all.empty()) return;
    all.back().has_gap |= gap && !packet.dts();
    if (!all.back().has_gap) append(bytes, packet.elementary_bytes());
    all.back().end = std::ssize(bytes);
  }

  // How many PES packets begin before the seam.
  [[nodiscard]] std::size_t begun() const {
    return std::ranges::lower_bound(all, seam_packet, {}, &Pes::packet) - all.begin();
  }
  [[nodiscard]] std::int64_t step_after(std::size_t i) const {
    return ticks_between(all[i].time, all[i + 1].time);
  }
  [[nodiscard]] std::int64_t usual_step() const {
    std::vector<std::int64_t> steps;
    for (std::size_t i = 0; i + 1 < all.size(); ++i) steps.push_back(step_after(i));
    std::ranges::sort(steps);
    return steps.empty() ? kTsTicksPerSecond : steps[steps.size() / 2];
  }

  // Sets `run` to the PES packets around that one which follow each other without a loss, or a longer step.
  void choose_run(std::size_t around, std::int64_t longest) {
    const auto goes_on = [&](std::size_t i) {
      return !all[i].has_gap && !all[i + 1].follows_gap && std::abs(step_after(i)) <= longest;
    };
    std::size_t first = std::min(around, all.size() - 1);
    std::size_t last = first;
    while (first > 0 && goes_on(first - 1)) --first;
    while (last + 1 < all.size() && goes_on(last)) ++last;
    run = std::span{all}.subspan(first, last + 1 - first);
  }

  [[nodiscard]] bool ends_in_repeats() const {
    const ByteView end = ByteView{bytes}.first(run.back().end).last(std::min(kCompared, run.back().end));
    const ByteView last = end.last(std::min<std::size_t>(end.size(), 64));
    return std::ranges::search(end, last).begin() != last.begin();
  }

  [[nodiscard]] Bytes packets_between(std::size_t from, std::size_t to) const {
    Bytes media;
    for (; from < to; ++from) append(media, packets[from].bytes());
    return media;
  }

  // The TS packets of a PES packet with only its first bytes. One that keeps all it has keeps its length too,
  // or else a torn frame would seem to go on in the next.
  [[nodiscard]] Bytes shortened(const Pes& pes, std::size_t keep) const {
    Bytes media;
    Repeats copies;
    const bool is_cut = std::cmp_less(keep, pes.end - pes.begin);
    for (std::size_t at = pes.packet; keep > 0; ++at) {
      if (copies.is_repeat(packets[at])) continue;
      const ByteView whole = packets[at].payload();
      const std::size_t header = whole.size() - packets[at].elementary_bytes().size();
      Bytes payload{whole.begin(), whole.begin() + std::min(whole.size(), header + keep)};
      const std::size_t length = header + keep - kPesPrefixBytes;
      if (is_cut && header > 0 && length < static_cast<std::size_t>(payload[4] << 8 | payload[5]))
        payload[4] = length >> 8, payload[5] = length;
      keep -= payload.size() - header;
      append(media, with_payload(packets[at], payload));
    }
    return media;
  }
};

// Packets that a cut would only write again stay where they are. Before an earlier seam, they are another
// muxer's, and not as many.
void leave_written(const SeamTrack& old, AudioCut& cut);
// The old track ends at its byte `x`, which lies in its run, and the new one begins with that PES packet.
[[nodiscard]] AudioCut cut_at(const SeamTrack& old, std::int64_t x, const SeamTrack& next, const Pes& first);

}  // namespace mixcast::joiner
