#include "platform/http/guard.h"

#include <gtest/gtest.h>

namespace mixcast::http {
namespace {

bool refused(Request request, std::string_view listening_on = "127.0.0.1:8700") {
  if (request.method.empty()) request.method = "GET";
  if (request.host.empty()) request.host = "127.0.0.1:8700";
  return comes_from_another_site(request, *Address::parse(listening_on));
}

TEST(Guard, LetsInPlayersAndOurOwnPages) {
  EXPECT_FALSE(refused({}));
  EXPECT_FALSE(refused({.host = "localhost:9000", .fetch_site = "none"}));
  EXPECT_FALSE(refused({.host = "[::1]:8700"}));
  EXPECT_FALSE(refused({.method = "POST", .origin = "http://127.0.0.1:8700", .fetch_site = "same-origin"}));
}

TEST(Guard, RefusesANameThatWasPointedAtLoopback) {
  EXPECT_TRUE(refused({.host = "evil.example:8700", .fetch_site = "same-origin"}));
  EXPECT_TRUE(refused({.host = "localhost.evil.example"}));
  EXPECT_TRUE(refused({.host = "127.0.0.1.evil.example:8700"}));
}

TEST(Guard, RefusesWhatAnotherSiteFetchesEmbedsOrPosts) {
  EXPECT_TRUE(refused({.origin = "https://evil.example"}));
  EXPECT_TRUE(refused({.origin = "http://127.0.0.1:3000"}));
  EXPECT_TRUE(refused({.method = "POST", .origin = "null"}));
  EXPECT_TRUE(refused({.fetch_site = "cross-site", .fetch_dest = "video"}));
  EXPECT_TRUE(refused({.fetch_site = "same-site", .fetch_dest = "iframe"}));
  EXPECT_TRUE(refused({.method = "POST", .fetch_site = "cross-site", .fetch_dest = "document"}));
}

TEST(Guard, LetsAnotherSiteLinkToThePage) {
  EXPECT_FALSE(refused({.fetch_site = "cross-site", .fetch_dest = "document"}));
}

TEST(Guard, APublicPortAnswersToAnyName) {
  EXPECT_FALSE(refused({.host = "origin.example:9700"}, "0.0.0.0:9700"));
}

}  // namespace
}  // namespace mixcast::http
