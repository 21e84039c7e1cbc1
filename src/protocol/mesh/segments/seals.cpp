#include "protocol/mesh/segments/seals.h"

namespace mixcast {
namespace {

// By rung.
constexpr std::array<std::string_view, kMaxRungs + 1> kContexts{"rows",   "rows 1", "rows 2", "rows 3",
                                                                "rows 4", "rows 5", "rows 6", "rows 7"};

TreeNode hash_at(const Crypto& crypto, const wire::SegmentHeader& header, int position, ByteView content) {
  std::array<std::uint8_t, wire::kSegmentHeaderBytes + 1> place;
  Writer out{place};
  wire::write_header(out, header);
  out.u8(position);
  TreeNode node;
  Reader{crypto.hash(place, content)}.copy_to(node);
  return node;
}

TreeNode join(const Crypto& crypto, const wire::SegmentHeader& header, int position, ByteView left,
              ByteView right) {
  std::array<std::uint8_t, 2 * sizeof(TreeNode)> children;
  Writer out{children};
  out.bytes(left);
  out.bytes(right);
  return hash_at(crypto, header, position, children);
}

auto signed_bytes(const wire::SegmentHeader& header, const TreeNode& root) {
  std::array<std::uint8_t, wire::kSegmentHeaderBytes + sizeof(TreeNode)> bytes;
  Writer out{bytes};
  wire::write_header(out, header);
  out.bytes(root);
  return bytes;
}

Bytes seal_at(int position, const std::vector<TreeNode>& tree, const Signature& signature) {
  Bytes seal(wire::seal_bytes(position));
  Writer out{seal};
  out.u8(position);
  out.bytes(signature);
  for (; position > 1; position /= 2) out.bytes(tree[position ^ 1]);
  return seal;
}

wire::Lane lane_of(const wire::SegmentHeader& header, int turn) {
  return (header.first_lane + turn) % wire::kLanes;
}

Seals make_seals(const Channel& channel, const wire::SegmentHeader& header, const Body& body,
                 const auto& sign) {
  const coding::Shape shape = channel.stored_shape(header);
  const int dealt = shape.blocks + header.spares;
  const int first = first_leaf(dealt);
  std::vector<TreeNode> tree(2 * std::size_t{1} * first);
  Seals seals;
  for (int turn = 0; turn < dealt; ++turn) {
    Bytes& row = seals.rows.emplace_back(SealedRow{lane_of(header, turn), {}, Bytes(shape.row_bytes())}).row;
    body.source().systematic(turn, row);
    tree[first + turn] = hash_at(channel.crypto, header, first + turn, ByteView{row}.subspan(shape.blocks));
  }
  for (int position = first - 1; position >= 1; --position) {
    const int left = 2 * position;
    tree[position] = join(channel.crypto, header, position, tree[left], tree[left + 1]);
  }

  seals.root = {tree[1], sign(signed_bytes(header, tree[1]))};
  for (int turn = 0; turn < dealt; ++turn)
    seals.rows[turn].seal = seal_at(first + turn, tree, seals.root.signature);
  return seals;
}

}  // namespace

Seals seal_rows(const Channel& channel, const EventKey& key, const wire::SegmentHeader& header,
                const Body& body) {
  return make_seals(channel, header, body,
                    [&](ByteView root) { return channel.crypto.sign(key, kContexts[channel.rung], root); });
}

Seals seal_rows(const Channel& channel, const Signature& signature, const Body& body) {
  return make_seals(channel, body.header(), body, [&](ByteView) { return signature; });
}

std::optional<wire::Coded> with_coefficients(const Channel& channel, wire::Coded packet, ByteSpan buffer) {
  const coding::Shape shape = channel.stored_shape(packet.header);
  const int dealt = shape.blocks + packet.header.spares;
  const int turn = packet.seal.front() - first_leaf(dealt);
  if (turn < 0 || turn >= dealt || packet.lane != lane_of(packet.header, turn) ||
      packet.row.size() != shape.block_bytes) {
    return std::nullopt;
  }
  coding::systematic_factors(turn, buffer.first(shape.blocks));
  copy_bytes(packet.row, buffer.subspan(shape.blocks));
  packet.row = buffer.first(shape.row_bytes());
  return packet;
}

SignedRoot root_of(const Crypto& crypto, const wire::Coded& packet, int blocks) {
  Reader in{packet.seal};
  int position = in.u8();
  SignedRoot found{.root = hash_at(crypto, packet.header, position, packet.row.subspan(blocks))};
  in.copy_to(found.signature);
  for (; position > 1; position /= 2) {
    const ByteView sibling = in.bytes(sizeof(TreeNode));
    found.root = position % 2 == 0 ? join(crypto, packet.header, position / 2, found.root, sibling)
                                   : join(crypto, packet.header, position / 2, sibling, found.root);
  }
  return found;
}

bool is_authentic(const Channel& channel, const wire::SegmentHeader& header, const SignedRoot& root) {
  return channel.crypto.verify(channel.id, kContexts[channel.rung], signed_bytes(header, root.root),
                               root.signature);
}

}  // namespace mixcast
