// What a successor notes of the origin that it has replaced.

#include "archive/chain.h"
#include "tests/standby/show.h"
#include "tests/support/known_issue.h"

namespace mixcast::lab::failover {
namespace {

TEST(Terms, AWinnerThatDoesNotComeToActNotesTheOneThatItMeantToReplace) {
  Show show;
  show.open();
  show.kill(kA);
  while (show.etcd.record.term == 1) show.run_for(kStep);
  show.machine(kB).frozen = 1;
  show.run_for(1s);
  show.restore_etcd({.term = 3, .revision = 100});
  show.machine(kB).frozen = 0;
  show.run_for(1s);
  EXPECT_TRUE(show.machine(kB).disk.notes.find(NoteKind::kOpen, 1));
}

// B's input stops as A is cut off, and A goes on by the organizer's order.
void replace_unseen(Show& show) {
  show.open();
  show.machine(kB).unfed = 1;
  show.cut(kA, {kB, kEtcd, kAudience});
  show.run_for(2s);
  show.ask(kA, standby::Request::kForce);
  show.run_for(10s);
  ASSERT_TRUE(show.acts(kB) && show.status(kA).one_disk);
}

bool doubts_a(Show& show) { return show.machine(kB).disk.notes.find(NoteKind::kAhead, 1).has_value(); }

TEST(Terms, AnEndWaitsForTheDoubtAlsoIfEtcdIsQuickerThanTheLastSegment) {
  Show show;
  replace_unseen(show);
  Partnership& server = show.machine(kB).server->partnership();
  server.member().wish_end();
  show.run_for(1s);
  EXPECT_TRUE(!server.may_end() || doubts_a(show));
  server.end_input();
  show.run_for(1s);
  EXPECT_TRUE(server.may_end() && doubts_a(show));
}

TEST(Terms, AnOriginThatHearsOfAnEndInMidRunBeginsNoEvent) {
  Show show;
  replace_unseen(show);
  Partnership& server = show.machine(kA).server->partnership();
  const SegmentId newest = server.member().state().stored.number;
  server.member().copier().note_end(newest);
  show.run_for(100ms);
  ASSERT_TRUE(server.member().knows_end_at(newest));
  Segment next{.id = newest + 1};
  next.previous = newest;
  server.note_numbered(next);
  EXPECT_EQ(next.joint, Joint::kUnsaid);
}

// Nothing tells it from an origin that dies just as the input of both ends.
TEST(KnownIssue, ASuccessorWhoseInputClosesDoesNotDoubtAnOriginThatWasOrderedOn) {
  Show show;
  replace_unseen(show);
  show.machine(kB).server->partnership().end_input();
  show.run_for(5s);
  known_issue([&] { EXPECT_TRUE(doubts_a(show)); });
}

TEST(KnownIssue, NorDoesOneThatIsRestartedBeforeEnd) {
  Show show;
  replace_unseen(show);
  show.kill(kB);
  show.start(kB);
  show.run_for(10s);
  ASSERT_TRUE(show.acts(kB));
  show.machine(kB).server->partnership().member().wish_end();
  show.machine(kB).server->partnership().end_input();
  show.run_for(2s);
  known_issue([&] { EXPECT_TRUE(doubts_a(show)); });
}

}  // namespace
}  // namespace mixcast::lab::failover
