#pragma once

#include <deque>
#include <map>

#include "base/random.h"
#include "tests/support/coded_clip.h"
#include "tests/support/packets.h"

// Sends a clip in the many ways that RTMP, FLV and Enhanced RTMP allow. It shares no code with the remuxer.
namespace mixcast::testing {

inline Bytes big_endian(std::uint64_t value, int width) {
  Bytes bytes;
  while (width-- > 0) bytes.push_back(static_cast<std::uint8_t>(value >> 8 * width));
  return bytes;
}

inline int nal_type(const Bytes& nal, bool hevc) { return hevc ? nal[0] >> 1 : nal[0] & 31; }

inline bool is_set(const Bytes& nal, bool hevc) {
  const int type = nal_type(nal, hevc);
  return hevc ? type >= 32 && type <= 34 : type == 7 || type == 8;
}

// Without delimiters.
inline std::vector<Bytes> nals_of(const Bytes& annex_b, bool hevc) {
  const Bytes code{0, 0, 1};
  std::vector<Bytes> nals;
  for (auto at = std::ranges::search(annex_b, code).begin(); at != annex_b.end();) {
    const auto next = std::search(at + 3, annex_b.end(), code.begin(), code.end());
    Bytes nal{std::exchange(at, next) + 3, next};
    while (nal.back() == 0) nal.pop_back();
    if (nal_type(nal, hevc) != (hevc ? 35 : 9)) nals.push_back(nal);
  }
  return nals;
}

struct FlvTag {
  std::uint8_t type = 0;
  std::int64_t ms = 0;
  Bytes body;
};

// Each track carries the same frames.
class FlvPacker {
 public:
  FlvPacker(bool hevc, Random& random) : hevc_(hevc), random_(random) {}

  [[nodiscard]] int video_tracks() const { return video_tracks_; }
  [[nodiscard]] int audio_tracks() const { return audio_tracks_; }

  std::vector<FlvTag> pack(const CodedClip& clip) {
    add(8, 0, 0, false, {0x11, 0x88});  // AAC-LC, 48 kHz, mono.
    for (const CodedFrame& frame : clip.video) add_picture(frame);
    for (const CodedFrame& frame : clip.audio)
      add(8, frame.dts / 90, 1, false, {frame.bytes.begin() + 7, frame.bytes.end()});
    std::ranges::stable_sort(tags_, {}, &FlvTag::ms);
    return tags_;
  }

 private:
  [[nodiscard]] Bytes config() const {
    Bytes record = hevc_ ? Bytes(21, 1) : Bytes{1, 100, 0, 31};
    record.push_back(0xfc | (length_bytes_ - 1));
    if (hevc_) record.push_back(3);
    for (const Bytes& set : sets_) {
      const Bytes count = hevc_ ? big_endian(nal_type(set, true) << 16 | 1, 3) : Bytes{1};
      record = join({record, count, big_endian(set.size(), 2), set});
    }
    return record;
  }

  void add_picture(const CodedFrame& frame) {
    const std::int64_t ms = frame.dts / 90;
    std::vector<Bytes> sets;
    std::vector<Bytes> nals;
    for (const Bytes& nal : nals_of(frame.bytes, hevc_)) (is_set(nal, hevc_) ? sets : nals).push_back(nal);
    const bool changed = !sets.empty() && sets != sets_;
    const bool in_header = changed && (sets_.empty() || random_.chance(0.5));
    if (changed) sets_ = sets;
    if (in_header) add(9, ms, 0, true, config());
    if ((changed && !in_header) || repeats_sets_) nals.insert(nals.begin(), sets.begin(), sets.end());
    Bytes data;
    for (const Bytes& nal : nals) {
      data = join({data, big_endian(nal.size(), length_bytes_), nal});
      if (&nal != &nals.back() && !random_.chance(split_chance_)) continue;
      add(9, ms, 1, frame.keyframe, join({big_endian(frame.pts / 90 - ms, 3), std::exchange(data, {})}));
    }
  }

  // `kind` is 0 for a sequence header, and 1 for a frame.
  void add(std::uint8_t type, std::int64_t ms, std::uint8_t kind, bool keyframe, const Bytes& data) {
    const bool video = type == 9;
    const int frame_type = keyframe ? 0x10 : 0x20;
    const int enhanced = video ? 0x80 | frame_type : 0x90;
    const Bytes video_fourcc = hevc_ ? Bytes{'h', 'v', 'c', '1'} : Bytes{'a', 'v', 'c', '1'};
    const Bytes fourcc = video ? video_fourcc : Bytes{'m', 'p', '4', 'a'};
    if (enhances_first_) {
      const bool modified = random_.chance(0.2);
      const Bytes head =
          modified ? join({big_endian(enhanced | 7, 1), {2, 0, 0, 9, kind}}) : big_endian(enhanced | kind, 1);
      tags_.push_back({type, ms, join({head, fourcc, data})});
    } else {
      const int video_head = frame_type | (hevc_ ? 12 : 7);
      tags_.push_back(
          {type, ms,
           join(
               {big_endian(video ? video_head : 0xaf, 1), {kind}, Bytes(video && kind == 0 ? 3 : 0), data})});
    }
    const Bytes head = join({big_endian(enhanced | (video ? 6 : 5), 1),
                             big_endian(shares_tags_ ? 0x10 | kind : kind, 1), fourcc});
    add_further_tracks({type, ms, head}, video ? video_tracks_ : audio_tracks_, data);
  }

