#include "origin/api/requests.h"

#include <gtest/gtest.h>

#include "tests/support/packed_segments.h"

namespace mixcast::api {
namespace {

TEST(ApiRequests, NothingMayFollowTheObject) {
  EXPECT_TRUE(parse_nothing("{}\n"));
  EXPECT_FALSE(parse_nothing(std::string{"{}"} + '\0' + "junk"));
}

TEST(ApiRequests, ATitleHasNoControlOrLineBreakOfUnicode) {
  const auto takes = [](const std::string& code) {
    return parse_page(R"({"title": "a\u)" + code + R"(b"})").has_value();
  };
  for (const char* code : {"0000", "007f", "0080", "0085", "009f", "2028", "2029"})
    EXPECT_FALSE(takes(code)) << code;
  for (const char* code : {"00a0", "00c2", "0100", "200d", "2027", "202f", "3028"})
    EXPECT_TRUE(takes(code)) << code;
}

TEST(ApiRequests, APosterThatIsCutShortIsRefused) {
  const testing::Scratch folder;
  for (const std::string name : {"poster.jpg", "poster.png", "poster.webp"}) {
    testing::run_ffmpeg(folder, "-f lavfi -i testsrc2 -frames:v 1 " + name);
    const Bytes bytes = testing::contents(folder / name);
    const std::string whole{bytes.begin(), bytes.end()};
    EXPECT_TRUE(parse_poster(whole)) << name;
    for (const std::size_t size : {3UL, 16UL, whole.size() / 2, whole.size() - 5})
      EXPECT_FALSE(parse_poster(whole.substr(0, size))) << name << " " << size;
  }
}

TEST(ApiRequests, AThumbnailsEndDoesNotPassForThePostersEnd) {
  const testing::Scratch folder;
  testing::run_ffmpeg(folder, "-f lavfi -i testsrc2 -frames:v 1 large.jpg -frames:v 1 -s 32x18 small.jpg");
  const Bytes large = testing::contents(folder / "large.jpg");
  const Bytes small = testing::contents(folder / "small.jpg");
  const std::size_t length = small.size() + 2;
  std::string whole{large.begin(), large.end()};
  whole.insert(
      2, std::string{'\xff', '\xff', '\xe1', static_cast<char>(length >> 8), static_cast<char>(length)} +
             std::string{small.begin(), small.end()});

  EXPECT_TRUE(parse_poster(whole));
  EXPECT_TRUE(parse_poster(whole + "what a phone appends"));
  for (std::size_t size = 0; size < whole.size(); size += 7)
    ASSERT_FALSE(parse_poster(whole.substr(0, size))) << size;
}

}  // namespace
}  // namespace mixcast::api
