#include "media/nal.h"

#include <array>
#include <cstring>

namespace mixcast {
namespace {

using Header = Nal::Header;
using Role = Nal::Role;

constexpr unsigned kRecoveryPoint = 6;
constexpr unsigned kHighestId = 255;
constexpr std::int64_t kLongestSide = 32'768;

// Reads a NAL unit's payload without its emulation prevention bytes. Past the end it yields zeros.
class BitReader {
 public:
  explicit BitReader(ByteView bytes) : rest_(bytes) {}

  unsigned bits(int count) {
    unsigned value = 0;
    for (; count > 0; --count) {
      if (left_ == 0) load();
      value = value << 1 | (byte_ >> --left_ & 1);
    }
    return value;
  }
  void skip(std::size_t count) {
    for (; count > 0 && ok_; --count) bits(1);
  }
  // Exponential-Golomb codes.
  unsigned number() {
    int zeros = 0;
    while (ok_ && bits(1) == 0) ok_ = ok_ && ++zeros < 32;
    return ok_ ? (1U << zeros) - 1 + bits(zeros) : 0;
  }
  std::int64_t signed_number() {
    const std::int64_t code = number();
    return code % 2 == 1 ? (code + 1) / 2 : -code / 2;
  }
  void skip_numbers(unsigned count) {
    for (; count > 0 && ok_; --count) number();
  }
  [[nodiscard]] bool ok() const { return ok_; }

 private:
  void load() {
    if (zeros_ >= 2 && !rest_.empty() && rest_[0] == 3) {
      rest_ = rest_.subspan(1);
      zeros_ = 0;
    }
    ok_ = ok_ && !rest_.empty();
    byte_ = ok_ ? rest_[0] : 0;
    rest_ = rest_.subspan(ok_ ? 1 : 0);
    zeros_ = byte_ == 0 ? zeros_ + 1 : 0;
    left_ = 8;
  }