  void add_further_tracks(const FlvTag& head, int tracks, const Bytes& data) {
    for (int track = 1; track < tracks; ++track) {
      if (track == 1 || !shares_tags_) tags_.push_back(head);
      tags_.back().body = join(
          {tags_.back().body, big_endian(track, 1), big_endian(data.size(), shares_tags_ ? 3 : 0), data});
    }
  }

  bool hevc_;
  Random& random_;
  int video_tracks_ = 1 + static_cast<int>(random_.below(3));
  int audio_tracks_ = 1 + static_cast<int>(random_.below(3));
  int length_bytes_ = random_.chance(0.3) ? 2 : 4;
  bool enhances_first_ = random_.chance(0.4);
  bool shares_tags_ = random_.chance(0.5);
  bool repeats_sets_ = random_.chance(0.3);
  double split_chance_ = random_.below(3) / 2.0;  // After each NAL unit.
  std::vector<Bytes> sets_;
  std::vector<FlvTag> tags_;
};

class ChunkPacker {
 public:
  ChunkPacker(std::uint32_t first_ms, Random& random) : first_ms_(first_ms), random_(random) {}

  // The chunks of audio and of video interleave.
  Bytes pack(const std::vector<FlvTag>& tags) {
    for (const FlvTag& tag : tags) {
      if (random_.chance(0.02)) change_chunk_size();
      Channel& channel = tag.type == 9 ? video_ : audio_;
      send(channel, 1);
      cut(channel, tag);
      send(channel, 0.7);
    }
    change_chunk_size();
    return out_;
  }

 private:
  struct Channel {
    std::uint32_t id = 0;
    std::optional<std::uint32_t> timestamp;
    std::uint32_t step = 0;
    std::size_t size = 0;
    std::deque<Bytes> chunks;
  };

  static Bytes basic_header(int format, std::uint32_t id) {
    if (id < 64) return big_endian(format << 6 | id, 1);
    if (id < 320) return big_endian(format << 14 | (id - 64), 2);
    return big_endian((format << 6 | 1) << 16 | (id - 64) % 256 << 8 | (id - 64) / 256, 3);
  }

  int shortest_format(const Channel& channel, std::uint32_t timestamp, std::size_t size) {
    if (!channel.timestamp || !random_.chance(abbreviates_)) return 0;
    if (size != channel.size) return 1;
    return timestamp - *channel.timestamp == channel.step ? 3 : 2;
  }

  void cut(Channel& channel, const FlvTag& tag) {
    const auto timestamp = static_cast<std::uint32_t>(first_ms_ + tag.ms);
    const int format = shortest_format(channel, timestamp, tag.body.size());
    channel.step = timestamp - (format == 0 ? 0 : channel.timestamp.value_or(0));
    channel.timestamp = timestamp;
    channel.size = tag.body.size();
    Bytes fields = join({big_endian(std::min(channel.step, 0xffffffU), 3),
                         big_endian(channel.size, 3),
                         {tag.type, 1, 0, 0, 0}});
    fields.resize(std::array{11, 7, 3, 0}.at(format));
    const Bytes extended = big_endian(channel.step, channel.step >= 0xffffff ? 4 : 0);
    const Bytes further = join({basic_header(3, channel.id), repeats_extended_ ? extended : Bytes{}});
    Bytes header = format == 3 ? further : join({basic_header(format, channel.id), fields, extended});
    for (ByteView rest = tag.body; !rest.empty(); header = further) {
      const ByteView part = rest.first(std::min(rest.size(), chunk_size_));
      channel.chunks.push_back(join({header, {part.begin(), part.end()}}));
      rest = rest.subspan(part.size());
    }
  }

  void send(Channel& channel, double goes_on) {
    for (; !channel.chunks.empty() && random_.chance(goes_on); channel.chunks.pop_front())
      out_.insert(out_.end(), channel.chunks.front().begin(), channel.chunks.front().end());
  }

  void change_chunk_size() {
    const std::size_t size = 1 + random_.below(random_.chance(0.5) ? 200 : 70'000);
    Channel control{2};
    cut(control, {1, 0, big_endian(size, 4)});
    for (Channel* each : {&video_, &audio_, &control}) send(*each, 1);
    chunk_size_ = size;
  }

  std::uint32_t first_ms_;
  Random& random_;
  bool repeats_extended_ = random_.chance(0.5);
  double abbreviates_ = random_.below(3) / 2.0;
  std::size_t chunk_size_ = 128;
  Channel video_{3 + random_.below(random_.chance(0.5) ? 60 : 600)};
  Channel audio_{video_.id + 1};
  Bytes out_;
};

}  // namespace mixcast::testing
