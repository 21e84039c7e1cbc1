#include "media/rung_label.h"

#include <gtest/gtest.h>

namespace mixcast {
namespace {

using Names = std::vector<std::string>;

Names read_back(const Names& names) {
  return labelled_rungs(std::vector<ElementaryStream>{{256, 0x1b}, {257, 0x1b, rung_label(names)}});
}

TEST(RungLabel, OneTrackNamesAll) { EXPECT_EQ(read_back({"source", "360p"}), (Names{"source", "360p"})); }

TEST(RungLabel, OneThatDoesNotFitCountsAsNone) {
  for (const Names& names : {Names{"a", "b", "c"}, Names{"a", "a"}, Names{"a", "../b"}, Names{"a", "audio"}})
    EXPECT_EQ(read_back(names), Names{});
}

}  // namespace
}  // namespace mixcast
