#include "origin/export/seams.h"

#include <ranges>

#include "media/aac_packets.h"
#include "media/alignment.h"

namespace mixcast {
namespace {

// On either side of a seam. Clips last 20 ms or more, and a muxer holds sound back for under a second.
constexpr std::size_t kContextClips = 128;
constexpr std::size_t kMostHeld = 16 * kContextClips;
// The pictures on either side that show the frame rate.
constexpr std::ptrdiff_t kContextPictures = 16;
// In ticks. No seam repeats more.
constexpr std::int64_t kLongestRepeat = 3 * kTsTicksPerSecond / 2;

bool is_near(const AacFrame& one, const AacFrame& other) {
  return std::abs(ticks_between(one.pts, other.pts)) <= kLongestRepeat;
}

// By more than timestamps stray.
bool steps_back(const AacFrame& frame, const AacFrame& next) {
  return frame.gap_to(next, 0) < -4 * frame.ticks;
}

// The last frames, which a seam may repeat. Never those of an earlier round of a loop, nor the first of this
// one, with which the next round begins.
std::span<const AacFrame> repeatable(std::span<const AacFrame> played) {
  std::size_t i = played.size() - 1;
  while (i > 0 && is_near(played[i], played.back()) && !steps_back(played[i - 1], played[i])) --i;
  return played.subspan(i + 1);
}

bool is_seam(const Segment& before, const Segment& clip) {
  return clip.joint != Joint::kUnsaid || clip.id != before.id + 1;
}

// Clips laid end to end. Between two seams lies a *piece*.
class Window {
 public:
  Window(std::deque<Segment>& clips, bool two_muxers) : clips_(clips), two_muxers_(two_muxers) {
    FrameIndex index;
    for (const Segment* before = nullptr; const Segment& clip : clips) {
      if (before == nullptr || is_seam(*before, clip)) pieces_.push_back({index.size(), &clip});
      index.add(clip.media, {}, clip.keyframe);
      media_.insert(media_.end(), clip.media.begin(), clip.media.end());
      before = &clip;
    }
    std::ranges::copy(index.frames(), std::back_inserter(pictures_));
    remuxed_ = index.is_remuxed();
  }

  // Returns the flaws.
  std::set<EventTime> join() {
    for (const auto& [pid, packets] : find_aac(media_)) join_track(packets);
    rewrite();
    return flaws_;
  }

 private:
  struct Piece {
    std::int64_t begin = 0;
    const Segment* first = nullptr;
  };
  // What can be used of a PES packet.
  struct Sound {
    const AacPacket* packet = nullptr;
    std::size_t piece = 0;
    bool whole = false;
    std::vector<AacFrame> frames;
  };

  [[nodiscard]] std::int64_t position_of(const TsPacket& packet) const {
    return packet.bytes().data() - media_.data();
  }
  [[nodiscard]] std::size_t piece_at(std::int64_t position) const {
    return std::ranges::upper_bound(pieces_, position, {}, &Piece::begin) - pieces_.begin() - 1;
  }
  [[nodiscard]] auto first_picture_from(std::size_t piece) const {
    return std::ranges::lower_bound(pictures_, pieces_[piece].begin, {}, &VideoFrame::video_begin);
  }

  [[nodiscard]] Sound sound_of(const AacPacket& packet) const {
    const auto piece_of = [&](const TsPacket& each) { return piece_at(position_of(each)); };
    const std::size_t piece = piece_of(packet.packets.front());
    const bool whole = packet.is_whole();
    return {&packet, piece, whole,
            packet.frames(whole ? SIZE_MAX : std::ranges::count(packet.packets, piece, piece_of))};
  }

