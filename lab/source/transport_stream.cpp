#include "lab/source/transport_stream.h"

#include <fmt/format.h>

#include <bit>
#include <boost/crc.hpp>

#include "base/random.h"

namespace mixcast::lab {
namespace {

constexpr int kPatPid = 0;
constexpr int kPmtPid = 0x1000;
constexpr int kVideoPid = 0x100;
constexpr std::size_t kCrcBytes = 4;

void append_big_endian(Bytes& out, std::uint64_t value, int width) {
  for (int shift = 8 * (width - 1); shift >= 0; shift -= 8) out.push_back(value >> shift);
}

// CRC-32/MPEG-2 of all from `from` on.
void append_crc(Bytes& out, std::size_t from) {
  boost::crc_optimal<32, 0x04c11db7, 0xffffffff> crc;
  crc.process_bytes(out.data() + from, out.size() - from);
  append_big_endian(out, crc.checksum(), kCrcBytes);
}

Bytes pat_of(int programs) {
  Bytes pat{0x00, 0xb0, static_cast<std::uint8_t>(9 + 4 * programs), 0, 1, 0xc1, 0, 0};
  for (int program = 0; program < programs; ++program) {
    append_big_endian(pat, program + 1, 2);
    append_big_endian(pat, 0xe000 | (kPmtPid + program), 2);
  }
  return pat;
}

// Its one stream is H.264.
Bytes pmt_of(std::uint8_t program) {
  return {0x02, 0xb0, 18,   0,    static_cast<std::uint8_t>(program + 1),
          0xc1, 0,    0,    0xe1, program,
          0xf0, 0,    0x1b, 0xe1, program,
          0xf0, 0};
}

// Exp-Golomb codes.
std::string golomb(std::initializer_list<int> numbers) {
  std::string bits;
  for (const unsigned number : numbers)
    bits += fmt::format("{:0{}b}", number + 1, 2 * std::bit_width(number + 1) - 1);
  return bits;
}

// H.264's SPS and PPS for a square picture, and the beginning of an IDR slice.
Bytes keyframe_headers(int height) {
  const int blocks = (height + 15) / 16;
  std::string bits = golomb({0, 0, 2, 1}) + "0" + golomb({blocks - 1, blocks - 1}) + "111" +
                     golomb({0, 0, 0, (16 * blocks - height) / 2}) + "01";
  bits.resize((bits.size() + 7) / 8 * 8, '0');
  Bytes bytes{0, 0, 0, 1, 0x67, 66, 0, 42};
  for (std::size_t at = 0; at < bits.size(); at += 8)
    bytes.push_back(std::stoi(bits.substr(at, 8), nullptr, 2));
  for (const int byte : {0, 0, 0, 1, 0x68, 0xce, 0x38, 0x80, 0, 0, 0, 1, 0x65, 0x88, 0x84})
    bytes.push_back(byte);
  return bytes;
}

class Muxer {
 public:
  Muxer(int programs, std::uint64_t seed, Ladder ladder)
      : ladder_(std::move(ladder)), programs_(programs), random_(seed) {}

  void add(const Frame& frame) {
    const std::size_t end = out_.size() + frame.size;
    program_ = std::max(frame.rung - kTopRung, 0);
    if (frame.begins_group()) {
      table(kPatPid, pat_of(programs_));
      for (int program = 0; program < programs_; ++program) table(kPmtPid + program, pmt_of(program));
      ++table_count_;
    }
    const std::size_t begin = out_.size();
    begin_picture(frame);
    for (noise_until(end - kCrcBytes); out_.size() < end - kCrcBytes; noise_until(end - kCrcBytes)) {
      header(kVideoPid + program_, 0x10 | (video_counts_[program_]++ % 16), false);
    }
    append_crc(out_, begin);
  }
  Bytes take() { return std::move(out_); }

 private:
  void header(int pid, int flags, bool unit_start) {
    out_.push_back(0x47);
    append_big_endian(out_, pid | (unit_start ? 0x4000 : 0), 2);
    out_.push_back(flags);
  }

  void table(int pid, ByteView section) {
    const std::size_t end = out_.size() + kTsPacketBytes;
    header(pid, 0x10 | (table_count_ % 16), true);
    out_.push_back(0);
    out_.insert(out_.end(), section.begin(), section.end());
    append_crc(out_, out_.size() - section.size());
    out_.resize(end, 0xff);
  }

  // An adaptation field with the random access flag, and a PES header with the time stamp.
  void begin_picture(const Frame& frame) {
    header(kVideoPid + program_, 0x30 | (video_counts_[program_]++ % 16), true);
    append_big_endian(out_, frame.keyframe ? 0x0140 : 0x0100, 2);
    out_.insert(out_.end(), {0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5});
    const std::uint64_t pts = (frame.due - frame.queued).count() * 9 / 100;
    append_big_endian(
        out_, 0x21'0001'0001 | (pts >> 30 & 7) << 33 | (pts >> 15 & 0x7fff) << 17 | (pts & 0x7fff) << 1, 5);
    // Readers find a ladder's pictures by their slices.
    if (height() != 0)
      std::ranges::copy(frame.keyframe ? keyframe_headers(height()) : Bytes{0, 0, 0, 1, 0x41, 0x9a},
                        std::back_inserter(out_));
  }

  [[nodiscard]] int height() const { return ladder_.empty() ? 0 : ladder_[program_].height; }

  // Stops early at the end of the packet. Odd bytes hold no start code, which could change the height.
  void noise_until(std::size_t end) {
    while (out_.size() < end && out_.size() % kTsPacketBytes != 0)
      out_.push_back(random_.next() | (height() != 0 ? 1 : 0));
  }

  Ladder ladder_;
  int programs_;
  int program_ = 0;  // Of the frame that is being written.
  Random random_;
  Bytes out_;
  int table_count_ = 0;
  std::array<int, kMaxRungs> video_counts_{};
};

}  // namespace

Bytes render_stream(std::span<const Frame> frames, std::uint64_t seed, const Ladder& ladder) {
  int programs = 1;
  for (const Frame& frame : frames) programs = std::max<int>(programs, frame.rung);
  Muxer muxer(programs, seed, ladder);
  for (const Frame& frame : frames) muxer.add(frame);
  return muxer.take();
}

Bytes version_of(ByteView packets, Rung rung) {
  Bytes out;
  for (; !packets.empty(); packets = packets.subspan(kTsPacketBytes)) {
    const int pid = (packets[1] & 0x1f) << 8 | packets[2];
    if (pid != kPatPid && pid != kPmtPid && pid != kVideoPid + rung - kTopRung) continue;
    const std::size_t begin = out.size();
    out.insert(out.end(), packets.begin(), packets.begin() + (pid == kPatPid ? 5 : kTsPacketBytes));
    out[begin + 2] = 0;  // The low byte of all three of the first program's PIDs.
    if (pid != kPatPid) continue;
    std::ranges::copy(pat_of(1), std::back_inserter(out));
    append_crc(out, begin + 5);
    out.resize(begin + kTsPacketBytes, 0xff);
  }
  return out;
}

}  // namespace mixcast::lab
