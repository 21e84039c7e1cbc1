#include "edge/http/stream_site.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/crypto/hex.h"
#include "protocol/mesh/segments/layout.h"

namespace mixcast {
namespace {

using stream::FrameType;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const EventKey kKey = real_crypto().event_key({});
const Channel kChannel{real_crypto(), kKey.channel};

// Reads frames as a client would, and checks each segment's signature.
struct Client final : http::Stream {
  void send(std::shared_ptr<const Bytes> chunk) override {
    Reader in{*chunk};
    const std::uint32_t head = in.u32();
    EXPECT_EQ(head >> 8, in.remaining());
    types.push_back(static_cast<FrameType>(head & 0xff));
    if (types.back() == FrameType::kSegment) segments.push_back(Body::read(kChannel, in).value().header().id);
    if (types.back() == FrameType::kPiece) {
      const Rung rung = in.u8();
      pieces += fmt::format("{}:{} ", rung, Body::read(kChannel.in(rung), in).value().index().first);
    }
    if (types.back() == FrameType::kLadder) ladder = nlohmann::json::parse(chunk->begin() + 4, chunk->end());
    if (types.back() == FrameType::kLeave) farewell.assign(chunk->begin() + 4, chunk->end());
  }
  void end() override { ended = true; }

  http::Response response;
  std::vector<FrameType> types;
  std::vector<SegmentId> segments;
  std::string pieces;  // RUNG:FIRST of each.
  nlohmann::json ladder;
  std::string farewell;
  bool ended = false;
};

// Segments come ten a second, and every tenth is a keyframe.
class HttpStream : public testing::Test {
 protected:
  HttpStream() {
    site_.set_event(EventState{});
    site_.set_bandwidth(Rate::kbps(100'000));
    site_.set_route({.edges = {"https://other.example/"}});
  }

  void add(std::initializer_list<SegmentId> ids) {
    for (const SegmentId id : ids) {
      now_ += 100ms;
      const Segment segment{.born = time(), .media = Bytes(188)};
      site_.add(now_, Body::sign(kChannel, kKey, {.id = id, .size = 188, .keyframe = id % 10 == 0}, segment,
                                 {.stream_rate = Rate::kbps(1000)}));
    }
  }
  void wait(Duration span) {
    now_ += span;
    site_.tick(now_, time());
  }
  std::shared_ptr<Client> open(const std::string& query = {}, std::uint32_t host = 1) {
    auto client = std::make_shared<Client>();
    client->response = site_.respond(now_, time(),
                                     {.from = Address::v4(0xc0000200 + host, 1),
                                      .path = "/stream/" + to_hex(kKey.channel),
                                      .query = query});
    if (client->response.stream) client->response.stream(client);
    return client;
  }
  std::string require_tickets(Duration valid) {
    const EventKey issuer = ticket::own_issuer(real_crypto(), kKey);
    const auto secrets = ticket::Secrets::of_event(real_crypto(), kKey, issuer.channel);
    site_.set_event(EventState{.beacon = {{.tickets = secrets.public_keys()}}, .secrets = secrets});
    return "ticket=" + ticket::write_ticket(real_crypto(), issuer, kKey.channel, {"seat", time() + valid});
  }
  EventTime time() const { return EventTime{now_.time_since_epoch()}; }

  StreamSite site_{kKey.channel};
  Instant now_{1h};
};

TEST_F(HttpStream, StartsWithTheTimeTheBeaconAndTheNewestKeyframe) {
  add({9, 10, 11, 12});
  const auto client = open();
  add({13});
  client->types.resize(3);
  EXPECT_THAT(client->types, ElementsAre(FrameType::kClock, FrameType::kBeacon, FrameType::kRoute));
  EXPECT_THAT(client->segments, ElementsAre(10, 11, 12, 13));
}

TEST_F(HttpStream, StartsWithTheOldestKeyframeThatTheClientAllows) {
  add({10, 11});
  wait(2s);
  add({1020, 1021});
  EXPECT_THAT(open("age_ms=2500")->segments, ElementsAre(10, 11, 1020, 1021));
  EXPECT_THAT(open("age_ms=1500")->segments, ElementsAre(1020, 1021));
  wait(2s);
  EXPECT_THAT(open("age_ms=9000000000000000000")->segments, ElementsAre(1020, 1021));
  EXPECT_THAT(open("age_ms=0")->segments, ElementsAre(1020, 1021));
  EXPECT_EQ(open("age_ms=-1")->response.status, 400);
}

TEST_F(HttpStream, WaitsForAKeyframeIfTheNewestIsOld) {
  add({10, 11});
  wait(4s);
  const auto client = open();
  add({12, 1019, 1020, 1021});
  EXPECT_THAT(client->segments, ElementsAre(1020, 1021));
}

TEST_F(HttpStream, NorDoesItStartWithAnOldKeyframeThatComesLateAfterAnOutage) {
  const auto client = open();
  const Segment old{.born = time() - 4s, .media = Bytes(188)};
  site_.add(now_, Body::sign(kChannel, kKey, {.id = 8, .size = 188, .keyframe = true}, old, {}));
  add({9, 10, 11});
  EXPECT_THAT(client->segments, ElementsAre(10, 11));
}

TEST_F(HttpStream, ResumesFromANumberThatItHoldsOrAwaits) {
  add({8, 9, 10, 11});
  EXPECT_THAT(open("from=9")->segments, ElementsAre(9, 10, 11));
  EXPECT_THAT(open("from=3")->segments, ElementsAre(10, 11));
  const auto ahead = open("from=13");
  add({12, 13});
  EXPECT_THAT(ahead->segments, ElementsAre(13));
  EXPECT_EQ(open("from=1e3")->response.status, 400);
  EXPECT_EQ(open("rung=7")->response.status, 404);
}

TEST_F(HttpStream, ANewEdgeSendsAReturningPageOnUntilItHasThePast) {
  site_.set_route({.shards = {Address::loopback(1)}, .edges = {"https://other.example/"}});
  add({10, 11});
  EXPECT_EQ(open("resumes=1&age_ms=3300")->response.status, 503);
  EXPECT_THAT(open("age_ms=3300")->segments, ElementsAre(10, 11));
  for (SegmentId id = 12; id < 45; ++id) add({id});
  EXPECT_EQ(open("resumes=1&age_ms=3300")->segments.at(0), 20);
}

TEST_F(HttpStream, ANewEdgeSendsAReturningPageOnUntilItKnowsThatItIsTheOnlyOne) {
  site_.set_route({.unlisted = true});
  EXPECT_EQ(open("resumes=1&age_ms=3300")->response.status, 503);
  site_.set_route({.shards = {Address::loopback(1)}});
  EXPECT_EQ(open("resumes=1&age_ms=3300")->response.status, 200);
}

TEST_F(HttpStream, PutsSegmentsInOrderAndGivesUpOneThatStaysAway) {
  const auto client = open();
  add({10, 12, 11, 14, 15});
  EXPECT_THAT(client->segments, ElementsAre(10, 11, 12));
  wait(1500ms);
  add({13, 16});
  EXPECT_THAT(client->segments, ElementsAre(10, 11, 12, 14, 15, 16));
}

TEST_F(HttpStream, WaitsForAMissingSegmentUntilTheKeyframeBehindItIsNeeded) {
  for (const auto& [missing, late] : {std::pair{18, 1200ms}, {28, 1500ms}}) {
    const auto client = open(fmt::format("from={}", missing - 1));
    for (SegmentId id = missing - 8; id < missing; ++id) add({id});
    add({missing + 1});
    wait(500ms);
    add({missing + 2});
    wait(late);
    add({missing});
    EXPECT_EQ(std::ranges::count(client->segments, missing), late < 1500ms);
    EXPECT_EQ(client->segments.back(), missing + 2);
  }
}

TEST_F(HttpStream, ANewOriginsKeyframeIsSentThoughSmallerSegmentsOvertakeIt) {
  const auto client = open();
  add({10, 11});
  wait(800ms);
  add({1021, 1022, 1023, 1024, 1020});
  EXPECT_THAT(client->segments, ElementsAre(10, 11, 1020, 1021, 1022, 1023, 1024));
}

TEST_F(HttpStream, ANewOriginThatGoesOnBetweenKeyframesIsPutInOrderWithin200Ms) {
  const auto client = open();
  add({10, 11, 1023, 1022});
  wait(200ms);
  EXPECT_THAT(client->segments, ElementsAre(10, 11, 1022, 1023));
}

TEST_F(HttpStream, RefusesBeyondItsBandwidthNamesOtherEdgesAndServesThoseItHas) {
  site_.set_bandwidth(Rate::kbps(2500));
  add({10});
  const auto first = open("", 1);
  auto second = open("", 2);
  const auto third = open("", 3);
  EXPECT_EQ(third->response.status, 503);
  EXPECT_THAT(third->response.body, HasSubstr("https://other.example/"));
  add({11});
  EXPECT_THAT(second->segments, ElementsAre(10, 11));
  second.reset();
  wait(StreamSite::kTick);
  EXPECT_EQ(open("", 3)->response.status, 200);
}

TEST_F(HttpStream, KeepsRoomForThoseWhoCannotReachTheMesh) {
  site_.set_bandwidth({}, Rate::kbps(1500));
  add({10});
  EXPECT_EQ(open("", 1)->response.status, 503);
  const auto confined = open("confined=1", 2);
  EXPECT_THAT(confined->segments, ElementsAre(10));
  EXPECT_GT(site_.stats(now_).lasting_rate, Rate::kbps(1000));
  EXPECT_EQ(open("confined=1", 3)->response.status, 503);
}

TEST_F(HttpStream, TheNewestStreamGoesWhenStreamsHaveOutgrownTheirShareOfAnOrigin) {
  site_.set_bandwidth({}, Rate::kbps(2500));
  add({10});
  const auto older = open("confined=1", 1);
  wait(1s);
  const auto newer = open("confined=1", 2);
  site_.set_bandwidth({}, Rate::kbps(1500));
  wait(1s);
  EXPECT_FALSE(newer->ended);
  site_.set_bandwidth({}, Rate::kbps(1200));
  wait(1s);
  wait(1s);
  EXPECT_TRUE(newer->ended);
  EXPECT_FALSE(older->ended);
}

TEST_F(HttpStream, ASiteThatHoldsMostStreamsGivesWay) {
  site_.set_bandwidth(Rate::kbps(2500));
  add({10});
  const auto oldest = open("", 1);
  const auto newer = open("", 1);
  EXPECT_EQ(open("", 2)->response.status, 200);
  EXPECT_TRUE(oldest->ended);
  EXPECT_FALSE(newer->ended);
}

TEST_F(HttpStream, SendsNoVideoWithoutAGoodTicket) {
  const auto earlier = open();
  const std::string ticket = require_tickets(1min);
  add({10});
  EXPECT_THAT(earlier->segments, IsEmpty());
  EXPECT_EQ(open()->response.status, 403);
  EXPECT_EQ(open(ticket.substr(0, ticket.size() - 4) + "AAAA")->response.status, 403);
  const auto holder = open(ticket);
  wait(1min);
  add({11});
  EXPECT_THAT(holder->segments, ElementsAre(10));
  EXPECT_THAT(holder->farewell, HasSubstr("expired"));
}

TEST_F(HttpStream, ATicketHasOneStream) {
  const std::string ticket = require_tickets(1h);
  const auto first = open(ticket, 1);
  EXPECT_THAT(open(ticket, 2)->response.body, HasSubstr("in use"));
  EXPECT_EQ(open(ticket, 1)->response.status, 200);
  EXPECT_TRUE(first->ended);
}

TEST_F(HttpStream, AStreamKeepsItsSeatWhenTheSecretsChange) {
  const std::string ticket = require_tickets(1h);
  const auto first = open(ticket, 1);
  const auto secrets =
      ticket::Secrets::of_event(real_crypto(), kKey, ticket::own_issuer(real_crypto(), kKey).channel, {1});
  site_.set_event(EventState{.beacon = {{.tickets = secrets.public_keys()}}, .secrets = secrets});
  EXPECT_THAT(open(ticket, 2)->response.body, HasSubstr("in use"));
  EXPECT_FALSE(first->ended);
}

TEST_F(HttpStream, AnotherIssuerEndsTheStreamsOfTheLastOnesTickets) {
  const auto client = open(require_tickets(1h));
  const auto secrets = ticket::Secrets::of_event(real_crypto(), kKey, real_crypto().event_key({9}).channel);
  site_.set_event(EventState{.beacon = {{.tickets = secrets.public_keys()}}, .secrets = secrets});
  EXPECT_TRUE(client->ended);
}

TEST_F(HttpStream, AViewerThatFindsItFullLeavesNoSeatBehind) {
  const std::string ticket = require_tickets(1h);
  site_.door().set_trackers({Address::loopback(1)});
  add({10});
  site_.set_bandwidth({});
  EXPECT_THAT(open(ticket)->response.body, HasSubstr("full"));
  Bytes sent(kMaxDatagram);
  sent.resize(site_.door().poll_transmit(now_, sent).value().size);
  EXPECT_EQ(std::get<tracking::SeatClaims>(tracking::decode(kKey.channel, sent).value()).claims.back().step,
            tracking::SeatClaim::Step::kLeave);
}

TEST_F(HttpStream, CountsThoseWhoStayAndWhomNoTrackerCounts) {
  const auto stays = open();
  const auto tracked = open("tracked=1");
  wait(12s);
  const auto joiner = open();
  EXPECT_EQ(site_.stats(now_).viewers, 1);
}

TEST_F(HttpStream, DrainingSendsViewersOnAndServesThemMeanwhile) {
  const auto client = open();
  site_.drain();
  add({10});
  EXPECT_THAT(client->farewell, HasSubstr("https://other.example/"));
  EXPECT_THAT(client->segments, ElementsAre(10));
  EXPECT_THAT(open()->response.body, HasSubstr("draining"));
}

TEST_F(HttpStream, AStreamThatWaitsForAKeyframeGetsTheEndAndIsClosed) {
  add({10, 11});
  wait(5s);
  const auto client = open();
  site_.add(now_, Body::sign(kChannel, kKey, {.id = 12}, {.id = 12, .born = time()}, {}));
  EXPECT_THAT(client->segments, ElementsAre(12));
  site_.set_event({});
  wait(StreamSite::kTick);
  EXPECT_TRUE(client->ended);
}

TEST_F(HttpStream, VideoExpiresThoughNoneFollowsIt) {
  add({10, 11, 12});
  wait(6s);
  const auto client = open("from=11");
  add({13, 1020});
  EXPECT_THAT(client->segments, ElementsAre(1020));
}

TEST_F(HttpStream, AStandbySendsViewersToItsPartnerAndResumesTheirsWhenItTakesOver) {
  site_.set_route({.partners = {"http://partner/"}});
  const auto client = open();
  site_.set_standing_by(true);
  EXPECT_TRUE(client->ended);
  EXPECT_THAT(client->farewell, HasSubstr("http://partner/"));
  EXPECT_EQ(open()->response.status, 503);
  site_.set_standing_by(false);
  const auto handed_over = open("from=13");
  add({13, 14});
  EXPECT_THAT(handed_over->segments, ElementsAre(13, 14));
}

TEST_F(HttpStream, AnEdgeThatHasJustJoinedSendsOnThoseWhoNeedThePast) {
  site_.set_route({.shards = {Address::loopback(1)}, .edges = {"https://other.example/"}});
  add({10, 11});
  EXPECT_THAT(open("from=3")->response.body, HasSubstr("https://other.example/"));
  EXPECT_EQ(open("from=11")->response.status, 200);
  EXPECT_EQ(open()->response.status, 200);
  wait(6s);
  EXPECT_EQ(open("from=3")->response.status, 200);
}

// Rungs of 2,000 and 1,000 kbit/s. The high one has a piece for each segment, and the low one for every two.
class HttpLadder : public HttpStream {
 protected:
  HttpLadder() { site_.set_event(EventState{.level = level_}); }

  void add(Rung rung, std::initializer_list<SegmentId> firsts) {
    for (const SegmentId first : firsts) {
      now_ += 10ms;
      Segment piece{.born = time(), .media = Bytes(PieceIndex::bytes_for(rung))};
      PieceIndex{first, std::vector<PieceIndex::Entry>(rung)}.write(piece.media);
      const wire::SegmentHeader header{.id = ++serials_[rung],
                                       .size = static_cast<std::uint16_t>(piece.media.size()),
                                       .keyframe = first % 4 == 0};
      site_.add(now_, Body::sign(kChannel.in(rung), kKey, header, piece,
                                 {.stream_rate = Rate::kbps(2000.0 / rung)}));
    }
  }
  int change(const Client& client, const std::string& wish) {
    return open("change=" + client.ladder["stream"].get<std::string>() + "&" + wish)->response.status;
  }

  Level level_{.ladder = {{"high", 720}, {"low", 360}}, .rungs = {{}, {}}};
  std::array<SegmentId, 3> serials_{};
};

TEST_F(HttpLadder, ServesTheRungThatIsNamedOrFitsTheScreen) {
  add(1, {100, 101});
  add(2, {100});
  EXPECT_EQ(open()->pieces, "1:100 1:101 ");
  EXPECT_EQ(open("rung=low")->pieces, "2:100 ");
  EXPECT_EQ(open("max_height=500")->pieces, "2:100 ");
  EXPECT_EQ(open()->ladder["rungs"][1]["kbps"], 1000);
  EXPECT_EQ(open("rung=huge")->response.status, 404);
  EXPECT_EQ(open("change=1&rung=low")->response.status, 404);
}

TEST_F(HttpLadder, ChangesRungAtASwitchPointWhicheverRungComesFirst) {
  const auto client = open();
  add(1, {100, 101});
  add(2, {100});
  EXPECT_EQ(change(*client, "rung=low"), 204);
  add(2, {102, 104});
  add(1, {102, 103, 104});
  EXPECT_EQ(change(*client, "rung=high"), 204);
  add(2, {106, 108});
  add(1, {105, 106, 107, 108});
  EXPECT_EQ(client->pieces, "1:100 1:101 1:102 1:103 2:104 2:106 1:108 ");
}

TEST_F(HttpLadder, GoesOnAtOnceWhereOnlyTheSerialsJump) {
  const auto client = open();
  add(1, {100, 101});
  serials_[1] += 90;
  add(1, {102});
  EXPECT_EQ(client->pieces, "1:100 1:101 1:102 ");
}

TEST_F(HttpLadder, WaitsForLatePiecesWhereOnlyTheSerialsJump) {
  const auto client = open();
  add(1, {5000, 5001});
  serials_[1] = 5003;
  add(1, {5004});
  wait(1s);
  serials_[1] = 5001;
  add(1, {5002, 5003});
  EXPECT_EQ(client->pieces, "1:5000 1:5001 1:5002 1:5003 1:5004 ");
}

TEST_F(HttpLadder, StaysInItsRungWhileTheOtherDoesNotCome) {
  const auto client = open("rung=low");
  add(2, {100});
  change(*client, "rung=high");
  add(2, {102, 104});
  wait(StreamSite::kTick);
  EXPECT_EQ(client->pieces, "2:100 2:102 2:104 ");
}

TEST_F(HttpLadder, ResumesWithinARungAndEntersAnotherAtASwitchPoint) {
  add(2, {100, 102, 104, 106, 108});
  EXPECT_EQ(open("rung=low&from=103")->pieces, "2:102 2:104 2:106 2:108 ");
  EXPECT_EQ(open("rung=low&switch=103")->pieces, "2:104 2:106 2:108 ");
  EXPECT_EQ(open("max_height=360&from=103")->pieces, "2:104 2:106 2:108 ");
}

TEST_F(HttpLadder, AResumedStreamKeepsItsRungOnlyUpToTheNextSwitchPoint) {
  add(1, {100, 101, 102, 103, 104, 105});
  add(2, {100, 102, 104, 106});
  EXPECT_EQ(open("max_height=360&from=102&was=high")->pieces, "1:102 1:103 2:104 2:106 ");
}

TEST_F(HttpStream, AtAnEdgeALargeKeyframeGoesToOneStreamAfterAnother) {
  add({10});
  site_.set_route({.base = kWholeStream});
  site_.set_bandwidth(Rate::kbps(8000));
  const std::array clients{open("", 1), open("", 2), open("", 3), open("", 4)};
  const auto served = [&] {
    return std::ranges::count_if(clients, [](const auto& each) { return each->segments.back() == 11; });
  };
  wait(StreamSite::kTick);

  const Segment segment{.born = time(), .media = Bytes(188 * 300)};
  site_.add(now_, Body::sign(kChannel, kKey, {.id = 11, .size = 188 * 300, .keyframe = true}, segment,
                             {.stream_rate = Rate::kbps(1000)}));
  EXPECT_EQ(served(), 2);
  wait(StreamSite::kTick);
  EXPECT_EQ(served(), 4);
}

TEST_F(HttpLadder, StreamsStepDownBeforeTheyFillAnEdge) {
  add(1, {100});
  add(2, {100});
  site_.set_route({.base = kTopRung});
  site_.set_bandwidth(Rate::kbps(8000));
  const auto first = open("", 1);
  wait(StreamSite::kTick);
  EXPECT_EQ(first->ladder["rung"], 1);
  const auto second = open("", 2);
  wait(StreamSite::kTick);
  EXPECT_EQ(first->ladder["rung"], 2);
}

TEST_F(HttpLadder, AShortageOfBandwidthCostsQualityBeforeAnybodyIsRefused) {
  add(1, {100});
  add(2, {100});
  site_.set_bandwidth(Rate::kbps(3500));
  const auto first = open("", 1);
  wait(StreamSite::kTick);
  const auto second = open("", 2);
  const auto third = open("", 3);
  EXPECT_EQ(first->ladder["rung"], 2);
  EXPECT_EQ(third->pieces, "2:100 ");
  EXPECT_EQ(change(*third, "rung=high"), 503);
}

TEST_F(HttpLadder, LeavesARungWhoseVideoHasStopped) {
  const auto client = open();
  level_.rungs[0].live = false;
  site_.set_event(EventState{.level = level_});
  wait(StreamSite::kTick);
  EXPECT_EQ(client->ladder["rung"], 2);
}

}  // namespace
}  // namespace mixcast
