#include "base/crypto/crypto.h"

#include <gtest/gtest.h>

#include "base/crypto/aes_gcm.h"
#include "lab/stand_in_crypto.h"

namespace mixcast {
namespace {

// What the protocol relies on, and so what the stand-in must share with the real thing.
struct Primitives : testing::TestWithParam<bool> {
  const Crypto& crypto = GetParam() ? real_crypto() : lab::stand_in_crypto();
};

TEST_P(Primitives, ASignatureHoldsForOneKeyContextAndMessage) {
  const EventKey key = crypto.event_key({1});
  Bytes message(45, 7);
  const Signature signature = crypto.sign(key, "manifest", message);

  EXPECT_TRUE(crypto.verify(key.channel, "manifest", message, signature));
  EXPECT_FALSE(crypto.verify(crypto.event_key({2}).channel, "manifest", message, signature));
  EXPECT_FALSE(crypto.verify(key.channel, "time", message, signature));
  for (std::uint8_t& byte : message) {
    byte ^= 0x80;
    EXPECT_FALSE(crypto.verify(key.channel, "manifest", message, signature));
    byte ^= 0x80;
  }
}

TEST_P(Primitives, AContextCannotBorrowFromTheMessage) {
  const EventKey key = crypto.event_key({1});
  EXPECT_FALSE(crypto.verify(key.channel, "a", bytes_of("bc"), crypto.sign(key, "ab", bytes_of("c"))));
}

TEST_P(Primitives, BothSidesGetTheSameSecret) {
  const Key ann = crypto.derive({}, "ann");
  const Key bob = crypto.derive({}, "bob");
  EXPECT_EQ(crypto.shared_secret(ann, crypto.public_key(bob)).value(),
            crypto.shared_secret(bob, crypto.public_key(ann)));
  EXPECT_NE(crypto.shared_secret(ann, crypto.public_key(bob)),
            crypto.shared_secret(ann, crypto.public_key(ann)));
}

TEST_P(Primitives, ABoxOpensWithItsKeyAndNonceOnly) {
  Bytes box(40, 7);
  crypto.seal({1}, 5, {}, box);
  const auto opens = [&](Bytes copy, const Key& key, std::uint64_t nonce) {
    return crypto.open(key, nonce, {}, copy);
  };

  EXPECT_FALSE(opens(box, {2}, 5));
  EXPECT_FALSE(opens(box, {1}, 6));
  EXPECT_FALSE(opens(Bytes(15), {1}, 5));
  ASSERT_TRUE(crypto.open({1}, 5, {}, box));
  EXPECT_EQ(Bytes(box.begin(), box.begin() + 24), Bytes(24, 7));
}

TEST(AesGcm, HostsWithAndWithoutAesInstructionsUnderstandEachOther) {
  for (std::size_t size = 0; size < 1500; ++size) {
    const Bytes empty(size + sizeof(Tag), 7);
    const std::uint64_t nonce = size * 0x0102030405060708;
    Bytes ours = empty;
    Bytes theirs = empty;
    aes_gcm().seal({1}, nonce, bytes_of("header"), ours);
    portable_aes_gcm().seal({1}, nonce, bytes_of("header"), theirs);

    ASSERT_EQ(ours, theirs);
    ASSERT_FALSE(portable_aes_gcm().open({1}, nonce, bytes_of("Header"), theirs));
    ASSERT_TRUE(portable_aes_gcm().open({1}, nonce, bytes_of("header"), ours));
    ASSERT_TRUE(std::equal(empty.begin(), empty.end() - sizeof(Tag), ours.begin()));
  }
}

INSTANTIATE_TEST_SUITE_P(Both, Primitives, testing::Bool(),
                         [](const auto& info) { return info.param ? "Real" : "StandIn"; });

}  // namespace
}  // namespace mixcast
