#pragma once

#include <map>

#include "tests/support/coded_clip.h"
#include "tests/support/packets.h"

// Packs a clip of H.264 or HEVC with AAC in the many ways that MPEG-TS allows. It shares no code with the
// reader.
namespace mixcast::testing {

struct Packing {
  enum class Pes {
    kWhole,          // One for each picture.
    kPieces,         // Several, of which the first has the timestamps.
    kStampedPieces,  // Each has the same timestamps.
    kShifted,        // Each begins with the last bytes of the picture before.
  };
  enum class Flag { kSet, kNever, kAhead };  // The last is in a packet without payload.
  enum class Sets { kInKeyframes, kInAllPictures, kOnce };

  std::uint64_t seed = 0;
  std::uint8_t video_type = 0x1b;
  int video_pid = kVideoPid;
  int audio_pid = kSoundPid;
  int pmt_pid = kPmtPid;
  Pes pes = Pes::kWhole;
  Flag flag = Flag::kSet;
  Sets sets = Sets::kInKeyframes;  // Only H.264's can be moved.
  bool states_lengths = false;
  bool stuffs = false;       // In PES headers and adaptation fields, so that a header may span packets.
  bool repeats = false;      // Some packets come twice, and null packets between them.
  bool interleaves = false;  // The tracks alternate inside PES packets.
  int table_interval = 0;    // In packets. With 0 the tables come before each keyframe.
  int pmt_padding = 0;       // Descriptors of 100 bytes.
  bool pmt_behind_section = false;
  int audio_frames_per_pes = 1;
  int audio_pes_bytes = 0;  // If set, frames straddle PES packets of this size.
  // In ticks.
  std::int64_t audio_lead = 0;
  std::int64_t offset = 0;
  std::int64_t jitter = 0;
  bool steps_back = false;  // Now and then a DTS is 2 ms before the one that it follows.

