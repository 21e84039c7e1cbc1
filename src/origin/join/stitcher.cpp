#include "origin/join/stitcher.h"

namespace mixcast::joiner {
namespace {

// They outlast what a seam is given of its surroundings.
constexpr std::size_t kHeldClips = 512;

constexpr std::size_t kPtsAt = 9;
constexpr std::size_t kDtsAt = 14;

// It keeps the four bits before the timestamp.
void shift_stamp(ByteSpan at, std::int64_t ticks) {
  const std::int64_t time = ticks + (std::int64_t{at[0] & 0x0e} << 29 | at[1] << 22 | (at[2] & 0xfe) << 14 |
                                     at[3] << 7 | at[4] >> 1);
  at[0] = (at[0] & 0xf1) | (time >> 29 & 0x0e);
  at[1] = time >> 22;
  at[2] = time >> 14 | 1;
  at[3] = time >> 7;
  at[4] = time << 1 | 1;
}

void shift_timestamps(ByteSpan packet, std::int64_t ticks) {
  if (!TsPacket{packet}.dts()) return;
  const ByteSpan pes = packet.last(TsPacket{packet}.payload().size());
  shift_stamp(pes.subspan(kPtsAt), ticks);
  if ((pes[7] & 0x40) != 0) shift_stamp(pes.subspan(kDtsAt), ticks);
}

}  // namespace

void Stitcher::seam(Surroundings old_input, Surroundings new_input, std::int64_t offset) {
  if (held_.empty()) return;
  std::map<int, std::int64_t> written = std::exchange(written_, {});
  const std::int64_t old_shift = shift_;
  if (stamps_ == Stamps::kContinued) shift_ -= offset;
  std::set<int> pids = audio_pids(new_input.before);
  pids.merge(audio_pids(new_input.after));
  std::set<int> old_pids = audio_pids(old_input.before);
  old_pids.merge(audio_pids(old_input.after));
  // Tracks are matched by their PIDs.
  if (!std::ranges::includes(pids, old_pids) && !std::ranges::includes(old_pids, pids))
    unproved_.insert(held_.back().born);
  for (auto& [pid, counter] : counters_) {
    if (!pids.contains(pid)) counter.shift.reset();
  }
  for (const int pid : pids) {
    const AudioCut cut = cut_audio(pid, old_input, new_input, offset, written[pid]);
    if (cut.verdict == AudioCut::Verdict::kUnproved) unproved_.insert(held_.back().born);
    if (cut.verdict == AudioCut::Verdict::kLostInBoth) losses_.insert(held_.back().born);
    drop_last(pid, cut.dropped);
    Bytes& media = held_.back().media;
    const std::size_t skipped = std::max<std::int64_t>(-written[pid], 0) * kTsPacketBytes;
    append(media, ByteView{cut.old_rest}.subspan(std::min(skipped, cut.old_rest.size())), old_shift);
    counters_[pid].shift.reset();
    append(media, cut.new_lead, shift_);
    written_[pid] = static_cast<std::int64_t>(cut.new_lead.size() / kTsPacketBytes - cut.skipped);
  }
}

void Stitcher::add(Segment clip) {
  Bytes media;
  media.reserve(clip.media.size());
  for (const TsPacket packet : ts_packets(clip.media)) {
    if (packet.payload().empty() || ++written_[packet.pid()] > 0) append(media, packet.bytes(), shift_);
  }
  if (stamps_ == Stamps::kContinued || clip.media.size() - media.size() >= kTsPacketBytes)
    clip.media = std::move(media);
  held_.push_back(std::move(clip));
}

std::optional<Segment> Stitcher::poll(bool ended) {
  if (held_.size() <= (ended ? 0 : kHeldClips)) return std::nullopt;
  Segment clip = std::move(held_.front());
  held_.pop_front();
  clip.size = clip.media.size();
  return clip;
}

void Stitcher::append(Bytes& media, ByteView packets, std::int64_t shift) {
  for (const TsPacket packet : ts_packets(packets)) {
    media.insert(media.end(), packet.bytes().begin(), packet.bytes().end());
    if (stamps_ == Stamps::kAsRead || packet.payload().empty()) continue;
    const ByteSpan copy = ByteSpan{media}.last(kTsPacketBytes);
    shift_timestamps(copy, shift);
    Counter& counter = counters_[packet.pid()];
    if (!counter.shift) counter.shift = counter.last ? *counter.last + 1 - packet.counter() : 0;
    counter.last = packet.counter() + *counter.shift;
    copy[3] = (copy[3] & 0xf0) | (*counter.last & 15);
  }
}

void Stitcher::drop_last(int pid, std::size_t count) {
  for (auto clip = held_.rbegin(); count > 0 && clip != held_.rend(); ++clip) {
    Bytes& media = clip->media;
    for (std::size_t index = media.size() / kTsPacketBytes; index-- > 0 && count > 0;) {
      const auto at = media.begin() + index * kTsPacketBytes;
      const TsPacket packet{ByteView{at, kTsPacketBytes}};
      if (packet.pid() != pid || packet.payload().empty()) continue;
      if (Counter& counter = counters_[pid]; counter.shift)
        counter.last = packet.counter() + *counter.shift - 1;
      media.erase(at, at + kTsPacketBytes);
      --count;
    }
  }
}

}  // namespace mixcast::joiner
