#include "media/pes_buffer.h"

#include <bitstream/mpeg/pes.h>

#include <utility>

namespace mixcast {
namespace {

bool has_options(const Bytes& header) {
  const int stream = pes_get_streamid(header.data());
  return stream != PES_STREAM_ID_PADDING && stream != PES_STREAM_ID_PRIVATE_2;
}

// As far as its first bytes tell.
std::size_t size_of(const Bytes& header) {
  if (header.size() < PES_HEADER_SIZE || !has_options(header)) return PES_HEADER_SIZE;
  return PES_HEADER_SIZE_NOPTS +
         (header.size() < PES_HEADER_SIZE_NOPTS ? 0 : pes_get_headerlength(header.data()));
}

std::optional<PesBuffer::Stamps> stamps_in(const Bytes& header) {
  if (header.size() < PES_HEADER_SIZE_PTS || !pes_has_pts(header.data())) return std::nullopt;
  const auto pts = static_cast<std::int64_t>(pes_get_pts(header.data()));
  const bool has_dts = header.size() >= PES_HEADER_SIZE_PTSDTS && pes_has_dts(header.data());
  return PesBuffer::Stamps{pts, has_dts ? static_cast<std::int64_t>(pes_get_dts(header.data())) : pts};
}

}  // namespace

ByteView PesBuffer::add(const TsPacket& packet, PacketIndex index) {
  ByteView payload = packet.payload();
  if (payload.empty()) {
    flag_ahead_ |= packet.random_access();
    return {};
  }
  if (packet.starts_unit()) {
    state_ = State::kHeader;
    pes_packet_ = index;
    header_.clear();
    label_ = {.flagged = std::exchange(flag_ahead_, false) || packet.random_access()};
    has_payload_ = false;
  }
  if (state_ == State::kHeader) payload = read_header(payload);
  if (state_ != State::kPayload) return {};
  // Some muxers fill the last packet up behind the payload. Others let a large picture's length overflow.
  if (left_ && *left_ < payload.size()) {
    if (std::ranges::all_of(payload.subspan(*left_), [](int byte) { return byte == 0xff; })) {
      payload = payload.first(*left_);
    } else {
      left_.reset();
    }
  }
  if (payload.empty()) return {};
  if (left_) *left_ -= payload.size();
  const Fragment fragment{.packet = index,
                          .pes_packet = pes_packet_,
                          .offset = static_cast<std::uint8_t>(payload.data() - packet.bytes().data()),
                          .size = static_cast<std::uint8_t>(payload.size()),
                          .begins_pes = !std::exchange(has_payload_, true)};
  parts_.push_back({fragment, taken_ + bytes_.size(), label_});
  bytes_.insert(bytes_.end(), payload.begin(), payload.end());
  return payload;
}

ByteView PesBuffer::read_header(ByteView payload) {
  for (; !payload.empty() && header_.size() < size_of(header_); payload = payload.subspan(1))
    header_.push_back(payload[0]);
  if (header_.size() < size_of(header_)) return {};
  const bool is_media =
      pes_validate(header_.data()) && pes_get_streamid(header_.data()) != PES_STREAM_ID_PADDING;
  state_ = is_media ? State::kPayload : State::kOutside;
  label_.stamps = stamps_in(header_);
  const std::size_t size = PES_HEADER_SIZE + pes_get_length(header_.data());
  left_ = size >= header_.size() ? std::optional{size - header_.size()} : std::nullopt;
  return payload;
}

void PesBuffer::take(std::size_t count, AccessUnit& unit) {
  unit.bytes.assign(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(count));
  unit.fragments.clear();
  for (std::size_t left = count; const Part& part : parts_) {
    if (left == 0) break;
    Fragment& fragment = unit.fragments.emplace_back(part.fragment);
    fragment.size = std::min<std::size_t>(fragment.size, left);
    left -= fragment.size;
  }
  drop(count);
}

void PesBuffer::drop(std::size_t count) {
  bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(count));
  taken_ += count;
  while (!parts_.empty() && parts_.front().position + parts_.front().fragment.size <= taken_)
    parts_.pop_front();
  if (parts_.empty() || parts_.front().position == taken_) return;
  Part& rest = parts_.front();
  const std::size_t gone = taken_ - std::exchange(rest.position, taken_);
  rest.fragment.offset += gone;
  rest.fragment.size -= gone;
  rest.fragment.begins_pes = false;
}

PesBuffer::Label PesBuffer::claim_label() {
  const Label label = label_at(0);
  claimed_ = fragment_at(0).pes_packet;
  return label;
}

PesBuffer::Label PesBuffer::label_at(std::size_t offset) const {
  const Part& part = part_at(offset);
  return part.fragment.pes_packet == claimed_ ? Label{} : part.label;
}

bool PesBuffer::begins_pes(std::size_t offset) const {
  const Part& part = part_at(offset);
  return part.fragment.begins_pes && part.position == taken_ + offset;
}

std::optional<PacketIndex> PesBuffer::announcing_pes(const std::optional<Stamps>& last) const {
  const bool announces =
      state_ == State::kPayload && pes_packet_ != claimed_ && label_.stamps && label_.stamps != last;
  return state_ == State::kHeader || announces ? std::optional{pes_packet_} : std::nullopt;
}

const PesBuffer::Part& PesBuffer::part_at(std::size_t offset) const {
  MIXCAST_CHECK(offset < bytes_.size());
  return *std::prev(std::ranges::upper_bound(parts_, taken_ + offset, {}, &Part::position));
}

}  // namespace mixcast