  // Parameter sets stay in every keyframe.
  static Packing draw(std::uint64_t seed) {
    Random random{seed};
    const auto up_to = [&](int most) { return static_cast<int>(random.below(most + 1)); };
    const auto sometimes = [&](int value) { return random.chance(0.4) ? value : 0; };
    return {.seed = seed,
            .video_pid = 0x30 + 3 * up_to(2000),
            .audio_pid = 0x31 + 3 * up_to(2000),
            .pmt_pid = 0x32 + 3 * up_to(2000),
            .pes = static_cast<Pes>(up_to(3)),
            .flag = static_cast<Flag>(up_to(2)),
            .sets = static_cast<Sets>(up_to(1)),
            .states_lengths = random.chance(0.5),
            .stuffs = random.chance(0.4),
            .repeats = random.chance(0.3),
            .interleaves = random.chance(0.5),
            .table_interval = sometimes(20 + up_to(100)),
            .pmt_padding = sometimes(1 + up_to(5)),
            .pmt_behind_section = random.chance(0.3),
            .audio_frames_per_pes = 1 + up_to(7),
            .audio_pes_bytes = sometimes(100 + up_to(1500)),
            .audio_lead = up_to(36'000) - 18'000,
            .offset = random.chance(0.4) ? (std::int64_t{1} << 33) - up_to(600'000) : up_to(1 << 30),
            .jitter = sometimes(up_to(270)),
            .steps_back = random.chance(0.3)};
  }
};

class Packer {
 public:
  Packer(const CodedClip& clip, const Packing& packing)
      : how_(packing), random_(~packing.seed), video_(restamped(clip.video)), audio_(restamped(clip.audio)) {
    if (how_.sets != Packing::Sets::kInKeyframes) move_parameter_sets();
    pack_video();
    pack_audio();
    std::ranges::stable_sort(queue_, {}, &Timed::due);
    for (int count = 0; const Timed& each : std::exchange(queue_, {})) {
      if (how_.table_interval > 0 ? count++ % how_.table_interval == 0 : each.leads_keyframe)
        add_tables(each.due);
      queue_.push_back(each);
      if (how_.repeats && random_.chance(0.05)) queue_.push_back(each);
      if (how_.repeats && random_.chance(0.05)) queue_.push_back({each.due, packet(0x1fff)});
    }
  }

  struct Timed {
    std::int64_t due = 0;  // In ticks from the first packet.
    Bytes packet;
    bool leads_keyframe = false;
  };
  [[nodiscard]] const std::vector<Timed>& packets() const { return queue_; }
  [[nodiscard]] Bytes stream() const {
    Bytes all;
    for (const Timed& each : queue_) all.insert(all.end(), each.packet.begin(), each.packet.end());
    return all;
  }
  // As they were packed. Their timestamps have not wrapped.
  [[nodiscard]] const std::vector<CodedFrame>& video() const { return video_; }
  [[nodiscard]] const std::vector<CodedFrame>& audio() const { return audio_; }

 private:
  static std::uint8_t byte(std::uint64_t value) { return static_cast<std::uint8_t>(value); }
  static Bytes two(std::uint64_t value) { return {byte(value >> 8), byte(value)}; }
  static Bytes stamp(int mark, std::int64_t ticks) {
    return join({{byte(mark << 4 | (ticks >> 29 & 14) | 1)}, two(ticks >> 14 | 1), two(ticks << 1 | 1)});
  }

  std::vector<CodedFrame> restamped(std::vector<CodedFrame> frames) {
    for (std::size_t i = 0; i < frames.size(); ++i) {
      CodedFrame& frame = frames[i];
      std::int64_t shift = how_.offset + random_.below(how_.jitter + 1);
      if (how_.steps_back && i % 37 == 36) shift = frames[i - 1].dts - 180 - frame.dts;
      frame.dts += shift;
      frame.pts += shift;
    }
    return frames;
  }

  // FFmpeg writes a delimiter of six bytes, the SPS, the PPS, and the rest behind start codes of three bytes.
  void move_parameter_sets() {
    const Bytes first = video_.front().bytes;
    const Bytes code{0, 0, 1};
    auto end = first.begin() + 6;
    for (int count = 0; count < 2; ++count) end = std::search(end + 4, first.end(), code.begin(), code.end());
    const Bytes sets{first.begin() + 6, end};
    for (CodedFrame& frame : std::span{video_}.subspan(1)) {
      const auto at = frame.bytes.begin() + 6;
      if (how_.sets == Packing::Sets::kOnce && frame.keyframe) frame.bytes.erase(at, at + std::ssize(sets));
      if (how_.sets == Packing::Sets::kInAllPictures && !frame.keyframe)
        frame.bytes.insert(at, sets.begin(), sets.end());
    }
  }

  Bytes pes(std::uint8_t stream, ByteView payload, const CodedFrame* frame) {
    Bytes fields;
    if (frame != nullptr)
      fields = frame->pts == frame->dts ? stamp(2, frame->pts)
                                        : join({stamp(3, frame->pts), stamp(1, frame->dts)});
    const std::uint8_t flags = std::array{0, 0x80, 0xc0}[fields.size() / 5];
    fields.resize(fields.size() + (how_.stuffs ? random_.below(12) : 0), 0xff);
    const std::size_t length = 3 + fields.size() + payload.size();
    const bool states_length = length <= 0xffff && (how_.states_lengths || stream != 0xe0);
    return join({{0, 0, 1, stream},
                 two(states_length ? length : 0),
                 {0x80, flags, byte(fields.size())},
                 fields,
                 {payload.begin(), payload.end()}});
  }

  // `field` is the adaptation field without its length.
  void add_packet(std::int64_t due, int pid, bool starts, Bytes field, ByteView payload) {
    const int counter = (counters_[pid] += payload.empty() ? 0 : 1) & 15;
    const std::size_t spare = 184 - payload.size();
    if (field.empty()) field = {0};
    field.insert(field.begin(), byte(spare - 1));
    field.resize(spare, 0xff);
    const int control = (spare > 0 ? 0x20 : 0) | (payload.empty() ? 0 : 0x10) | counter;
    queue_.push_back({due, join({{kTsSyncByte},
                                 two(pid | (starts ? 0x4000 : 0)),
                                 {byte(control)},
                                 field,
                                 {payload.begin(), payload.end()}})});
  }

  // Its packets are due one after another, unless the tracks are interleaved.
  void add_pes(std::int64_t due, int pid, ByteView rest, Bytes field = {}) {
    std::int64_t& clock = clocks_[pid];
    clock = std::max(clock, due);
    for (bool starts = true; !rest.empty(); starts = false) {
      std::size_t room = 184 - (field.empty() ? 0 : 1 + field.size());
      if (how_.stuffs && random_.chance(starts ? 0.3 : 0.1)) room = 1 + random_.below(30);
      const std::size_t size = std::min(room, rest.size());
      add_packet(clock, pid, starts, std::exchange(field, {}), rest.first(size));
      rest = rest.subspan(size);
      if (how_.interleaves) clock += random_.below(120);
    }
  }

  void pack_video() {
    using enum Packing::Pes;
    Bytes carried;
    for (std::int64_t due = 0; const CodedFrame& frame : video_) {
      const std::size_t first = queue_.size();
      const bool shifts = how_.pes == kShifted && &frame != &video_.back();
      const auto end = frame.bytes.end() - (shifts ? random_.below(frame.bytes.size() / 2) : 0);
      const Bytes bytes =
          join({std::exchange(carried, {end, frame.bytes.end()}), {frame.bytes.begin(), end}});
      const bool flagged = frame.keyframe && how_.flag == Packing::Flag::kSet;
      if (frame.keyframe && how_.flag == Packing::Flag::kAhead)
        add_packet(std::max(due, clocks_[how_.video_pid]), how_.video_pid, false, {0x40}, {});
      const std::int64_t pcr = video_.front().dts + due - 45'000;
      Bytes field =
          join({{byte(flagged ? 0x50 : 0x10)}, two(pcr >> 17), two(pcr >> 1), two(pcr << 15 | 0x7e00)});
      for (ByteView rest = bytes; !rest.empty();) {
        const bool in_pieces = how_.pes == kPieces || how_.pes == kStampedPieces;
        const std::size_t size =
            std::min<std::size_t>(rest.size(), in_pieces ? 6 + random_.below(900) : SIZE_MAX);
        const bool stamped = rest.size() == bytes.size() || how_.pes == kStampedPieces;
        add_pes(due, how_.video_pid, pes(0xe0, rest.first(size), stamped ? &frame : nullptr),
                std::exchange(field, {}));
        rest = rest.subspan(size);
      }
      queue_[first].leads_keyframe = frame.keyframe;
      due += kTsTicksPerSecond / 30;
    }
  }

  // None is due before the first picture has begun.
  void pack_audio() {
    constexpr std::int64_t kFrameTicks = 1920;
    Bytes all;
    std::vector<std::size_t> starts;
    for (const CodedFrame& frame : audio_) {
      starts.push_back(all.size());
      all.insert(all.end(), frame.bytes.begin(), frame.bytes.end());
    }
    starts.push_back(all.size());
    for (std::size_t at = 0, end = 0; at < all.size(); at = end) {
      const std::size_t next = std::ranges::lower_bound(starts, at) - starts.begin();
      end = how_.audio_pes_bytes > 0 ? std::min(all.size(), at + how_.audio_pes_bytes)
                                     : starts[std::min(next + how_.audio_frames_per_pes, audio_.size())];
      add_pes(std::max<std::int64_t>(1, static_cast<std::int64_t>(next) * kFrameTicks - how_.audio_lead),
              how_.audio_pid,
              pes(0xc0, ByteView{all}.subspan(at, end - at), starts[next] < end ? &audio_[next] : nullptr));
    }
  }

  static Bytes section(std::uint8_t table, const Bytes& body) {
    return with_crc(join({{table}, two(0xb000 | (body.size() + 9)), {0, 1, 0xc1, 0, 0}, body}));
  }

  void add_tables(std::int64_t due) {
    Bytes padding;
    for (int count = 0; count < how_.pmt_padding; ++count)
      padding = join({padding, {0xf0, 98}, Bytes(98, 0x20)});
    const Bytes pmt = section(2, join({two(0xe000 | how_.video_pid),
                                       two(0xf000 | padding.size()),
                                       padding,  //
                                       {how_.video_type},
                                       two(0xe000 | how_.video_pid),
                                       two(0xf000),  //
                                       {0x0f},
                                       two(0xe000 | how_.audio_pid),
                                       two(0xf000)}));
    const auto add = [&](int pid, const Bytes& sections) {
      Bytes bytes = join({{0}, sections});
      bytes.resize((bytes.size() + 183) / 184 * 184, 0xff);
      for (std::size_t at = 0; at < bytes.size(); at += 184)
        add_packet(due, pid, at == 0, {}, ByteView{bytes}.subspan(at, 184));
    };
    add(kPatPid, section(0, join({{0, 1}, two(0xe000 | how_.pmt_pid)})));
    add(how_.pmt_pid, how_.pmt_behind_section ? join({section(0xc0, Bytes(150, 7)), pmt}) : pmt);
  }

  Packing how_;
  Random random_;
  std::vector<CodedFrame> video_;
  std::vector<CodedFrame> audio_;
  std::vector<Timed> queue_;
  std::map<int, int> counters_;  // By PID.
  std::map<int, std::int64_t> clocks_;
};

}  // namespace mixcast::testing
