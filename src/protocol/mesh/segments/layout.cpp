#include "protocol/mesh/segments/layout.h"

#include <cstring>

#include "media/ts_packet.h"
#include "media/ts_packing.h"

namespace mixcast {
namespace {

// In the stream rate's field, whose lowest bits say nothing.
constexpr std::uint32_t kResumes = 1U << 31;
constexpr std::uint32_t kHeadroomBits = Headroom::kMostSteps;
constexpr std::uint32_t kHedging = kHeadroomBits + 1;
constexpr std::uint32_t kPacked = 2 * kHedging;
constexpr std::uint32_t kRateBits = ~(kResumes | kHeadroomBits | kHedging | kPacked);
// Below the byte that says how long the segment has waited.
constexpr int kBirthBits = 56;
constexpr std::uint64_t kBirthMask = (std::uint64_t{1} << kBirthBits) - 1;

Signed kind_of(const wire::SegmentHeader& header) {
  return header.size == 0 ? Signed::kEnd : Signed::kSegment;
}

std::size_t divide_up(std::size_t total, std::size_t parts) { return (total + parts - 1) / parts; }

// A packed token begins with the plain size, as packed media does.
constexpr std::size_t kSizeBytes = 2;

// What pack_ts() makes of pictures without stuffing or filler, such as the lab's. Real streams lose more.
std::size_t simulated_packed_size(std::size_t size) { return size - 4 * (size / kTsPacketBytes) + 10; }

std::uint32_t rate_field_in(ByteView blocks) { return Reader{blocks.subspan(8)}.u32(); }

// A header and its blocks.
class Layout {
 public:
  Layout(const Channel& channel, const wire::SegmentHeader& header)
      : header_(header),
        shape_(channel.stored_shape(header)),
        media_bytes_(channel.stored_media_bytes(header)),
        bytes_(wire::kSegmentHeaderBytes + shape_.total_bytes() + coding::kMinRowBytes) {
    Writer out{bytes_};
    wire::write_header(out, header);
  }

  // With the manifest and the signature of other blocks.
  Layout(const Channel& channel, const wire::SegmentHeader& header, ByteView other, ByteView media)
      : Layout(channel, header) {
    Writer out{blocks()};
    out.bytes(other.first(kManifestBytes));
    out.bytes(media);
    copy_bytes(other.last(sizeof(Signature)), blocks().last(sizeof(Signature)));
  }

  [[nodiscard]] const wire::SegmentHeader& header() const { return header_; }
  [[nodiscard]] ByteView whole() const {
    return ByteView{bytes_}.first(bytes_.size() - coding::kMinRowBytes);
  }
  [[nodiscard]] ByteView blocks() const { return whole().subspan(wire::kSegmentHeaderBytes); }
  [[nodiscard]] ByteSpan blocks() {
    return ByteSpan{bytes_}.subspan(wire::kSegmentHeaderBytes, shape_.total_bytes());
  }
  [[nodiscard]] ByteView payload() const { return blocks().subspan(kManifestBytes, media_bytes_); }
  [[nodiscard]] coding::Source source() const { return {shape_, blocks().data()}; }
  [[nodiscard]] std::uint64_t birth_field() const { return Reader{blocks()}.u64(); }
  [[nodiscard]] std::uint32_t rate_field() const { return rate_field_in(blocks()); }

