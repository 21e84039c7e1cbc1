#include "protocol/link/noise.h"

#include <gtest/gtest.h>

#include "base/crypto/hex.h"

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
            "82b6b034e186650783bbf9749e1d59224984e062a0a78a9f4bd0bee73907174625fd0dc49b9baf65db33ce1a02b7fb96"
            "c0b3d4be6437772d945e5ffffeea4a639468d1d5c4a66622acacde0d52cf38b72457e6af908b7ffe6d36688a20e08c81"
            "5d3201");

  Session forth{dialer.finish(offer, answer.reply, answerer.self()).value()};
  EXPECT_EQ(next_message(forth), "4605040000d69bc628710ead32beb221c7dcaf0c0dff8c2ffced6720");
  EXPECT_EQ(next_message(forth), "46050401009de428787d3c518e7292d5ba251bd610cea92d4b122acd");
  Session back{answer.keys};
  EXPECT_EQ(next_message(back), "4302010000354f96700d11d754bfd855ed0f06f585d7a5ed4ddbfb41");
  EXPECT_EQ(next_message(back), "43020101007e5fc7d42fe296f2b923e4665a45dbcc13ab9f6fe1e4fa");
}

// The value is from OpenSSL.
TEST(Noise, TwoBrowsersSealWithChaCha) {
  Session session{{.send = all(1)}, true};
  next_message(session);
  EXPECT_EQ(next_message(session), "400000010020535370e9bbf3a4ceb599b2c308ced580a82183c10e4b");
}

}  // namespace
}  // namespace mixcast::linking
