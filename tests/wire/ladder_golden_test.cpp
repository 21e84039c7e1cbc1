// The bytes of a ladder's messages. golden_test.cpp says how to change them.
#include <gtest/gtest.h>

#include "base/crypto/hex.h"
#include "protocol/mesh/ladder/packer.h"
#include "protocol/mesh/ladder/piece_note.h"
#include "protocol/mesh/segments/layout.h"
#include "protocol/tracking/messages.h"

namespace mixcast {
namespace {

// Without the zeros that pad it. Reading the bytes and writing them again must change nothing.
std::string hex_of(const tracking::Message& message) {
  std::array<std::uint8_t, kMaxDatagram> buffer{};
  std::array<std::uint8_t, kMaxDatagram> again{};
  const ByteView bytes = ByteView{buffer}.first(tracking::encode({}, message, buffer));
  const auto read = tracking::decode({}, bytes);
  EXPECT_TRUE(read && tracking::encode({}, *read, again) == bytes.size() && again == buffer);
  const std::string hex = to_hex(bytes);
  return hex.substr(0, hex.find_last_not_of('0') / 2 * 2 + 2);
}

Level level() {
  return {.ladder{{"720p", 720}, {"audio", 0}},
          .rungs{{.rate = Rate::kbps(2500), .price = Rate::kbps(4000), .carriers = 0.25, .admitted = 0.5},
                 {.rate = Rate::kbps(140), .price = Level::kUnaffordable, .live = false}}};
}

constexpr std::string_view kLevel =
    "02"
    "d0020437323070"
    "000005617564696f"
    "c4090000a00f00000040008001"
    "8c00000000ca9a3b0000ffff";

void expect_part(const tracking::Message& message, std::string_view part) {
  const std::string hex = hex_of(message);
  EXPECT_NE(hex.find(part), std::string::npos) << hex;
}

TEST(LadderBytes, TheLevel) {
  expect_part(tracking::Reply{.level = level()}, kLevel);
  expect_part(tracking::Announce{.signed_claim = tracking::SignedClaim{{.level = level()}}}, kLevel);
}

TEST(LadderBytes, AViewersPlace) {
  const RungPresence place{.watched = 2, .carried = 4, .ceiling = 1, .lacking = true, .measured = true};
  tracking::Request request{.presence = {.ladder = place}};
  request.sought = 3;
  expect_part(request, "0302040105");
}

TEST(LadderBytes, TheCensus) {
  const RungCensus rung{.viewers = 1,
                        .carriers = 2,
                        .lacking = 3,
                        .climbing = 4,
                        .limited = 5,
                        .measured = 6,
                        .upload = Rate::kbps(7),
                        .carried = Rate::kbps(8)};
  expect_part(
      tracking::Status{.audience = AudienceSummary{.ladder = {{rung}, {Rate::kbps(9), Rate::kbps(10)}}}},
      "010100000002000000030000000400000005000000060000000700000008000000090000000a");
}

TEST(LadderBytes, ASignedPiece) {
  Packer packer{false};
  packer.add({}, {.id = 0x0105, .born = EventTime{1s}, .keyframe = true}, {2, {0xa1, 0xa2}});
  packer.add({}, {.id = 0x0106, .born = EventTime{1001ms}}, {1, {0xa3}, true});
  const Segment piece = packer.poll({}).value_or(Segment{});
  EXPECT_EQ(to_hex(piece.media), "a1a2a3020000000100fa0005010000000002");

  const EventKey key = real_crypto().event_key({});
  const wire::SegmentHeader header{.id = 7, .size = static_cast<std::uint16_t>(piece.size), .keyframe = true};
  const Body body = Body::sign({real_crypto(), key.channel, false, 2}, key, header, piece, {});
  EXPECT_EQ(sha256_hex(body.whole()).substr(0, 16), "2ed7d7eca70bfa07");
}

TEST(LadderBytes, APieceNote) {
  EXPECT_EQ(to_hex(PieceNote{2, 7, 0x0107, Rate{0x030201}, {0xa1}}.encode()),
            "0207000000000007010000000001020300a1");
}

}  // namespace
}  // namespace mixcast
