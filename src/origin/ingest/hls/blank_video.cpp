#include "origin/ingest/hls/blank_video.h"

#include <fmt/format.h>

#include <bit>
#include <string>

#include "media/cargo.h"

namespace mixcast::ingest::hls {
namespace {

// Each NAL unit's first byte (H.264, table 7-1). That standard leaves type 24 to applications.
enum Header : std::uint8_t {
  kDelimiter = 0x09,
  kSps = 0x67,
  kPps = 0x68,
  kIdr = 0x65,
  kSlice = 0x41,
  kCargo = cargo::kNalHeader
};

std::string exp_golomb(unsigned value) {
  return fmt::format("{:0{}b}", value + 1, 2 * std::bit_width(value + 1) - 1);
}

// From ones and zeros. Spaces part the fields, and the stop bit is added.
Bytes packed(std::string bits) {
  std::erase(bits, ' ');
  bits += '1';
  Bytes bytes((bits.size() + 7) / 8);
  for (std::size_t at = 0; at < bits.size(); ++at) bytes[at / 8] |= (bits[at] - '0') << (7 - at % 8);
  return bytes;
}

void append_nal(Bytes& out, Header header, ByteView body) {
  out.insert(out.end(), {0, 0, 0, 1, header});
  int zeros = 0;
  for (const std::uint8_t byte : body) {
    if (zeros == 2 && byte <= 3) {
      out.push_back(3);
      zeros = 0;
    }
    out.push_back(byte);
    zeros = byte == 0 ? zeros + 1 : 0;
  }
}

void append_keyframe(Bytes& out, unsigned blocks, unsigned cropped_pairs) {
  // Baseline at level 4; id; 4 bits of frame number; pictures in order; one reference; no gaps; one block
  // wide.
  const std::string head = "01000010 11000000 00101000 1 1 011 010 0 1";
  append_nal(out, kSps,
             packed(head + exp_golomb(blocks - 1) + "1 1 1 1 1 1" + exp_golomb(cropped_pairs) + "0"));
  append_nal(out, kPps, packed("1 1 0 0 1 1 1 0 00 1 1 1 0 0 0"));
  std::string slice = "1 0001000 1 0000 1 0 0 1";
  for (unsigned block = 0; block < blocks; ++block)
    slice += "00100 1 1 1";  // Predicted flat, with no residue.
  append_nal(out, kIdr, packed(slice));
}

}  // namespace

Bytes blank_picture(int height, int since_keyframe, ByteView cargo) {
  const auto rows = static_cast<unsigned>(std::max(height, 16));
  const unsigned blocks = (rows + 15) / 16;
  Bytes out;
  append_nal(out, kDelimiter, packed("111"));
  if (since_keyframe == 0)
    append_keyframe(out, blocks, (16 * blocks - rows) / 2);
  else  // All blocks are skipped.
    append_nal(out, kSlice,
               packed(fmt::format("1 00110 1 {:04b} 0 0 0 1 {}", since_keyframe % 16, exp_golomb(blocks))));
  Bytes body{cargo.begin(), cargo.end()};
  body.push_back(0x80);
  append_nal(out, kCargo, body);
  return out;
}

}  // namespace mixcast::ingest::hls
