#include <gtest/gtest.h>

#include "edge/page_documents.h"

namespace mixcast::tracking {
namespace {

const Address kPrimary = Address::v4(0xc0000201, 7700);
const Address kStandby = Address::v4(0xc0000202, 7700);

SharedPoster poster_of(char letter) {
  return *make_poster("\x89PNG" + std::string(Poster::kMaxBytes - 4, letter));
}

template <typename T>
T over_the_wire(const T& message) {
  std::array<std::uint8_t, kMaxDatagram> buffer{};
  return std::get<T>(decode({}, ByteView{buffer}.first(encode({}, message, buffer))).value());
}

class Bulletins : public testing::Test {
 protected:
  void post(const PageDetails& details) { board_.post({.documents = PageDocuments{}.write(details)}); }

  // `arrives` may change a piece.
  void run_for(Duration span, const std::function<bool(DocumentPiece&)>& arrives = {}) {
    for (const Instant end = now_ + span; now_ < end; now_ += kEdgeReportPeriod) {
      const auto held = over_the_wire(SignedEdgeReport{.wanted = reader_.wanted_from(kPrimary)});
      for (DocumentPiece& piece : board_.pieces_for(now_, held)) {
        if (!arrives || arrives(piece)) reader_.take(over_the_wire(piece));
      }
      reader_.hear(now_, kPrimary,
                   *over_the_wire(EdgeAnswer{.bulletin = board_.bulletin_for("paris")}).bulletin);
    }
  }
  PageDetails shown() { return page_.read(reader_).value_or(PageDetails{}); }
  std::string shown_poster() { return shown().poster ? shown().poster->sha256 : ""; }

  BulletinBoard board_;
  BulletinReader reader_{real_crypto()};
  PageDocuments page_;
  Instant now_{1h};
};

TEST_F(Bulletins, BringThePageThroughLosses) {
  post({"The\nfinal", "2030-06-01T19:00Z", poster_of('a')});
  Random random{1};
  run_for(15s, [&](DocumentPiece&) { return random.below(20) != 0; });
  EXPECT_EQ(shown().title, "The\nfinal");
  EXPECT_EQ(shown().starts_at, "2030-06-01T19:00Z");
  EXPECT_EQ(shown_poster(), poster_of('a')->sha256);
  post({});
  run_for(1s);
  EXPECT_EQ(shown(), PageDetails{});
}

TEST_F(Bulletins, APosterThatChangesOnItsWayIsNotMixed) {
  post({.poster = poster_of('a')});
  run_for(1s);
  post({.poster = poster_of('b')});
  run_for(3s);
  EXPECT_EQ(shown_poster(), poster_of('b')->sha256);
}

TEST_F(Bulletins, ATitleThatChangesEachSecondDoesNotStarveThePoster) {
  for (int score = 0; score < 5; ++score) {
    post({.title = std::to_string(score), .poster = poster_of('a')});
    run_for(1s);
    EXPECT_EQ(shown().title, std::to_string(score));
  }
  EXPECT_EQ(shown_poster(), poster_of('a')->sha256);
}

TEST_F(Bulletins, ADamagedDocumentIsFetchedAgain) {
  post({.title = "The final"});
  run_for(1s, [](DocumentPiece& piece) { return ++piece.bytes.back() != 0; });
  EXPECT_EQ(shown().title, "");
  run_for(1s);
  EXPECT_EQ(shown().title, "The final");
}

TEST_F(Bulletins, AStandbyThatIsBehindCountsOnlyOnceThePrimaryIsSilent) {
  reader_.hear(now_, kPrimary, {.rank = 3, .drained = true});
  reader_.hear(now_ + 1s, kStandby, {.rank = 2});
  EXPECT_TRUE(reader_.is_drained());
  reader_.hear(now_ + 3s, kStandby, {.rank = 2});
  EXPECT_FALSE(reader_.is_drained());
}

TEST_F(Bulletins, AllEdgesTogetherTakeFiveMegabits) {
  post({.poster = poster_of('a')});
  const SignedEdgeReport report{.wanted = DocumentPlace{board_.bulletin_for("")->documents[1].tag}};
  std::size_t pieces = 0;
  for (const Instant end = now_ + 10s; now_ < end; now_ += 1ms)
    pieces += board_.pieces_for(now_, report).size();
  EXPECT_NEAR(pieces * kDocumentPieceBytes * 8 / 10e6, 4.75, 0.25);
}

}  // namespace
}  // namespace mixcast::tracking
