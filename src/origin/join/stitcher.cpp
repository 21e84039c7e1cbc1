#include "origin/join/stitcher.h"

#include "media/restamp.h"
#include "origin/join/gap_cut.h"

namespace mixcast::joiner {
namespace {

// They outlast what a seam is given of its surroundings.
constexpr std::size_t kHeldClips = 512;
constexpr std::size_t kMostHeldClips = 4096;

bool begins_with_keyframe(int pid, ByteView media) {
  for (const TsPacket packet : ts_packets(media)) {
    if (packet.pid() == pid && packet.starts_unit()) return packet.random_access();
  }
  return false;
}

}  // namespace

Bytes Stitcher::read(std::span<const Clip> clips) const {
  Bytes media;
  for (const Clip& clip : clips) {
    if (const auto content = read_(clip))
      media.insert(media.end(), content->media.begin(), content->media.end());
  }
  return media;
}

void Stitcher::cut_tracks(Surroundings old_input, Surroundings new_input, std::int64_t offset) {
  if (held_.empty()) return;
  std::map<int, std::int64_t> written = std::exchange(written_, {});
  const std::int64_t old_shift = shift_;
  shift_ -= offset;
  holes_.note_seam(old_input, new_input, held_.back().born);
  std::set<int> pids = side_tracks(new_input);
  std::set<int> old_pids = side_tracks(old_input);
  const std::set<int> coming = audio_pids(new_input.after);
  const auto has_ended = [&](int pid) {
    return tables_.complete() && tables_.find(pid) == nullptr && !coming.contains(pid);
  };
  std::erase_if(pids, has_ended);
  std::erase_if(old_pids, has_ended);
  // Tracks are matched by their PIDs.
  if (!std::ranges::includes(pids, old_pids) && !std::ranges::includes(old_pids, pids))
    unproved_.insert(held_.back().born);
  for (auto& [pid, counter] : counters_) {
    if (!pids.contains(pid)) counter.shift.reset();
  }
  const ElementaryStream* video = tables_.first(ElementaryStream::Kind::kVideo);
  const bool at_gap = video != nullptr && resumes_at_seam(video->pid, new_input);
  const bool at_keyframe = video != nullptr && begins_with_keyframe(video->pid, new_input.after);
  for (const int pid : pids) {
    const auto rung = transcoded_.find(pid);
    AudioCut cut = rung != transcoded_.end()
                       ? rung->second.cut(pid, old_input, new_input, offset, at_keyframe)
                       : cut_audio(pid, old_input, new_input, offset, written[pid], at_gap);
    if (cut.verdict == AudioCut::Verdict::kUnproved && at_gap &&
        only_meets(video->pid, old_input, new_input) && only_meets(pid, old_input, new_input))
      cut.verdict = AudioCut::Verdict::kLostInBoth;
    if (cut.verdict == AudioCut::Verdict::kUnproved)
      doubts_.emplace_back(
          pid, old_input, new_input, held_.back().born,
          video != nullptr && begins_at_restart(video->pid, pid, old_input, new_input, offset));
    if (cut.verdict == AudioCut::Verdict::kLostInBoth) losses_.insert(held_.back().born);
    drop_last(pid, cut.dropped);
    Held& clip = held_.back();
    const std::size_t skipped = std::max<std::int64_t>(-written[pid], 0) * kTsPacketBytes;
    append(clip, ByteView{cut.old_rest}.subspan(std::min(skipped, cut.old_rest.size())), old_shift);
    counters_[pid].shift.reset();
    append(clip, cut.new_lead, shift_);
    written_[pid] = static_cast<std::int64_t>(cut.new_lead.size() / kTsPacketBytes - cut.skipped);
  }
}

void Stitcher::follow_tables() {
  const std::vector<ElementaryStream> videos = tables_.videos();
  std::map<int, TranscodedRung> known = std::exchange(transcoded_, {});
  for (std::size_t i = 1; i < videos.size() && is_transcoded(videos); ++i)
    transcoded_[videos[i].pid] = known[videos[i].pid];
}

std::set<int> Stitcher::side_tracks(Surroundings input) const {
  std::set<int> pids = audio_pids(input.before);
  pids.merge(audio_pids(input.after));
  const ElementaryStream* main = tables_.first(ElementaryStream::Kind::kVideo);
  for (const ProgramMap& program : tables_.programs()) {
    for (const ElementaryStream& stream : program.streams) {
      if (stream.kind() == ElementaryStream::Kind::kVideo && stream.pid != main->pid) pids.insert(stream.pid);
    }
  }
  return pids;
}

void Stitcher::append_cues(Held& clip, const TsPacket& packet) {
  for (Section& cue : cues_[packet.pid()].add(packet)) {
    shift_cue(cue.bytes, shift_);
    int counter = 0;
    counters_[packet.pid()].shift.reset();
    append(clip, section_packets(packet.pid(), cue.bytes, counter), 0);
  }
}

Result<> Stitcher::add(const Clip& clip, Segment content) {
  if (const auto& seam = clip.seam)
    cut_tracks({read(seam->old_before), read(seam->old_after)},
               {read(seam->new_before), read(seam->new_after)}, seam->offset);
  if (clip.seam) content.joint = Joint::kExact;
  Held& held = held_.emplace_back(Held{std::move(content), {}, shift_, clip.parallels});
  Bytes media = std::exchange(held.media, {});
  held.media.reserve(media.size());
  for (const TsPacket packet : ts_packets(media)) {
    if (tables_.observe(packet)) follow_tables();
    holes_.note_input(packet, held.born);
    const ElementaryStream* stream = tables_.find(packet.pid());
    if (stamps_ == Stamps::kContinued && stream != nullptr && stream->type == kCueStreamType) {
      append_cues(held, packet);
    } else if (const auto rung = transcoded_.find(packet.pid());
               packet.payload().empty() ||
               (rung != transcoded_.end() ? rung->second.admits(packet) : ++written_[packet.pid()] > 0)) {
      append(held, packet.bytes(), shift_);
    }
  }
  if (stamps_ == Stamps::kAsRead && media.size() - held.media.size() < kTsPacketBytes)
    held.media = std::move(media);
  return pass_on(kHeldClips);
}

Result<> Stitcher::finish() {
  return pass_on(0).map([&] {
    settle_doubts(EventTime::max());
    losses_.merge(holes_.holes());
    unproved_.merge(holes_.repeats());
  });
}

Result<> Stitcher::pass_on(std::size_t most_held) {
  for (; held_.size() > most_held; held_.pop_front()) {
    Held& clip = held_.front();
    const Duration age = held_.back().born - clip.born;
    if (most_held > 0 && held_.size() < kMostHeldClips && age <= kLongestKeyframeInterval + 1s) break;
    patcher_.add(std::move(clip));
  }
  if (most_held == 0) patcher_.finish();
  while (auto clip = patcher_.poll()) {
    clip->size = clip->media.size();
    for (auto shift = clip->shifts.begin(); const TsPacket packet : ts_packets(clip->media)) {
      holes_.add(packet, *shift++, clip->born);
      for (Overlay& doubt : doubts_) doubt.add(packet);
    }
    settle_doubts(clip->born - kLongestKeyframeInterval);
    if (auto visited = visit_(*clip); !visited) return visited;
  }
  return {};
}

void Stitcher::settle_doubts(EventTime before) {
  for (; !doubts_.empty() && doubts_.front().born() < before; doubts_.pop_front()) {
    if (!doubts_.front().is_proved()) unproved_.insert(doubts_.front().born());
  }
}

void Stitcher::append(Held& clip, ByteView packets, std::int64_t shift) {
  Bytes& media = clip.media;
  for (const TsPacket packet : ts_packets(packets)) {
    clip.shifts.push_back(stamps_ == Stamps::kAsRead ? shift : 0);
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
      clip->shifts.erase(clip->shifts.begin() + index);
      --count;
    }
  }
}

}  // namespace mixcast::joiner
