#include "origin/export/open_gop.h"

#include <fmt/format.h>

namespace mixcast {
namespace {

using Syntax = ElementaryStream::Syntax;

// As the digits 0 and 1, without the emulation prevention bytes.
std::string bits_of(ByteView nal) {
  std::string bits;
  for (std::size_t i = 0; i < nal.size(); ++i) {
    if (i < 2 || nal[i] != 3 || nal[i - 1] != 0 || nal[i - 2] != 0) bits += fmt::format("{:08b}", nal[i]);
  }
  return bits;
}

Bytes nal_of(std::string bits) {
  bits.resize((bits.rfind('1') / 8 + 1) * 8, '0');
  Bytes nal;
  for (std::size_t at = 0; at < bits.size(); at += 8) {
    const auto byte = static_cast<std::uint8_t>(std::stoi(bits.substr(at, 8), nullptr, 2));
    if (byte <= 3 && nal.size() >= 2 && nal.end()[-1] == 0 && nal.end()[-2] == 0) nal.push_back(3);
    nal.push_back(byte);
  }
  return nal;
}

// Exponential-Golomb.
std::string code_of(unsigned number) {
  const std::string digits = fmt::format("{:b}", number + 1);
  return std::string(digits.size() - 1, '0') + digits;
}

// H.264, 7.3.2.1.1: pic_order_cnt_type becomes 1, whose slices are those of type 2, but which has an offset.
// That is lower than any count with which the next encoder can begin.
Bytes with_low_order_counts(ByteView sps) {
  constexpr unsigned kBelowZero = 40'000;
  std::string bits = bits_of(sps);
  std::size_t at = 32;
  const auto next_code = [&] {
    const std::size_t size = 2 * (bits.find('1', at) - at) + 1;
    return bits.substr(std::exchange(at, at + size), size);
  };
  next_code();  // Its id.
  if (next_code() == code_of(3)) ++at;
  next_code();  // The bit depths.
  next_code();
  at += 2;
  next_code();  // The size of frame_num.
  return nal_of(
      bits.replace(at, code_of(2).size(),
                   code_of(1) + "1" + code_of(0) + code_of(2 * kBelowZero) + code_of(1) + code_of(3)));
}

}  // namespace

std::vector<ByteView> parts_of(ByteView picture) {
  std::vector<ByteView> parts;
  for (auto code = find_start_code(picture); code;) {
    const std::size_t begin = *code + kStartCodeBytes;
    code = find_start_code(picture, begin);
    ByteView part = picture.first(code.value_or(picture.size())).subspan(begin);
    while (!part.empty() && part.back() == 0) part = part.first(part.size() - 1);
    if (!part.empty()) parts.push_back(part);
  }
  return parts;
}

bool begins_open_gop(const Splitter::Unit& keyframe) {
  const auto is_cra = [](ByteView nal) { return nal[0] >> 1 == 21; };
  const auto is_closed_gop = [](ByteView part) {
    return part[0] == 0xb8 && part.size() > 4 && (part[4] & 0x40) != 0;
  };
  if (keyframe.stream().syntax() == Syntax::kH264) return !keyframe.idr;
  if (keyframe.stream().syntax() == Syntax::kHevc)
    return std::ranges::any_of(parts_of(keyframe.bytes), is_cra);
  return std::ranges::none_of(parts_of(keyframe.bytes), is_closed_gop);
}

void lead_into_open_gop(std::span<Splitter::Unit> opening) {
  constexpr std::array<std::uint8_t, 5> kEndOfSequence{0, 0, 1, 36 << 1, 1};
  const Syntax syntax = opening.front().stream().syntax();
  if (syntax == Syntax::kHevc) std::ranges::copy(kEndOfSequence, std::back_inserter(opening.back().bytes));
  if (syntax != Syntax::kH264) return;
  Bytes picture;
  for (const ByteView nal : parts_of(opening.front().bytes)) {
    picture.insert(picture.end(), {0, 0, 0, 1});
    const bool is_sps = Nal{false, nal}.role() == Nal::Role::kSps;
    std::ranges::copy(is_sps ? with_low_order_counts(nal) : Bytes{nal.begin(), nal.end()},
                      std::back_inserter(picture));
  }
  opening.front().bytes = std::move(picture);
}

}  // namespace mixcast
