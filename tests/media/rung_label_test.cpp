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

TEST(RungLabel, OnlyALadderWhoseSourceHasNoneIsTranscoded) {
  const Bytes label = rung_label(std::vector<std::string>{"180p", "90p"});
  const std::vector<ElementaryStream> transcoded{{256, 0x1b}, {257, 0x1b, label}};
  const std::vector<ElementaryStream> stored_earlier{{256, 0x1b, label}, {257, 0x1b, label}};
  EXPECT_TRUE(is_labelled_as(Rungs::kTranscoded, transcoded));
  EXPECT_FALSE(is_labelled_as(Rungs::kReceived, transcoded));
  EXPECT_FALSE(is_labelled_as(Rungs::kTranscoded, stored_earlier));
  EXPECT_TRUE(is_labelled_as(Rungs::kReceived, stored_earlier));
}

}  // namespace
}  // namespace mixcast
