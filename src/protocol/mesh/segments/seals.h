#pragma once

#include "protocol/mesh/segments/layout.h"

// A *seal* proves that a row is one that the origin dealt, before its segment can be verified.
//
// The dealt rows are the leaves of a Merkle tree, and the origin signs the root. So a viewer checks one
// signature for a segment, however many rows it passes on, and a few hashes for each. A seal is:
//
//   the leaf's position | the signature | the siblings on the way from the leaf to the root
//
// The root has position 1, and the children of p have 2p and 2p + 1. Nodes are cut to 8 bytes, since every
// packet carries them. Each hash covers the header and the position, so to forge one row takes 2^64 hashes.
// It would spoil one segment, and never be played: the body has a signature of its own.
//
// A sealed row travels without its coefficients. They follow from its position.
namespace mixcast {

using TreeNode = std::array<std::uint8_t, wire::kTreeNodeBytes>;

// What all the seals of one segment have in common.
struct SignedRoot {
  TreeNode root{};
  Signature signature{};

  bool operator==(const SignedRoot&) const = default;
};

struct SealedRow {
  wire::Lane lane = 0;
  Bytes seal;
  Bytes row;
};

struct Seals {
  SignedRoot root;
  std::vector<SealedRow> rows;  // One for each packet dealt.
};

[[nodiscard]] Seals seal_rows(const Channel& channel, const EventKey& key, const wire::SegmentHeader& header,
                              const Body& body);
// The same without the key, for one who has had any of the segment's seals.
[[nodiscard]] Seals seal_rows(const Channel& channel, const Signature& signature, const Body& body);

// A sealed packet as it came, with its coefficients put back, in `buffer`. None if it is not of its header's
// deal.
[[nodiscard]] std::optional<wire::Coded> with_coefficients(const Channel& channel, wire::Coded packet,
                                                           ByteSpan buffer);
// Where the seal of such a packet leads.
[[nodiscard]] SignedRoot root_of(const Crypto& crypto, const wire::Coded& packet, int blocks);
[[nodiscard]] bool is_authentic(const Channel& channel, const wire::SegmentHeader& header,
                                const SignedRoot& root);

}  // namespace mixcast
