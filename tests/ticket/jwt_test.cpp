#include "protocol/ticket/jwt.h"

#include <gtest/gtest.h>

#include "base/crypto/base64.h"
#include "base/crypto/hex.h"

namespace mixcast::ticket {
namespace {

constexpr EventTime kNow{1'800'000'000s};
const ChannelId kChannel{7};
const EventKey kIssuer = real_crypto().event_key({1});
const std::string kAudience = fmt::format(R"("aud":"{}")", to_hex(kChannel));

std::string token(std::string_view claims, std::string_view header = R"({"alg":"EdDSA"})",
                  const EventKey& key = kIssuer) {
  const std::string body = to_base64url(bytes_of(header)) + '.' + to_base64url(bytes_of(claims));
  return body + '.' + to_base64url(real_crypto().sign_plain(key, bytes_of(body)));
}

std::string claims(std::string_view more = "") {
  return fmt::format(R"({{{},"exp":1800000060{}}})", kAudience, more);
}

auto read(std::string_view text) { return read_ticket(real_crypto(), kIssuer.channel, kChannel, text, kNow); }

std::optional<Flaw> flaw_of(std::string_view text) {
  return read(text) ? std::nullopt : std::optional{read(text).error()};
}

TEST(Jwt, ReadsWhatItWrites) {
  const Ticket ticket = read(write_ticket(real_crypto(), kIssuer, kChannel, {"ada", kNow + 1h})).value();
  EXPECT_EQ(ticket.seat, "ada");
  EXPECT_EQ(ticket.expires, kNow + 1h);
}

TEST(Jwt, TheChannelsKeyIssuesARelaysTicketWhoeverIssuesTheOthers) {
  const EventKey own = real_crypto().event_key({2});
  const auto is_good = [&](const EventKey& signer, bool relay) {
    const std::string text = write_ticket(real_crypto(), signer, own.channel, {"oslo", kNow + 1h, relay});
    return read_ticket(real_crypto(), kIssuer.channel, own.channel, text, kNow).has_value();
  };
  EXPECT_TRUE(is_good(own, true));
  EXPECT_TRUE(is_good(kIssuer, true));
  EXPECT_FALSE(is_good(own, false));
  EXPECT_FALSE(is_good(real_crypto().event_key({3}), true));
}

TEST(Jwt, TheSeatIsTheSubjectOrElseTheIdOrElseTheToken) {
  EXPECT_EQ(read(token(claims(R"(,"sub":"ada","jti":"1")"))).value().seat, "ada");
  EXPECT_EQ(read(token(claims(R"(,"sub":42)"))).value().seat, "42");
  EXPECT_EQ(read(token(claims(R"(,"jti":"1")"))).value().seat, "1");
  EXPECT_EQ(read(token(claims())).value().seat, token(claims()));
}

TEST(Jwt, MayBeFollowedByItsHolder) {
  EXPECT_EQ(read(token(claims()) + "~1f").value().holder, 31);
  EXPECT_EQ(read(token(claims()) + "~1f").value().seat, token(claims()));
  EXPECT_EQ(read(token(claims())).value().holder, std::nullopt);
  EXPECT_EQ(flaw_of(token(claims()) + "~"), Flaw::kMalformed);
  EXPECT_EQ(flaw_of(token(claims()) + "~1~2"), Flaw::kMalformed);
}

TEST(Jwt, MustNameTheEvent) {
  EXPECT_EQ(flaw_of(token(fmt::format(R"({{"aud":["shop","{}"],"exp":1e99}})", to_hex(kChannel)))),
            std::nullopt);
  EXPECT_EQ(flaw_of(token(R"({"aud":"shop","exp":1e99})")), Flaw::kOtherEvent);
  EXPECT_EQ(flaw_of(token(R"({"exp":1e99})")), Flaw::kOtherEvent);
}

TEST(Jwt, MustExpireAndBeInItsTime) {
  EXPECT_EQ(flaw_of(token(fmt::format("{{{}}}", kAudience))), Flaw::kMalformed);
  EXPECT_EQ(flaw_of(token(fmt::format(R"({{{},"exp":1800000000}})", kAudience))), Flaw::kExpired);
  EXPECT_EQ(flaw_of(token(claims(R"(,"nbf":1800000030)"))), std::nullopt);
  EXPECT_EQ(flaw_of(token(claims(R"(,"nbf":1800000090)"))), Flaw::kEarly);
}

TEST(Jwt, OnlyTheIssuersEd25519SignatureCounts) {
  const std::string good = token(claims());
  const std::string other = token(claims(R"(,"sub":"eve")"));
  EXPECT_EQ(flaw_of(token(claims(), R"({"alg":"EdDSA"})", real_crypto().event_key({2}))), Flaw::kForged);
  EXPECT_EQ(flaw_of(other.substr(0, other.rfind('.')) + good.substr(good.rfind('.'))), Flaw::kForged);
  EXPECT_EQ(flaw_of(good.substr(0, good.rfind('.') + 1)), Flaw::kMalformed);
  EXPECT_EQ(flaw_of(token(claims(), R"({"alg":"none"})")), Flaw::kMalformed);
  EXPECT_EQ(flaw_of(token(claims(), R"({"alg":"EdDSA","crit":["b64"]})")), Flaw::kMalformed);
  EXPECT_EQ(flaw_of(token("[]")), Flaw::kMalformed);
}

// Otherwise each spelling would be a seat.
TEST(Jwt, ATicketHasOneSpelling) {
  for (int variant = 0; variant < 8; ++variant) {
    const std::string good = token(claims(fmt::format(R"(,"variant":{})", variant)));
    for (std::size_t at = good.rfind('.') + 1; at < good.size(); ++at)
      EXPECT_NE(flaw_of(std::string{good}.replace(at, 1, "\x80")), std::nullopt);
  }
}

TEST(Jwt, NoPartOfATicketIsOne) {
  const std::string good = token(claims());
  for (std::size_t size = 0; size < good.size(); ++size)
    EXPECT_NE(flaw_of(good.substr(0, size)), std::nullopt);
}

// The keys of RFC 8410, 10.1, and RFC 8037, A.2.
TEST(Issuer, IsPemOrJwk) {
  const auto hex_of = [](std::string_view text) { return to_hex(read_issuer(text).value()); };
  EXPECT_EQ(
      hex_of("-----BEGIN PUBLIC KEY-----\r\nMCowBQYDK2VwAyEAGb9ECWmEzf6FQbrBZ9w7lshQhqowtrbLDFw4rXAxZuE=\r\n"
             "-----END PUBLIC KEY-----\r\n"),
      "19bf44096984cdfe8541bac167dc3b96c85086aa30b6b6cb0c5c38ad703166e1");
  EXPECT_EQ(hex_of(R"({"kty":"OKP","crv":"Ed25519","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"})"),
            "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
  EXPECT_FALSE(
      read_issuer(R"({"kty":"OKP","crv":"X25519","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"})"));
  EXPECT_FALSE(read_issuer(
      "-----BEGIN PUBLIC KEY-----\nMCowBQYDK2VuAyEAGb9ECWmEzf6FQbrBZ9w7lshQhqowtrbLDFw4rXAxZuE=\n-"));
}

}  // namespace
}  // namespace mixcast::ticket
