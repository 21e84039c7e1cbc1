#include <gtest/gtest.h>

#include "base/term.h"
#include "media/chunker.h"
#include "protocol/mesh/ladder/packer.h"
#include "protocol/mesh/playback/playback.h"

namespace mixcast {
namespace {

struct Pieces : testing::Test {
  // Segments are born 10 ms apart.
  void add(SegmentId id, std::size_t packets, bool switch_point = false) {
    const Bytes media(packets * 188, static_cast<std::uint8_t>(id));
    packer.add(now, {.id = id, .born = EventTime{id * 10ms}, .keyframe = switch_point},
               {media.size(), media, packets > 1});
  }
  Body next(Rung rung = 2) {
    const Segment piece = packer.poll(now).value();
    const wire::SegmentHeader header{
        .id = ++serial, .size = static_cast<std::uint16_t>(piece.size), .keyframe = piece.keyframe};
    return Body::sign(channel.in(rung), key, header, piece, {});
  }

  Instant now{1h};
  EventKey key = real_crypto().event_key({});
  Channel channel{real_crypto(), key.channel};
  Packer packer{false};
  SegmentId serial = 0;
  std::deque<ViewerEvent> events;
  Unpacker unpacker{events};
};

TEST_F(Pieces, SoundAndEmptyVersionsRideWithTheNextPictureAndPlayAtTheirOwnTimes) {
  add(100, 1, true);
  add(101, 0);
  EXPECT_FALSE(packer.poll(now));
  add(102, 50);
  unpacker.play(now, next(), 500ms, now + 1s, {});
  ASSERT_EQ(events.size(), 1);
  unpacker.release(now + 20ms);
  ASSERT_EQ(events.size(), 3);
  EXPECT_TRUE(std::get<Played>(events[0]).segment.keyframe);
  EXPECT_EQ(std::get<Played>(events[1]).segment.media, Bytes{});
  EXPECT_EQ(std::get<Played>(events[2]).segment.media, Bytes(50 * 188, 102));
  EXPECT_EQ(std::get<Played>(events[2]).segment.born, EventTime{1020ms});
}

TEST_F(Pieces, SoundDoesNotWaitLongForAPictureThatNeverComes) {
  add(100, 1);
  EXPECT_TRUE(packer.poll(now + 100ms));
}

TEST_F(Pieces, AReceiptNamesTheLastSegmentAndNotTheSerial) {
  add(100, 0);
  add(101, 50);
  EXPECT_EQ(next().receipt().number, 101);
}

TEST_F(Pieces, NeitherSignatureHoldsInAnotherRung) {
  add(100, 50);
  const Body body = next(2);
  const Seals seals = seal_rows(channel.in(2), key, body.header(), body);
  for (const Rung rung : {0, 1, 2, 3}) {
    Reader in{body.whole()};
    EXPECT_EQ(Body::read(channel.in(rung), in).has_value(), rung == 2);
    EXPECT_EQ(is_authentic(channel.in(rung), body.header(), seals.root), rung == 2);
  }
}

TEST_F(Pieces, AViewerThatHasVerifiedAPieceMakesItsLostSealsAnew) {
  add(100, 100);
  const Body body = next(2);
  const Seals seals = seal_rows(channel.in(2), key, body.header(), body);
  HeldSegment held{channel.in(2), body.header(), now};
  held.set_signed_root(seals.root);
  const SealedRow& came = seals.rows.at(wire::kLanes);
  held.add({.header = body.header(), .lane = came.lane, .seal = came.seal, .row = came.row}, {});
  held.set_body(body);
  held.complete_seals(channel.in(2), came.lane);

  wire::Coded packet;
  ASSERT_TRUE(held.sealed(came.lane, 1, packet));
  EXPECT_TRUE(std::ranges::equal(packet.seal, seals.rows.at(0).seal));
  EXPECT_TRUE(std::ranges::equal(packet.row, seals.rows.at(0).row));
}

TEST_F(Pieces, TheRungChangesOnlyAtALaterSwitchPoint) {
  for (const SegmentId id : {100, 100, 101, 105}) add(id, 50, id != 101);
  unpacker.play(now, next(2), {}, now, {});
  EXPECT_FALSE(unpacker.accepts(next(3)));
  EXPECT_FALSE(unpacker.accepts(next(3)));
  const Body later = next(3);
  ASSERT_TRUE(unpacker.accepts(later));
  unpacker.play(now, later, {}, now, SwitchReason::kDownlink);
  ASSERT_EQ(events.size(), 3);
  EXPECT_EQ(std::get<Skipped>(events[1]).from, 101);
  EXPECT_EQ(std::get<Skipped>(events[1]).to, 104);
  EXPECT_EQ(std::get<Played>(events[2]).switched.value().from, 2);
}

TEST_F(Pieces, ARungWhoseSerialsAreFarAheadIsNoNewRun) {
  const auto picture = [&](SegmentId id, Rung rung) {
    Bytes media{0x47, 0x41, 0, 0x10, 0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5, 0x21, 0, 1, std::uint8_t(id),
                1,    rung};
    media.resize(50 * 188);
    packer.add(now, {.id = id, .born = EventTime{id * 33ms}, .keyframe = true}, {media.size(), media, true});
    return next(rung);
  };
  RepeatFilter filter;
  filter.note_played(picture(5000, 2));
  serial += 1000;
  EXPECT_FALSE(filter.repeats(picture(5001, 1)));
}

TEST_F(Pieces, TheVeryNextSegmentIsNoRepeatThoughTheSerialsJump) {
  Bytes picture{0x47, 0x41, 0, 0x10, 0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5, 0x21, 0, 1, 0, 1};
  picture.resize(50 * 188);
  packer.add(now, {.id = 5000, .born = EventTime{50s}}, {picture.size(), picture, true});
  RepeatFilter filter;
  filter.note_played(next());
  serial = 5000;
  add(5001, 50, true);
  EXPECT_FALSE(filter.repeats(next()));
}

TEST_F(Pieces, APictureBehindAChunkMarkIsToldFromOneThatWasShown) {
  const auto switch_point = [&](SegmentId id, Duration born, std::uint8_t content) {
    Bytes tables(2 * 188);
    append_chunk_mark(tables, {});
    Bytes media{0x47, 0x41, 0, 0x10, 0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5, 0x21, 0, 1, content, 1, content};
    media.resize(50 * 188);
    packer.add(now, {.id = id, .born = EventTime{born}, .keyframe = true}, {tables.size(), tables});
    packer.add(now, {.id = id + 1, .born = EventTime{born}}, {media.size(), media, true});
    serial = id - 1;
    return next();
  };
  RepeatFilter filter;
  filter.note_played(switch_point(5000, 10s, 1));
  EXPECT_TRUE(filter.repeats(switch_point(kTermSpan + 6000, 11s, 1)));
  EXPECT_FALSE(filter.repeats(switch_point(kTermSpan + 6100, 12s, 2)));
}

TEST_F(Pieces, GivingUpPiecesWhoseNumbersAreUnknownDoesNotProlongASilence) {
  add(100, 50, true);
  const Body body = next();
  Store store;
  HeldSegment& held = *store.add(now, channel.in(2), body.header(), now);
  held.set_body(body);
  store.note_verified(now, held);
  Playback playback{now, store, events};
  playback.play_from(now, serial, true);
  playback.advance(now, body.born());
  ASSERT_EQ(std::exchange(events, {}).size(), 1);
  playback.resume_at(now + 3s, serial + 20);
  playback.break_silence(now + 3900ms, "waiting");
  EXPECT_FALSE(events.empty());
}

}  // namespace
}  // namespace mixcast
