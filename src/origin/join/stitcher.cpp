#include "origin/join/stitcher.h"

namespace mixcast::joiner {
namespace {

// They outlast what a seam is given of its surroundings.
constexpr std::size_t kHeldClips = 512;

}  // namespace

void Stitcher::seam(Surroundings old_input, Surroundings new_input, std::int64_t offset) {
  if (held_.empty()) return;
  std::map<int, std::int64_t> written = std::exchange(written_, {});
  std::set<int> pids = audio_pids(new_input.before);
  pids.merge(audio_pids(new_input.after));
  for (const int pid : pids) {
    const AudioCut cut = cut_audio(pid, old_input, new_input, offset, written[pid]);
    if (cut.verdict == AudioCut::Verdict::kUnproved) unproved_.insert(held_.back().born);
    if (cut.verdict == AudioCut::Verdict::kLostInBoth) losses_.insert(held_.back().born);
    drop_last(pid, cut.dropped);
    Bytes& media = held_.back().media;
    const std::size_t skipped = std::max<std::int64_t>(-written[pid], 0) * kTsPacketBytes;
    media.insert(media.end(), cut.old_rest.begin() + std::min(skipped, cut.old_rest.size()),
                 cut.old_rest.end());
    media.insert(media.end(), cut.new_lead.begin(), cut.new_lead.end());
    written_[pid] = static_cast<std::int64_t>(cut.new_lead.size() / kTsPacketBytes - cut.skipped);
  }
}

void Stitcher::add(Segment clip) {
  Bytes media;
  media.reserve(clip.media.size());
  for (const TsPacket packet : ts_packets(clip.media)) {
    if (packet.payload().empty() || ++written_[packet.pid()] > 0)
      media.insert(media.end(), packet.bytes().begin(), packet.bytes().end());
  }
  if (clip.media.size() - media.size() >= kTsPacketBytes) clip.media = std::move(media);
  held_.push_back(std::move(clip));
}

std::optional<Segment> Stitcher::poll(bool ended) {
  if (held_.size() <= (ended ? 0 : kHeldClips)) return std::nullopt;
  Segment clip = std::move(held_.front());
  held_.pop_front();
  clip.size = clip.media.size();
  return clip;
}

void Stitcher::drop_last(int pid, std::size_t count) {
  for (auto clip = held_.rbegin(); count > 0 && clip != held_.rend(); ++clip) {
    Bytes& media = clip->media;
    for (std::size_t index = media.size() / kTsPacketBytes; index-- > 0 && count > 0;) {
      const auto at = media.begin() + index * kTsPacketBytes;
      const TsPacket packet{ByteView{at, kTsPacketBytes}};
      if (packet.pid() != pid || packet.payload().empty()) continue;
      media.erase(at, at + kTsPacketBytes);
      --count;
    }
  }
}

}  // namespace mixcast::joiner