 private:
  wire::SegmentHeader header_;
  coding::Shape shape_;
  std::size_t media_bytes_;
  Bytes bytes_;  // It ends with the space that the coder may read past the blocks.
};

wire::SegmentHeader with_size(wire::SegmentHeader header, std::size_t size) {
  header.size = static_cast<std::uint16_t>(size);
  return header;
}

// None if it is to stay plain.
std::optional<Layout> packed(const Channel& channel, const Layout& plain) {
  if ((plain.rate_field() & kPacked) == 0) return std::nullopt;
  Bytes media = channel.omit_media ? Bytes(kSizeBytes + plain.payload().size()) : pack_ts(plain.payload());
  const std::size_t size = channel.omit_media ? simulated_packed_size(plain.header().size) : media.size();
  if (size >= plain.header().size) return std::nullopt;
  if (channel.omit_media) {
    Writer out{media};
    out.u16(plain.header().size);
    out.bytes(plain.payload());
  }
  return Layout{channel, with_size(plain.header(), size), plain.blocks(), media};
}

std::optional<Layout> unpacked(const Channel& channel, const wire::SegmentHeader& header, ByteView blocks) {
  Reader in{blocks.subspan(kManifestBytes)};
  if (channel.omit_media) {
    const wire::SegmentHeader plain = with_size(header, in.u16());
    const ByteView token = in.bytes(channel.stored_media_bytes(plain));
    return in.ok() ? std::optional{Layout{channel, plain, blocks, token}} : std::nullopt;
  }
  const auto media = unpack_ts(in.bytes(header.size));
  if (!media) return std::nullopt;
  return Layout{channel, with_size(header, media->size()), blocks, *media};
}

Receipt receipt_of(const Channel& channel, const Layout& plain) {
  const bool is_piece = channel.rung != kWholeStream && !plain.payload().empty();
  const ByteView rung{&channel.rung, channel.rung != kWholeStream ? 1U : 0U};
  const ByteView whole = plain.whole();
  Receipt receipt{is_piece ? PieceIndex::read(plain.payload()).end() - 1 : plain.header().id,
                  EventTime{Duration{static_cast<std::int64_t>(plain.birth_field() & kBirthMask)}},
                  channel.crypto.hash(whole.first(whole.size() - sizeof(Signature)), rung)};
  copy_bytes(whole.last(sizeof(Signature)), receipt.signature);
  return receipt;
}

}  // namespace

struct Body::Contents {
  // None unless the event's key has signed it.
  static std::optional<Body> checked(const Channel& channel, Layout plain) {
    const Receipt receipt = receipt_of(channel, plain);
    if (!is_authentic(channel.crypto, channel.id, receipt, kind_of(plain.header()))) return std::nullopt;
    return of(channel, std::move(plain), receipt);
  }

  static Body of(const Channel& channel, Layout plain, const Receipt& receipt) {
    auto coded = packed(channel, plain);
    return Body{std::make_shared<Contents>(
        Contents{std::move(plain), std::move(coded), receipt, channel.rung, channel.id, &channel.crypto})};
  }

  [[nodiscard]] const Layout& coded() const { return packed_form ? *packed_form : plain; }
  [[nodiscard]] bool is_coded_as(const wire::SegmentHeader& header, ByteView blocks) const {
    return coded().header() == header &&
           std::memcmp(coded().blocks().data(), blocks.data(), blocks.size()) == 0;
  }

  Layout plain;
  std::optional<Layout> packed_form;
  Receipt receipt;
  Rung rung;
  ChannelId signer;
  const Crypto* judge;
};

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
  if (!omit_media) return shape;
  const std::size_t body = stored_media_bytes(header) + kSizeBytes + kBodyOverhead;
  return {shape.blocks, std::min(shape.block_bytes, divide_up(body, shape.blocks))};
}

std::size_t Channel::coded_size(const Segment& segment) const {
  return std::min(segment.size,
                  omit_media ? simulated_packed_size(segment.size) : pack_ts(segment.media).size());
}