  // How much later that piece's timestamps are than those before it. Nothing unless the pictures go on.
  [[nodiscard]] std::optional<std::int64_t> offset_of(std::size_t piece) const {
    const auto next = first_picture_from(piece);
    if (next == pictures_.end() && !remuxed_) return 0;  // The last picture's sound.
    if (next == pictures_.begin() || next == pictures_.end()) return std::nullopt;
    std::vector<std::int64_t> steps;
    const auto end = next + std::min(kContextPictures, pictures_.end() - next);
    for (auto each = next - std::min(kContextPictures, next - pictures_.begin() - 1); each != end; ++each) {
      if (piece_at(each->video_begin) == piece_at(each[-1].video_begin))
        steps.push_back(each->dts - each[-1].dts);
    }
    if (steps.empty()) return std::nullopt;
    const auto [least, most] = std::ranges::minmax(steps);
    const std::int64_t step = next->dts - next[-1].dts;
    if (!remuxed_) return step > 0 && step <= most + kRounding ? std::optional{0} : std::nullopt;
    // Each RTMP connection counts from its own start.
    const bool is_known = pieces_[piece].first->joint == Joint::kExact && most - least <= kRounding;
    return is_known ? std::optional{step - most} : std::nullopt;
  }

  void join_track(std::span<const AacPacket> packets) {
    std::vector<Sound> sounds;
    jitter_ = 0;
    for (const AacPacket& packet : packets) {
      Sound sound = sound_of(packet);
      if (!sounds.empty() && sounds.back().piece == sound.piece && sounds.back().whole && sound.whole &&
          !begins_again(sounds.back(), sound))
        jitter_ = std::max(jitter_, std::abs(sounds.back().frames.back().gap_to(sound.frames.front(), 0)));
      sounds.push_back(std::move(sound));
    }
    std::vector<AacFrame> played;
    for (std::size_t i = 0; i < sounds.size(); ++i) {
      if (!played.empty() && sounds[i].piece != sounds[i - 1].piece)
        i += join_at(played, sounds[i - 1], std::span{sounds}.subspan(i));
      std::ranges::copy(sounds[i].frames, std::back_inserter(played));
    }
  }

  // Returns how many of `after` are left out.
  std::size_t join_at(std::span<const AacFrame> played, const Sound& before, std::span<Sound> after) {
    const AacFrame& last = played.back();
    const auto offset = offset_of(before.piece + 1);
    const bool is_silent = played.size() > 1 && played.end()[-2].bytes == last.bytes;
    if (!offset || (remuxed_ && is_silent)) return 0;
    const std::span<const AacFrame> recent = repeatable(played);
    const auto is_new = [&](const AacFrame& frame) {
      return std::ranges::none_of(recent, [&](const AacFrame& each) { return each.is_same(frame, *offset); });
    };
    const auto give_up = [&](const Sound& sound) {
      flaws_.insert(pieces_[sound.piece].first->born);
      return 0;
    };
    std::vector<AacFrame> surplus;
    for (std::size_t skipped = 0; skipped < after.size(); ++skipped) {
      Sound& sound = after[skipped];
      if (skipped > 0 && begins_again(after[skipped - 1], sound)) return give_up(sound);
      const auto first = std::ranges::find_if(sound.frames, is_new);
      surplus.insert(surplus.end(), sound.frames.begin(), first);
      if (first == sound.frames.end()) continue;
      const std::int64_t gap = std::abs(last.gap_to(*first, *offset));
      if (2 * gap < last.ticks) {
        if (before.whole && skipped == 0 && surplus.empty()) return 0;
        std::vector<AacFrame> staying{recent.begin(), recent.end()};
        staying.insert(staying.end(), first, sound.frames.end());
        for (const Sound& each : after.subspan(skipped + 1)) {
          if (each.frames.empty() || !is_near(*first, each.frames.front())) break;
          std::ranges::copy(each.frames, std::back_inserter(staying));
        }
        if (!is_repeat(surplus, staying)) return give_up(sound);
        if (!before.whole) replace(before);
        for (Sound& each : after.first(skipped)) each.frames.clear(), replace(each);
        if (first != sound.frames.begin()) sound.frames.erase(sound.frames.begin(), first), replace(sound);
        return skipped;
      }
      // The rest of one picture's sound may lie between two pieces of another version, which has it too.
      if (sound.piece + 1 == pieces_.size() ||
          first_picture_from(sound.piece) != first_picture_from(sound.piece + 1))
        return 2 * (gap - jitter_) >= last.ticks ? give_up(sound) : 0;
      surplus.insert(surplus.end(), first, sound.frames.end());
    }
    // The sound ends here.
    if (surplus.empty() || std::ranges::any_of(surplus, is_new)) return 0;
    if (!two_muxers_ || !is_repeat(surplus, recent)) return give_up(after.front());
    for (Sound& each : after) {
      if (!each.frames.empty()) each.frames.clear(), replace(each);
    }
    return 0;
  }

