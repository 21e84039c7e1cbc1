// Rewind offers only what was published, and a final slice is the same at every server and at all times.

#include <gmock/gmock.h>

#include "tests/past/recorded.h"

namespace mixcast::testing {
namespace {

class PastOfAPair : public ::testing::Test, protected Recorded {
 protected:
  void reach(const Segment& published, const Segment& settled) {
    source->set_horizon({{published.id, published.born}, settled.born});
  }
  void note(NoteKind kind, const Segment& segment, Term term) {
    ASSERT_TRUE(write_note(folder, kind, segment.id, term));
  }

  Footage show = film({}, 500);
  std::vector<Segment> first = run_of(frames_of(show, 0, 300), 1);
};

TEST_F(PastOfAPair, WhatIsStoredButWithheldIsNotOffered) {
  store(first);
  reach(first[120], first[120]);
  EXPECT_EQ(head().to, kShowBegins + 4s);
  EXPECT_EQ(head().last, first[120].id);
  EXPECT_EQ(played(), show.frames(0, 100));
  EXPECT_TRUE(slice_at(2s)->is_final);
  EXPECT_FALSE(slice_at(4s));
}

TEST_F(PastOfAPair, AServerThatHasNotCaughtUpGivesNoHead) {
  store(first);
  source->set_horizon(Horizon::unknown());
  EXPECT_EQ(source->fetch_head("", {}).kind, past::Answer::Kind::kLater);
  end_after(first.back());
  EXPECT_EQ(played(), show.frames(0, 300));
  EXPECT_TRUE(slice_at(10s)->is_final);
}

TEST_F(PastOfAPair, OnlyAServerThatHasCaughtUpSaysThatNoEventHasBegun) {
  const auto refuses = [&] { return source->fetch_head("", {}).kind == past::Answer::Kind::kLater; };
  open(24h, kShowBegins + 1h);
  source->set_horizon(Horizon::unknown());
  EXPECT_TRUE(refuses()) << "with an empty disk";
  copy(first);
  end_after(first.back());
  EXPECT_TRUE(refuses()) << "with the event before";
  reach(first.back(), first.back());
  EXPECT_EQ(head().event, "");
}

TEST_F(PastOfAPair, WhatASuccessorMayReplaceIsOfferedButNotFinal) {
  store(first);
  reach(first.back(), first[120]);
  EXPECT_EQ(played(), show.frames(0, 250));
  EXPECT_TRUE(slice_at(2s)->is_final);
  EXPECT_FALSE(slice_at(4s)->is_final);
}

TEST_F(PastOfAPair, ASliceWaitsUntilNoSuccessorWouldPublishItsLastFramesAgain) {
  store(std::span{first}.first(103));
  reach(first[102], first[102]);
  EXPECT_FALSE(slice_at(2s));
}

TEST_F(PastOfAPair, AFencedOriginsTailChangesNoSliceWhenItIsCopied) {
  copy(std::span{first}.first(110));
  note(NoteKind::kOpen, first[109], 1);
  store(run_of(frames_of(show, 175, 490), 2, first[109].id, Joint::kLoose));
  const Bytes before = played();
  EXPECT_EQ(before, join({show.frames(0, 110), show.frames(175, 450)}));
  EXPECT_TRUE(slice_at(4s)->is_final);
  copy(std::span{first}.subspan(110));
  note(NoteKind::kSeal, first.back(), 1);
  EXPECT_EQ(played(), before);
}

TEST_F(PastOfAPair, AGapThatAnOriginWithLeaveMayFillIsNotFinalUntilThatIsBack) {
  copy(std::span{first}.first(110));
  for (const NoteKind kind : {NoteKind::kOpen, NoteKind::kLeave}) note(kind, first[109], 1);
  store(run_of(frames_of(show, 175, 490), 2, first[109].id, Joint::kLoose));
  EXPECT_TRUE(slice_at(2s)->is_final);
  EXPECT_FALSE(slice_at(4s)->is_final);
  copy(std::span{first}.subspan(110));
  note(NoteKind::kSeal, first.back(), 1);
  EXPECT_EQ(played(), show.frames(0, 450));
  EXPECT_TRUE(slice_at(4s)->is_final);
}

TEST_F(PastOfAPair, ASuccessorThatCrashedHidesNothingThatItsPredecessorWentOnToPublish) {
  const std::vector<Segment> brief = run_of(frames_of(show, 110, 140), 2, first[109].id, Joint::kExact);
  copy(first);
  store(run_of(frames_of(show, 300, 490), 3, first.back().id, Joint::kExact));
  note(NoteKind::kOpen, brief[10], 2);
  EXPECT_FALSE(slice_at(4s)->is_final) << "term 2 may have lasted";
  copy(brief);
  for (const NoteKind kind : {NoteKind::kOpen, NoteKind::kLeave}) note(kind, first[109], 1);
  note(NoteKind::kSeal, first.back(), 1);
  note(NoteKind::kSeal, brief.back(), 2);
  EXPECT_EQ(played(), show.frames(0, 450));
  EXPECT_TRUE(slice_at(4s)->is_final);
}

TEST_F(PastOfAPair, ASuccessorThatLastedKeepsItsSlicesAndItsPredecessorGoesOnAfterIt) {
  const auto with_pause = [&](int from, int to) {
    std::vector<Cut> cuts = frames_of(show, from, 200);
    std::ranges::move(frames_of(show, 200, to, 3min), std::back_inserter(cuts));
    return cuts;
  };
  first = run_of(with_pause(0, 490), 1);
  const std::vector<Segment> second = run_of(with_pause(110, 260), 2, first[109].id, Joint::kExact);
  copy(first);
  store(second);
  for (const NoteKind kind : {NoteKind::kOpen, NoteKind::kLeave}) note(kind, first[109], 1);
  EXPECT_EQ(played(), join({show.frames(0, 260), show.frames(275, 450)}));
  EXPECT_EQ(slice_at(6s)->segments.front().id, second[40].id);
  EXPECT_FALSE(slice_at(3min + 10s)->is_final);
}

}  // namespace
}  // namespace mixcast::testing
