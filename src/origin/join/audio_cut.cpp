#include "origin/join/audio_cut.h"

#include "media/skew.h"
#include "origin/join/gap_cut.h"

namespace mixcast::joiner {
namespace {

using Verdict = AudioCut::Verdict;
using Track = SeamTrack;

constexpr std::int64_t kFewestCompared = 8;

// Whether both have begun the same PES packet last, and are equally far with it, as with one muxer.
bool are_in_step(const Track& old, const Track& next, std::int64_t offset) {
  if (old.begun() == 0 || next.begun() == 0) return false;
  const Pes& x = old.all[old.begun() - 1];
  const Pes& y = next.all[next.begun() - 1];
  const auto prefix = [](const TsPacket& packet) { return packet.payload().first(kPesPrefixBytes); };
  return std::abs(ticks_between(x.time + offset, y.time)) <= kRounding &&
         std::ranges::equal(prefix(old.packets[x.packet]), prefix(next.packets[y.packet])) &&
         std::ranges::equal(ByteView{old.bytes}.first(old.seam).subspan(x.begin),
                            ByteView{next.bytes}.first(next.seam).subspan(y.begin));
}

// Whether the two runs have the same bytes around those places.
bool agree(const Track& old, std::int64_t x, const Track& next, std::int64_t y) {
  const std::int64_t back = std::min({kCompared, x - old.run.front().begin, y - next.run.front().begin});
  const std::int64_t on = std::min({kCompared, old.run.back().end - x, next.run.back().end - y});
  return back >= 0 && on >= 0 && back + on >= kFewestCompared &&
         std::ranges::equal(ByteView{old.bytes}.subspan(x - back, back + on),
                            ByteView{next.bytes}.subspan(y - back, back + on));
}

// Where the old track has the first byte of that PES packet. Silence fits in many places, so it is the one
// nearest to what the timestamps say. In the last PES packet, only the rate of the others can tell that.
std::optional<std::int64_t> locate(const Track& old, const Track& next, const Pes& pes, std::int64_t offset) {
  const auto since = [&](const Pes& each) { return ticks_between(each.time + offset, pes.time); };
  const auto after = std::ranges::find_if(old.run, [&](const Pes& each) { return since(each) < -kRounding; });
  if (after == old.run.begin()) return std::nullopt;
  const Pes& from = after == old.run.end() ? old.run.front() : after[-1];
  const Pes& to = after == old.run.end() ? old.run.back() : *after;
  const std::int64_t ticks = std::max<std::int64_t>(ticks_between(from.time, to.time), 1);
  const std::int64_t guess = after[-1].begin + since(after[-1]) * (to.begin - from.begin) / ticks;
  const bool lies_beyond = after == old.run.end() && guess + kFewestCompared > to.end;
  std::vector<std::int64_t> places;
  for (std::int64_t x = (after - old.run.begin() > 1 ? after[-2] : after[-1]).begin; x <= to.end; ++x) {
    if (agree(old, x, next, pes.begin)) places.push_back(x);
  }
  if (places.empty() || (lies_beyond && old.ends_in_repeats())) return std::nullopt;
  return std::ranges::min(places, {}, [&](std::int64_t x) { return std::abs(x - guess); });
}

std::optional<AudioCut> cut_runs(const Track& old, const Track& next, std::int64_t offset) {
  std::vector<Pes> candidates{next.run.begin(), next.run.end()};
  std::ranges::stable_sort(candidates, {}, [&](const Pes& pes) { return std::abs(pes.begin - next.seam); });
  const Pes at_seam =
      std::ranges::min(old.run, {}, [&](const Pes& pes) { return std::abs(pes.begin - old.seam); });
  for (const Pes& anchor : candidates) {
    // Where timestamps begin again, as in a loop, the same ones stand for another moment too.
    const std::int64_t apart = ticks_between(at_seam.time + offset, anchor.time);
    const std::int64_t away = ticks_between(candidates.front().time, anchor.time);
    const auto x = std::max(std::abs(apart - away), std::abs(away)) <= kFurthestCut
                       ? locate(old, next, anchor, offset)
                       : std::nullopt;
    if (!x) continue;
    const std::int64_t shift = *x - anchor.begin;
    const auto nearest = std::ranges::find_if(candidates, [&](const Pes& pes) {
      return pes.begin + shift >= old.earliest_cut && agree(old, pes.begin + shift, next, pes.begin);
    });
    if (nearest == candidates.end()) continue;
    const Pes& first = *nearest;
    return cut_at(old, first.begin + shift, next, first);
  }
  return std::nullopt;
}

// For a rung that is encoded apart for each server. The nearest keyframe that both have at one time needs no
// earlier picture.
std::optional<AudioCut> cut_at_keyframe(const Track& old, const Track& next, std::int64_t offset) {
  const auto is_keyframe = [](const Track& track, const Pes& pes) {
    const TsPacket& head = track.packets[pes.packet];
    return head.random_access() && (head.pes_stream().value_or(0) & 0xf0) == 0xe0;
  };
  std::vector<Pes> candidates{next.run.begin(), next.run.end()};
  std::ranges::stable_sort(candidates, {}, [&](const Pes& pes) { return std::abs(pes.begin - next.seam); });
  // Each connection's timestamps may begin anew, so equal ones count only if they are equal at the seam too.
  const Pes at_seam =
      std::ranges::min(old.run, {}, [&](const Pes& pes) { return std::abs(pes.begin - old.seam); });
  if (std::abs(ticks_between(at_seam.time + offset, candidates.front().time)) > kFurthestCut)
    return std::nullopt;
  for (const Pes& first : candidates) {
    for (const Pes& twin : is_keyframe(next, first) ? old.run : std::span<const Pes>{}) {
      if (std::abs(ticks_between(twin.time + offset, first.time)) <= kRounding && is_keyframe(old, twin) &&
          twin.begin >= old.earliest_cut)
        return cut_at(old, twin.begin, next, first);
    }
  }
  return std::nullopt;
}

// Both may have a break at the seam, and share what lies on one side of it.
std::optional<AudioCut> cut_beside_break(Track& old, std::size_t current, Track& next, std::int64_t offset) {
  // The last audio before the break may lie just behind the seam.
  old.choose_run(current, kTsTicksPerSecond);
  if (const std::size_t last = &old.run.back() - old.all.data();
      last > current && last + 1 < old.all.size() &&
      ticks_between(old.all[current].time, old.all[last].time) <= kFurthestCut)
    current = last;
  for (const bool later : {true, false}) {
    old.choose_run(current + later, kTsTicksPerSecond);
    next.choose_run(next.begun() - (!later && next.begun() > 0), kTsTicksPerSecond);
    auto cut = cut_runs(old, next, offset);
    const std::size_t before = later ? current : next.begun() - 1;
    const Track& spanned = later ? old : next;
    if (!cut || before + 1 >= spanned.all.size()) continue;
    // Any other step is an encoder that has begun anew.
    if (const Duration step = duration_of(spanned.step_after(before)); step > 0s && step <= kMostSkew)
      cut->verdict = Verdict::kLostInBoth;
    return later || cut->lead_is_new ? *cut : AudioCut{cut->verdict};
  }
  return std::nullopt;
}

// An earlier cut has let the old input begin behind a gap, which the new one has yet to reach.
std::optional<AudioCut> cut_behind_gap(const Track& old, Track& next, std::int64_t offset) {
  const std::size_t resumed = &next.run.back() + 1 - next.all.data();
  if (resumed == next.all.size() ||
      ticks_between(next.all[next.begun()].time, next.run.back().time) > kFurthestCut)
    return std::nullopt;
  next.choose_run(resumed, kTsTicksPerSecond);
  return cut_runs(old, next, offset);
}

// A seam may lie in a gap of the new input, before the last audio that came as that gap began. This is the
// first PES packet behind such audio, if the old input has passed it long ago.
std::size_t first_not_stale(const Track& old, const Track& next, std::int64_t offset) {
  const std::size_t first = next.begun();
  for (std::size_t i = first; i + 1 < next.all.size(); ++i) {
    if (ticks_between(next.all[first].time, next.all[i].time) > kFurthestCut ||
        ticks_between(old.run.front().time + offset, next.all[i].time) >= 0)
      break;
    if (ticks_between(old.run.back().time + offset, next.all[i + 1].time) > kRounding &&
        next.step_after(i) > kFurthestCut)
      return i + 1;
  }
  return first;
}

// For tracks that share no byte.
Verdict judge_by_timestamps(const Track& old, const Track& next, std::int64_t offset) {
  const bool overlap = ticks_between(old.run.back().time + offset, next.run.front().time) <= kRounding;
  if (overlap && ticks_between(old.run.front().time + offset, next.run.back().time) >= -kRounding)
    return Verdict::kUnproved;
  if (old.begun() == 0 || next.begun() == next.all.size()) return Verdict::kExact;
  const Pes& last = old.all[old.begun() - 1];
  const Pes& first = next.all[next.begun()];
  const std::int64_t step = ticks_between(last.time + offset, first.time);
  if (step <= kRounding) return Verdict::kUnproved;
  // The last PES packet lasts as long as one of the others, or as its bytes would in one of them.
  std::int64_t shortest = INT64_MAX;
  std::int64_t longest = 0;
  for (const Pes& each : old.run.first(old.run.size() - 1)) {
    const std::int64_t ticks = old.step_after(&each - old.all.data());
    const std::int64_t scaled =
        ticks * (last.end - last.begin) / std::max<std::int64_t>(each.end - each.begin, 1);
    shortest = std::min({shortest, ticks, scaled});
    longest = std::max({longest, ticks, scaled});
  }
  const bool goes_on = longest == 0 || (shortest - kRounding <= step && step <= longest + kRounding);
  return goes_on ? Verdict::kExact : Verdict::kUnproved;
}

}  // namespace

void leave_written(const Track& old, AudioCut& cut) {
  const Bytes written = old.packets_between(old.seam_packet - cut.dropped, old.seam_packet);
  const std::size_t same =
      (std::ranges::mismatch(written, cut.old_rest).in1 - written.begin()) / kTsPacketBytes;
  cut.dropped -= same;
  cut.old_rest.erase(cut.old_rest.begin(), cut.old_rest.begin() + same * kTsPacketBytes);
}

AudioCut cut_at(const Track& old, std::int64_t x, const Track& next, const Pes& first) {
  AudioCut cut;
  const Pes& last = *std::ranges::lower_bound(old.run, x, {}, &Pes::end);
  const std::size_t kept = std::min(last.packet, old.seam_packet);
  cut.dropped = old.seam_packet - kept;
  cut.old_rest = old.packets_between(kept, last.packet);
  Track::append(cut.old_rest, old.shortened(last, x - last.begin));
  leave_written(old, cut);
  cut.new_lead = next.packets_between(first.packet, next.seam_packet);
  // Where both have the same PES packet, the new input only completes it.
  const auto dropped = std::span{old.packets}.first(old.seam_packet).last(cut.dropped);
  const auto repeats = [](const TsPacket& one, const TsPacket& other) {
    return one.starts_unit() == other.starts_unit() && std::ranges::equal(one.payload(), other.payload());
  };
  if (cut.old_rest.empty() && first.packet + dropped.size() <= next.seam_packet &&
      std::ranges::equal(dropped, std::span{next.packets}.subspan(first.packet, dropped.size()), repeats))
    cut.new_lead = next.packets_between(first.packet + std::exchange(cut.dropped, 0), next.seam_packet);
  const bool near_loss =
      old.run.back().has_gap || (next.run.back().has_gap && next.run.back().packet < next.seam_packet);
  cut.lead_is_new = !near_loss && next.seam - first.begin > old.seam - x;
  cut.skipped = first.packet - std::min(first.packet, next.seam_packet);
  return cut;
}

std::set<int> audio_pids(ByteView media) {
  std::set<int> pids;
  for (const TsPacket packet : ts_packets(media)) {
    if (packet.pes_stream() && (*packet.pes_stream() & 0xf0) != 0xe0) pids.insert(packet.pid());
  }
  return pids;
}

AudioCut cut_audio(int pid, Surroundings old_input, Surroundings new_input, std::int64_t offset,
                   std::int64_t written, bool at_gap) {
  Track old{pid, old_input};
  Track next{pid, new_input};
  if (old.has_split_header || next.has_split_header) {
    const std::size_t count = std::min({old.seam_packet, next.seam_packet, std::size_t{16}});
    const auto last = [&](const Track& track) {
      return track.packets_between(track.seam_packet - count, track.seam_packet);
    };
    return {last(old) == last(next) ? Verdict::kExact : Verdict::kUnproved};
  }
  if (old.all.empty() || next.all.empty()) return {};
  const std::size_t first_packet =
      std::max<std::int64_t>(static_cast<std::int64_t>(old.seam_packet) - written, 0);
  const auto first = std::ranges::lower_bound(old.all, first_packet, {}, &Pes::packet);
  old.earliest_cut = first != old.all.end() ? first->begin : old.all.back().end;
  if (const auto cut = at_gap ? cut_at_gap(old, next, offset) : std::nullopt) return *cut;
  if (written >= 0 && are_in_step(old, next, offset)) return {};
  const std::size_t current = std::max<std::size_t>(old.begun(), first - old.all.begin() + 1) - 1;
  // A long step is usually audio that the encoder has dropped, but may be silence that packs tightly.
  for (const bool strict : {true, false}) {
    const auto longest = [&](const Track& track) {
      return strict ? track.usual_step() * 3 / 2 : kTsTicksPerSecond;
    };
    old.choose_run(current, longest(old));
    next.choose_run(next.begun(), longest(next));
    if (const auto cut = cut_runs(old, next, offset)) return *cut;
  }
  if (const auto cut = cut_beside_break(old, current, next, offset)) return *cut;
  old.choose_run(current, kTsTicksPerSecond);
  next.choose_run(next.begun(), kTsTicksPerSecond);
  if (const auto cut = cut_at_keyframe(old, next, offset)) return *cut;
  if (const auto cut = written < 0 ? cut_behind_gap(old, next, offset) : std::nullopt) return *cut;
  old.choose_run(current, old.usual_step() * 3 / 2);
  next.choose_run(first_not_stale(old, next, offset), next.usual_step() * 3 / 2);
  // Each keeps all that it has up to the loss, or from it.
  const bool apart = ticks_between(old.run.back().time + offset, next.run.front().time) > kRounding;
  const bool has_loss = &old.run.back() != &old.all.back() || next.run.data() != next.all.data();
  if (!apart || !has_loss) return {judge_by_timestamps(old, next, offset)};
  AudioCut cut = cut_at(old, old.run.back().end, next, next.run.front());
  cut.verdict = Verdict::kLostInBoth;
  return cut;
}

Bytes with_payload(const TsPacket& packet, ByteView payload) {
  constexpr std::size_t kHeaderBytes = 4;
  const ByteView head = packet.bytes().first(kTsPacketBytes - packet.payload().size());
  Bytes bytes{head.begin(), head.end()};
  const std::size_t size = kTsPacketBytes - payload.size();
  // The adaptation field has its length, then flags, and then stuffing.
  if (bytes.size() < kHeaderBytes + 2) bytes.resize(std::min(size, kHeaderBytes + 2), 0);
  bytes.resize(size, 0xff);
  if (size > kHeaderBytes) {
    bytes[3] |= 0x20;
    bytes[kHeaderBytes] = size - kHeaderBytes - 1;
  }
  Track::append(bytes, payload);
  return bytes;
}

}  // namespace mixcast::joiner
