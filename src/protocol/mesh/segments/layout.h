#pragma once

#include <memory>

#include "base/crypto/crypto.h"
#include "base/rung.h"
#include "base/segment.h"
#include "protocol/coding/generation.h"
#include "protocol/link/links.h"
#include "protocol/mesh/segments/piece.h"
#include "protocol/tracking/receipt.h"
#include "protocol/transport/transport.h"
#include "protocol/wire/codec.h"

// How a segment becomes blocks, and its packets are dealt over the lanes. What is coded is the segment's
// *body*:
//
//   birth | stream rate | media | zeros | signature
//
// The signature covers the header and all the rest, so the manifest needs no message of its own.
//
// The mesh may carry the media *packed*, under a header with the packed size. What is signed, and what leaves
// the mesh by HTTP, is always the plain body.
namespace mixcast {

inline constexpr std::size_t kManifestBytes = 8 + 4;
inline constexpr std::size_t kBodyOverhead = kManifestBytes + sizeof(Signature);
inline constexpr std::size_t kTokenBytes = 16;  // Of a simulated segment's media.
// For a row and its seal.
inline constexpr std::size_t kRoomForRow = kMaxPlaintext - wire::kStampBytes - wire::kCodedOverhead;
inline constexpr std::size_t kMaxRowBytes = kRoomForRow - sizeof(Signature);
// Small rows fit the datagrams of every transport, unless they are sealed.
inline constexpr std::size_t kSmallRowBytes = kRoomForRow - (kMaxDatagram - kLeastDatagram);
static_assert(coding::kMaxBlocks * (kSmallRowBytes - coding::kMaxBlocks) >= UINT16_MAX + kBodyOverhead);

// Of the smallest tree of seals that has so many leaves.
constexpr int first_leaf(int leaves) {
  return static_cast<int>(std::bit_ceil(static_cast<unsigned>(leaves)));
}

// A row holds it with its coefficients, or else with a seal.
constexpr std::size_t largest_block(int blocks, int spares) {
  return std::min(kMaxRowBytes - blocks, kRoomForRow - wire::seal_bytes(first_leaf(blocks + spares)));
}
static_assert(coding::kMaxBlocks * largest_block(coding::kMaxBlocks, wire::kMaxSpares) >=
              UINT16_MAX + kBodyOverhead);
static_assert(kMaxSegmentBytes <= UINT16_MAX);

// A typical coded packet as the uplink sees it.
inline constexpr int kPacketBytes = 1400;

// What seals add, for a frame of 7 blocks, whose coefficients then stay behind.
inline constexpr double kSealCost = 1 + double{wire::seal_bytes(first_leaf(7)) - 7} / kPacketBytes;

// What one lane takes of an uplink: its share of the stream, with headers and coefficients, and of each
// segment's manifest and odd packet.
constexpr Rate lane_rate(Rate stream, Duration segment_interval) {
  return Rate::kbps((stream.to_kbps() * 1.065 + Rate::of(120, segment_interval).to_kbps()) / wire::kLanes);
}

// The fewest blocks that fit in datagrams, all of one length.
[[nodiscard]] coding::Shape shape_of(const wire::SegmentHeader& header);
[[nodiscard]] int packets_dealt(const wire::SegmentHeader& header);

// Whose signatures count, and whether bodies hold their media. Simulated ones are just manifest, a
// token that stands for the media, and signature, spread over the true number of blocks, so that coding and
// verification run unchanged on a few bytes.
struct Channel {
  const Crypto& crypto;
  ChannelId id{};
  bool omit_media = false;
  Rung rung = kWholeStream;  // Signatures cover it, so no piece passes for one of another rung.

  [[nodiscard]] Channel in(Rung other) const { return {crypto, id, omit_media, other}; }
  [[nodiscard]] std::size_t stored_media_bytes(const wire::SegmentHeader& header) const {
    return omit_media
               ? std::min<std::size_t>(header.size, rung == kWholeStream ? kTokenBytes : kSimulatedPieceBytes)
               : header.size;
  }
  [[nodiscard]] coding::Shape stored_shape(const wire::SegmentHeader& header) const;
  // For its header: packed, if that is shorter.
  [[nodiscard]] std::size_t coded_size(const Segment& segment) const;
};

// A body whose signature is known to hold. It never changes, so copies share their bytes.
class Body {
 public:
  // The header has the segment's size, or its coded_size().
  static Body sign(const Channel& channel, const EventKey& key, const wire::SegmentHeader& header,
                   const Segment& segment, const Dealing& dealing);
  static std::optional<Body> verify(const Channel& channel, const wire::SegmentHeader& header,
                                    const coding::Generation& rows);
  // Reads what whole() gave.
  static std::optional<Body> read(const Channel& channel, Reader& in);

  // The plain body behind a header, which tells its length.
  [[nodiscard]] ByteView whole() const;
  // As the mesh has it.
  [[nodiscard]] wire::SegmentHeader header() const;
  // Of its plain media, with a piece's index.
  [[nodiscard]] std::size_t size() const;
  [[nodiscard]] EventTime born() const;
  // How much older it is than that.
  [[nodiscard]] Duration waited() const;
  [[nodiscard]] Rate stream_rate() const;
  [[nodiscard]] Headroom headroom() const;
  // The segments just before it were never pushed, so nobody should wait for them.
  [[nodiscard]] bool resumes() const;
  // Whole TS packets. A piece's index is no part of them.
  [[nodiscard]] ByteView media() const;
  [[nodiscard]] Rung rung() const;
  // The segments that it holds a version of. Without a ladder, that is just itself.
  [[nodiscard]] PieceIndex index() const;
  [[nodiscard]] const Receipt& receipt() const;
  [[nodiscard]] coding::Source source() const;

 private:
  struct Contents;

  explicit Body(std::shared_ptr<const Contents> contents) : contents_(std::move(contents)) {}
  static std::optional<Body> from_blocks(const Channel& channel, const wire::SegmentHeader& header,
                                         ByteView blocks);

  std::shared_ptr<const Contents> contents_;
};

}  // namespace mixcast