  // As a loop does. No seam is to blame for that.
  static bool begins_again(const Sound& before, const Sound& sound) {
    return before.piece == sound.piece && !before.frames.empty() && !sound.frames.empty() &&
           steps_back(before.frames.back(), sound.frames.front());
  }

  // Whether `staying` has all of that sound, and the likeness can be no chance. Frames of silence or of a
  // tone are all alike. Only timestamps tell those apart, and not if they stray, as they may by a frame.
  [[nodiscard]] bool is_repeat(std::span<const AacFrame> surplus, std::span<const AacFrame> staying) const {
    bool telling = false;
    for (const AacFrame& frame : surplus) {
      const auto twins = std::ranges::count(staying, frame.bytes, &AacFrame::bytes);
      if (twins == 0) return false;
      telling |= twins == 1;
    }
    if (surplus.empty()) return two_muxers_ || jitter_ <= kRounding;  // Only scraps of frames go.
    return telling || (jitter_ <= kRounding && (two_muxers_ || surplus.size() > 1));
  }

  void replace(const Sound& sound) {
    for (const TsPacket& packet : sound.packet->packets) edits_[position_of(packet)].clear();
    edits_[position_of(sound.packet->packets.front())] = sound.packet->with_only(sound.frames);
  }

  void rewrite() {
    for (std::int64_t end = std::ssize(media_); Segment & clip : std::views::reverse(clips_)) {
      end -= std::ssize(clip.media);
      for (; !edits_.empty() && edits_.rbegin()->first >= end; edits_.erase(std::prev(edits_.end()))) {
        const auto& [position, bytes] = *edits_.rbegin();
        const auto at = clip.media.begin() + (position - end);
        clip.media.insert(clip.media.erase(at, at + kTsPacketBytes), bytes.begin(), bytes.end());
      }
      clip.size = clip.media.size();
    }
  }

  std::deque<Segment>& clips_;
  bool two_muxers_;
  Bytes media_;
  std::vector<Piece> pieces_;
  std::vector<VideoFrame> pictures_;
  bool remuxed_ = false;
  std::int64_t jitter_ = 0;              // The most by which this track's timestamps stray without a seam.
  std::map<std::int64_t, Bytes> edits_;  // What stands in for the TS packets at those positions.
  std::set<EventTime> flaws_;
};

}  // namespace

Result<> Seams::add(Segment clip) {
  if (since_seam_) ++*since_seam_;
  if (!held_.empty() && is_seam(held_.back(), clip)) since_seam_ = 0;
  held_.push_back(std::move(clip));
  const bool waits = since_seam_ && *since_seam_ < kContextClips && held_.size() < kMostHeld;
  return waits ? Result<>{} : pass_on(kContextClips);
}

Result<> Seams::pass_on(std::size_t keep) {
  if (since_seam_) flaws_.merge(Window{held_, two_muxers_}.join());
  if (since_seam_ >= keep) since_seam_.reset();
  for (; held_.size() > keep; held_.pop_front()) {
    if (auto visited = visit_(held_.front()); !visited) return visited;
  }
  return {};
}

}  // namespace mixcast