  ByteView rest_;
  unsigned byte_ = 0;
  int left_ = 0;
  int zeros_ = 0;
  bool ok_ = true;
};

std::size_t header_bytes(const Nal& nal) { return nal.hevc ? 2 : 1; }
int type_of(const Nal& nal) { return nal.hevc ? nal.bytes[0] >> 1 & 0x3f : nal.bytes[0] & 0x1f; }

struct Size {
  std::int64_t width = 0;
  std::int64_t height = 0;
};

// Both standards count the margins in chroma samples, and H.264 in lines of a field.
void crop(BitReader& in, Size size, unsigned chroma, int fields, VideoFormat& format) {
  if (in.bits(1) != 0) {
    for (int side = 0; side < 2; ++side)
      size.width -= std::int64_t{in.number()} * (chroma == 1 || chroma == 2 ? 2 : 1);
    for (int side = 0; side < 2; ++side)
      size.height -= std::int64_t{in.number()} * (chroma == 1 ? 2 : 1) * fields;
  }
  format.width = static_cast<int>(std::clamp<std::int64_t>(size.width, 0, kLongestSide));
  format.height = static_cast<int>(std::clamp<std::int64_t>(size.height, 0, kLongestSide));
}

void skip_scaling_lists(BitReader& in, int lists) {
  for (int list = 0; list < lists; ++list) {
    if (in.bits(1) == 0) continue;
    std::int64_t scale = 8;
    for (int left = list < 6 ? 16 : 64; left > 0 && scale != 0; --left)
      scale = (scale + in.signed_number()) & 255;
  }
}

// H.264, 7.3.2.1.1.
Header read_h264_sps(BitReader& in) {
  constexpr std::array kProfilesWithChromaFormat{100, 110, 122, 244, 44,  83, 86,
                                                 118, 128, 138, 139, 134, 135};
  VideoFormat format;
  for (int* field : {&format.profile, &format.constraints, &format.level})
    *field = static_cast<int>(in.bits(8));
  const unsigned id = in.number();
  unsigned chroma = 1;
  if (std::ranges::count(kProfilesWithChromaFormat, format.profile) > 0) {
    chroma = in.number();
    in.skip(chroma == 3 ? 1 : 0);
    in.skip_numbers(2);  // Bit depths.
    in.skip(1);
    if (in.bits(1) != 0) skip_scaling_lists(in, chroma == 3 ? 12 : 8);
  }
  in.skip_numbers(1);
  if (const unsigned order_count_type = in.number(); order_count_type == 0) {
    in.skip_numbers(1);
  } else if (order_count_type == 1) {
    in.skip(1);
    in.skip_numbers(2);
    in.skip_numbers(in.number());
  }
  in.skip_numbers(1);
  in.skip(1);
  const Size macroblocks{in.number() + std::int64_t{1}, in.number() + std::int64_t{1}};
  const int fields = in.bits(1) != 0 ? 1 : 2;
  in.skip(fields);
  crop(in, {16 * macroblocks.width, 16 * macroblocks.height * fields}, chroma, fields, format);
  return {.id = id, .format = format};
}

// H.265, 7.3.2.2.1.
Header read_hevc_sps(BitReader& in) {
  VideoFormat format;
  const unsigned vps = in.bits(4);
  const unsigned sub_layers = in.bits(3);
  in.skip(4);
  format.profile = static_cast<int>(in.bits(5));
  in.skip(80);
  format.level = static_cast<int>(in.bits(8));
  std::size_t sub_layer_bits = sub_layers > 0 ? 2 * (8 - sub_layers) : 0;
  for (unsigned layer = 0; layer < sub_layers; ++layer) {
    sub_layer_bits += 88 * in.bits(1);
    sub_layer_bits += 8 * in.bits(1);
  }
  in.skip(sub_layer_bits);
  const unsigned id = in.number();
  const unsigned chroma = in.number();
  in.skip(chroma == 3 ? 1 : 0);
  const Size size{in.number(), in.number()};
  crop(in, size, chroma, 1, format);
  return {id, vps, format};
}

Header read_slice_header(const Nal& slice, BitReader& in) {
  if (slice.hevc) {
    in.skip(slice.is_idr() ? 2 : 1);
  } else {
    in.skip_numbers(2);
  }
  return {.parent = in.number()};
}

Role h264_role(int type) {
  switch (type) {
    case 1:
    case 2:
    case 5:
      return Role::kSlice;
    case 6:
      return Role::kSei;
    case 7:
      return Role::kSps;
    case 8:
      return Role::kPps;
    case 9:
      return Role::kDelimiter;
    default:
      return Role::kOther;
  }
}

Role hevc_role(int type) {
  switch (type) {
    case 32:
      return Role::kVps;
    case 33:
      return Role::kSps;
    case 34:
      return Role::kPps;
    case 35:
      return Role::kDelimiter;
    case 39:
      return Role::kSei;
    default:
      return type < 32 ? Role::kSlice : Role::kOther;
  }
}

}  // namespace

Role Nal::role() const {
  if (bytes.size() <= header_bytes(*this) || (bytes[0] & 0x80) != 0) return Role::kOther;
  if (!hevc) return h264_role(type_of(*this));
  const bool in_base_layer = (bytes[0] & 1) == 0 && bytes[1] >> 3 == 0;
  return in_base_layer ? hevc_role(type_of(*this)) : Role::kOther;
}

bool Nal::is_idr() const {
  return role() == Role::kSlice && (hevc ? type_of(*this) / 8 == 2 : type_of(*this) == 5);
}

bool Nal::is_first_slice() const {
  return role() == Role::kSlice && (bytes[header_bytes(*this)] & 0x80) != 0;
}

bool Nal::has_recovery_point() const {
  if (role() != Role::kSei) return false;
  BitReader in{bytes.subspan(header_bytes(*this))};
  const auto sum_of_bytes = [&] {
    std::size_t sum = 0;
    for (unsigned byte = 255; byte == 255; sum += byte) byte = in.bits(8);
    return sum;
  };
  while (in.ok()) {
    if (sum_of_bytes() == kRecoveryPoint) return true;
    in.skip(8 * sum_of_bytes());
  }
  return false;
}

std::optional<Header> Nal::header() const {
  if (role() == Role::kOther) return std::nullopt;
  BitReader in{bytes.subspan(header_bytes(*this))};
  Header header;
  switch (role()) {
    case Role::kVps:
      header.id = in.bits(4);
      break;
    case Role::kSps:
      header = hevc ? read_hevc_sps(in) : read_h264_sps(in);
      break;
    case Role::kPps:
      header = {.id = in.number(), .parent = in.number()};
      break;
    case Role::kSlice:
      header = read_slice_header(*this, in);
      break;
    default:
      return std::nullopt;
  }
  if (!in.ok() || header.id > kHighestId || header.parent > kHighestId) return std::nullopt;
  return header;
}

std::optional<std::size_t> find_start_code(ByteView bytes, std::size_t from) {
  for (std::size_t at = from + 2; at < bytes.size(); ++at) {
    const void* one = std::memchr(&bytes[at], 1, bytes.size() - at);
    if (one == nullptr) break;
    at = static_cast<const std::uint8_t*>(one) - bytes.data();
    if (bytes[at - 1] == 0 && bytes[at - 2] == 0) return at - 2;
  }
  return std::nullopt;
}

}  // namespace mixcast
