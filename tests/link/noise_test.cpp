#include "link/noise.h"

#include <gtest/gtest.h>

#include "host/hex.h"

namespace mixcast::linking {
namespace {

constexpr std::array<std::uint8_t, 32> all(std::uint8_t byte) {
  std::array<std::uint8_t, 32> bytes{};
  bytes.fill(byte);
  return bytes;
}

std::string next_message(Session& session) {
  constexpr std::string_view kText = "mixcast";
  Bytes datagram(Header::kBytes + kText.size() + sizeof(Tag));
  std::ranges::copy(kText, datagram.begin() + Header::kBytes);
  session.seal(real_crypto(), Content::kMessage, datagram);
  return to_hex(datagram);
}

// The values are from dissononce 0.34.3, by way of noise_vector.py. Published vectors do not fit, since our
// prologue and payloads have fixed shapes.
TEST(Noise, SendsTheVeryBytesThatAnotherImplementationDoes) {
  Noise dialer{real_crypto(), all(7), all(1)};
  Noise answerer{real_crypto(), all(7), all(2)};

  const Noise::Offer offer = dialer.offer({.slot = 0x102, .generation = 3});
  EXPECT_EQ(to_hex(offer.greeting),
            "8b0b482b06582a2f2cd81758109e1bc7c9e0e2bf7d358a1b3bc9b7c91d85230b1119031b568e967a179bbd75a2ea7af4"
            "03244d8f40a7c9366cbae3688d6a723b020103");
  const Noise::Answer answer = answerer.answer(offer.greeting, {.slot = 0x405, .generation = 6}).value();
  EXPECT_EQ(to_hex(answer.reply),
            "82b6b034e186650783bbf9749e1d59224984e062a0a78a9f4bd0bee739071746aab78fc1641aa30da84cd738e870a2bc"
            "5e62ac00e12080d377b7e63472c65910e6eaede10ff27c1682446d35f58d0e5424281629989c7b7da6db81da16711be3"
            "6a4b90");

  Session forth{dialer.finish(offer, answer.reply, answerer.self()).value()};
  EXPECT_EQ(next_message(forth), "4605040000a07801dfecdbbc48bfe68d52dc00f992cf7433bd613532");
  EXPECT_EQ(next_message(forth), "460504010051f243589b2741752ff7afb4bd5feeea2ee51a530d3505");
  Session back{answer.keys};
  EXPECT_EQ(next_message(back), "4302010000019fe7cd1000164d6edbb795f07b4588960ff3a38dccaa");
  EXPECT_EQ(next_message(back), "430201010039136ec18eceab604e621080677576e18376c0b38a626b");
}

}  // namespace
}  // namespace mixcast::linking
