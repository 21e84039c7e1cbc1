#include "protocol/mesh/segments/layout.h"

namespace mixcast {
namespace {

// In the stream rate's field, whose lowest bits say nothing.
constexpr std::uint32_t kResumes = 1U << 31;
constexpr std::uint32_t kHeadroomBits = Headroom::kMostSteps;
constexpr std::uint32_t kHedging = kHeadroomBits + 1;
constexpr std::uint32_t kRateBits = ~(kResumes | kHeadroomBits | kHedging);
// Below the byte that says how long the segment has waited.
constexpr int kBirthBits = 56;
constexpr std::uint64_t kBirthMask = (std::uint64_t{1} << kBirthBits) - 1;

Signed kind_of(const wire::SegmentHeader& header) {
  return header.size == 0 ? Signed::kEnd : Signed::kSegment;
}

std::size_t divide_up(std::size_t total, std::size_t parts) { return (total + parts - 1) / parts; }

}  // namespace

coding::Shape shape_of(const wire::SegmentHeader& header) {
  const std::size_t body = header.size + kBodyOverhead;
  auto blocks = static_cast<int>(divide_up(body, kMaxRowBytes));
  while (blocks * largest_block(blocks, header.spares) < body) ++blocks;
  while (header.small_rows && blocks * (kSmallRowBytes - blocks) < body) ++blocks;
  return {blocks, divide_up(body, blocks)};
}

int packets_dealt(const wire::SegmentHeader& header) { return shape_of(header).blocks + header.spares; }

coding::Shape Channel::stored_shape(const wire::SegmentHeader& header) const {
  coding::Shape shape = shape_of(header);
  if (omit_media) shape.block_bytes = divide_up(stored_media_bytes(header) + kBodyOverhead, shape.blocks);
  return shape;
}

Body::Body(const Channel& channel, const wire::SegmentHeader& header)
    : shape_(channel.stored_shape(header)),
      media_bytes_(channel.stored_media_bytes(header)),
      rung_(channel.rung),
      bytes_(wire::kSegmentHeaderBytes + shape_.total_bytes() + coding::kMinRowBytes) {
  Writer out{bytes_};
  wire::write_header(out, header);
}

Body Body::sign(const Channel& channel, const EventKey& key, const wire::SegmentHeader& header,
                const Segment& segment, const Dealing& dealing) {
  Body body{channel, header};
  MIXCAST_CHECK(segment.media.size() == body.media_bytes_ || (channel.omit_media && segment.media.empty()));
  Writer out{body.blocks()};
  out.u64(std::uint64_t{dealing.waited_steps} << kBirthBits |
          (segment.born.time_since_epoch().count() & kBirthMask));
  out.u32((dealing.stream_rate.bits_per_second & kRateBits) | (dealing.resumes ? kResumes : 0) |
          dealing.headroom.steps | (dealing.headroom.hedging ? kHedging : 0));
  out.bytes(segment.media);
  std::ranges::copy(sign_receipt(channel.crypto, key, body.receipt(channel.crypto), kind_of(header)),
                    body.blocks().last(sizeof(Signature)).begin());
  return body;
}

std::optional<Body> Body::verify(const Channel& channel, const wire::SegmentHeader& header,
                                 const coding::Generation& rows) {
  Body body{channel, header};
  rows.solve(body.blocks());
  return body.is_signed(channel) ? std::optional{std::move(body)} : std::nullopt;
}

std::optional<Body> Body::read(const Channel& channel, Reader& in) {
  Body body{channel, wire::read_header(in)};
  in.copy_to(body.blocks());
  return in.ok() && body.is_signed(channel) ? std::optional{std::move(body)} : std::nullopt;
}

bool Body::is_signed(const Channel& channel) const {
  return is_authentic(channel.crypto, channel.id, receipt(channel.crypto), kind_of(header()));
}

Receipt Body::receipt(const Crypto& crypto) const {
  const bool is_piece = rung_ != kWholeStream && media_bytes_ > 0;
  const ByteView rung{&rung_, rung_ != kWholeStream ? 1U : 0U};
  Receipt receipt{is_piece ? index().end() - 1 : header().id, born(),
                  crypto.hash(whole().first(whole().size() - sizeof(Signature)), rung)};
  copy_bytes(whole().last(sizeof(Signature)), receipt.signature);
  return receipt;
}

wire::SegmentHeader Body::header() const {
  Reader in{bytes_};
  return wire::read_header(in);
}

EventTime Body::born() const {
  return EventTime{Duration{static_cast<std::int64_t>(birth_field() & kBirthMask)}};
}

Duration Body::waited() const {
  return static_cast<int>(birth_field() >> kBirthBits) * Dealing::kWaitingStep;
}

Rate Body::stream_rate() const { return {rate_field() & kRateBits}; }

Headroom Body::headroom() const {
  return {static_cast<std::uint8_t>(rate_field() & kHeadroomBits), (rate_field() & kHedging) != 0};
}

bool Body::resumes() const { return (rate_field() & kResumes) != 0; }

std::uint64_t Body::birth_field() const {
  return Reader{ByteView{bytes_}.subspan(wire::kSegmentHeaderBytes)}.u64();
}

std::uint32_t Body::rate_field() const {
  return Reader{ByteView{bytes_}.subspan(wire::kSegmentHeaderBytes + 8)}.u32();
}

ByteView Body::media() const {
  if (rung_ == kWholeStream || media_bytes_ == 0) return payload();
  return payload().first(media_bytes_ - std::min(PieceIndex::bytes_for(payload().back()), media_bytes_));
}

PieceIndex Body::index() const {
  return rung_ == kWholeStream ? PieceIndex{header().id, {{.size = header().size}}}
                               : PieceIndex::read(payload());
}

ByteView Body::payload() const {
  return ByteView{bytes_}.subspan(wire::kSegmentHeaderBytes + kManifestBytes, media_bytes_);
}

ByteSpan Body::blocks() { return ByteSpan{bytes_}.subspan(wire::kSegmentHeaderBytes, shape_.total_bytes()); }

ByteView Body::whole() const {
  return ByteView{bytes_}.first(wire::kSegmentHeaderBytes + shape_.total_bytes());
}

}  // namespace mixcast
