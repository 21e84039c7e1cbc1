#include "viewer/doctor/diagnosis.h"

#include <gmock/gmock.h>

namespace mixcast {
namespace {

using testing::HasSubstr;
using testing::Not;

TrackerFindings answering(tracking::Reply reply) {
  return {.name = "a:1", .asked = 10, .answered = 10, .round_trip = 20ms, .reply = std::move(reply)};
}

tracking::Reply running(std::uint16_t seen_port = 5) {
  return {.seen_as = Address::v4(1, seen_port), .beacon = SignedBeacon{}};
}

std::string said(const Findings& findings) {
  std::string all;
  for (const Remark& remark : diagnose(findings)) all += remark.to_string() + "\n";
  return all;
}

TEST(Diagnosis, TellsAnEventThatHasNotStartedFromOneThatHasEnded) {
  EXPECT_THAT(said({.trackers = {answering({.refusal = tracking::Refusal::kNoOrigin})}}),
              HasSubstr("not started"));
  EXPECT_THAT(said({.trackers = {answering({.beacon = SignedBeacon{{.end = 9}}})}}), HasSubstr("has ended"));
  EXPECT_THAT(said({.trackers = {answering({.refusal = tracking::Refusal::kBusy})}}), HasSubstr("Too many"));
}

TEST(Diagnosis, NamesAHostThatCannotBeLookedUp) {
  EXPECT_THAT(said({.trackers = {{.address = fail("cannot look up typo.example")}}}),
              HasSubstr("typo.example"));
}

TEST(Diagnosis, BlamesTheRightPartyWhenNothingPlays) {
  const std::vector trackers{answering(running())};
  EXPECT_THAT(said({.trackers = trackers, .trial = Trial{}}), HasSubstr("no neighbor could be reached"));
  EXPECT_THAT(said({.trackers = trackers, .trial = Trial{.most_neighbors = 3}}),
              HasSubstr("encoder is not sending"));
}

TEST(Diagnosis, AFirewallIsNotTheOnlyCauseOfHavingNoNeighbors) {
  Findings findings{.trackers = {answering(running())}, .trial = Trial{}};
  EXPECT_THAT(said(findings), HasSubstr("broadcast may be stopped"));
  findings.trial->stats.ticket_flaw = ticket::Flaw::kMissing;
  EXPECT_THAT(said(findings), HasSubstr("needs a ticket"));
  EXPECT_THAT(said(findings), Not(HasSubstr("firewall")));
}

TEST(Diagnosis, ASymmetricNatAndADeadTrackerAreNoProblemIfVideoPlays) {
  const std::string text = said({.trackers = {answering(running(5)), answering(running(6)), {.name = "c:1"}},
                                 .trial = Trial{.first_played = 1s}});
  EXPECT_THAT(text, HasSubstr("symmetric NAT"));
  EXPECT_THAT(text, HasSubstr("c:1 does not answer"));
  EXPECT_THAT(text, Not(HasSubstr("PROBLEM")));
}

}  // namespace
}  // namespace mixcast