Body Body::sign(const Channel& channel, const EventKey& key, const wire::SegmentHeader& header,
                const Segment& segment, const Dealing& dealing) {
  const bool packs = header.size < segment.size;
  Layout plain{channel, packs ? with_size(header, segment.size) : header};
  MIXCAST_CHECK(segment.media.size() == plain.payload().size() ||
                (channel.omit_media && segment.media.empty()));
  Writer out{plain.blocks()};
  out.u64(std::uint64_t{dealing.waited_steps} << kBirthBits |
          (segment.born.time_since_epoch().count() & kBirthMask));
  out.u32((dealing.stream_rate.bits_per_second & kRateBits) | (dealing.resumes ? kResumes : 0) |
          dealing.headroom.steps | (dealing.headroom.hedging ? kHedging : 0) | (packs ? kPacked : 0));
  out.bytes(segment.media);
  Receipt receipt = receipt_of(channel, plain);
  receipt.signature = sign_receipt(channel.crypto, key, receipt, kind_of(header));
  copy_bytes(receipt.signature, plain.blocks().last(sizeof(Signature)));
  Body body = Contents::of(channel, std::move(plain), receipt);
  MIXCAST_CHECK(body.header() == header);
  return body;
}

std::optional<Body> Body::verify(const Channel& channel, const wire::SegmentHeader& header,
                                 const coding::Generation& rows) {
  Layout coded{channel, header};
  rows.solve(coded.blocks());
  if (!channel.omit_media) return from_blocks(channel, header, coded.blocks());

  // The thousands of hosts on a simulator's thread share one copy of each body, and one check.
  thread_local std::array<std::array<std::shared_ptr<const Contents>, 256>, kMaxRungs + 1> recent;
  auto& known = recent[channel.rung][header.id % recent[0].size()];
  if (known && known->judge == &channel.crypto && known->signer == channel.id &&
      known->is_coded_as(header, coded.blocks()))
    return Body{known};
  auto body = from_blocks(channel, header, coded.blocks());
  if (body) known = body->contents_;
  return body;
}

// The signature says nothing of how the media was packed. Whoever took another packing for the origin's would
// poison all others with it, so only that one passes.
std::optional<Body> Body::from_blocks(const Channel& channel, const wire::SegmentHeader& header,
                                      ByteView blocks) {
  auto plain = (rate_field_in(blocks) & kPacked) != 0
                   ? unpacked(channel, header, blocks)
                   : Layout{channel, header, blocks,
                            blocks.subspan(kManifestBytes, channel.stored_media_bytes(header))};
  auto body = plain ? Contents::checked(channel, std::move(*plain)) : std::nullopt;
  return body && body->contents_->is_coded_as(header, blocks) ? body : std::nullopt;
}

std::optional<Body> Body::read(const Channel& channel, Reader& in) {
  Layout plain{channel, wire::read_header(in)};
  in.copy_to(plain.blocks());
  return in.ok() ? Contents::checked(channel, std::move(plain)) : std::nullopt;
}

ByteView Body::whole() const { return contents_->plain.whole(); }

wire::SegmentHeader Body::header() const { return contents_->coded().header(); }

std::size_t Body::size() const { return contents_->plain.header().size; }

EventTime Body::born() const { return contents_->receipt.born; }

Duration Body::waited() const {
  return static_cast<int>(contents_->plain.birth_field() >> kBirthBits) * Dealing::kWaitingStep;
}

Rate Body::stream_rate() const { return {contents_->plain.rate_field() & kRateBits}; }

Headroom Body::headroom() const {
  const std::uint32_t field = contents_->plain.rate_field();
  return {static_cast<std::uint8_t>(field & kHeadroomBits), (field & kHedging) != 0};
}

bool Body::resumes() const { return (contents_->plain.rate_field() & kResumes) != 0; }

ByteView Body::media() const {
  const ByteView payload = contents_->plain.payload();
  if (rung() == kWholeStream || payload.empty()) return payload;
  return payload.first(payload.size() - std::min(PieceIndex::bytes_for(payload.back()), payload.size()));
}

Rung Body::rung() const { return contents_->rung; }

PieceIndex Body::index() const {
  return rung() == kWholeStream ? PieceIndex{header().id, {{.size = size()}}}
                                : PieceIndex::read(contents_->plain.payload());
}

const Receipt& Body::receipt() const { return contents_->receipt; }

coding::Source Body::source() const { return contents_->coded().source(); }

}  // namespace mixcast
