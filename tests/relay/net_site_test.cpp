#include "edge/http/net_site.h"

#include <gmock/gmock.h>

#include "base/crypto/hex.h"

namespace mixcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Segments come ten a second, and every twentieth is a keyframe.
class NetSiteTest : public testing::Test {
 protected:
  void add_until(SegmentId last, const std::optional<ticket::Secrets>& secrets = {}) {
    for (; next_ <= last; ++next_) {
      const wire::SegmentHeader header{.id = next_, .size = 188, .keyframe = next_ % 20 == 0};
      const Segment segment{.born = EventTime{1h} + next_ * 100ms, .media = Bytes(188)};
      site_.add(now_ += 100ms, Body::sign(channel_, key_, header, segment, {}), secrets);
    }
  }

  http::Response get(std::string_view name) {
    return site_.respond(now_, fmt::format("/net/{}/{}", folder_, name));
  }

  std::string body_of(std::string_view name) { return std::string{get(name).shared_body.value().bytes}; }

  // Up to the first that does not verify.
  std::vector<SegmentId> segments_in(const std::string& body) {
    std::vector<SegmentId> ids;
    for (Reader in{bytes_of(body)}; const auto segment = Body::read(channel_, in);)
      ids.push_back(segment->header().id);
    return ids;
  }

  const EventKey key_ = real_crypto().event_key({});
  const Channel channel_{real_crypto(), key_.channel};
  NetSite site_{key_.channel};
  std::string folder_ = to_hex(key_.channel);
  Instant now_{1h};
  SegmentId next_ = 0;
};

TEST_F(NetSiteTest, ServesSignedSegmentsOfWhichNoByteCanBeChanged) {
  site_.set_run({});
  add_until(43);
  EXPECT_THAT(segments_in(body_of("start")), ElementsAre(40, 41, 42, 43));
  EXPECT_THAT(segments_in(body_of("36-39")), ElementsAre(36, 37, 38, 39));
  const std::string whole = body_of("37");
  EXPECT_THAT(segments_in(whole), ElementsAre(37));
  for (std::size_t i = 0; i < whole.size(); ++i) {
    std::string forged = whole;
    forged[i] ^= 1;
    EXPECT_THAT(segments_in(forged), IsEmpty()) << i;
    EXPECT_THAT(segments_in(whole.substr(0, i)), IsEmpty()) << i;
  }
}

TEST_F(NetSiteTest, ACacheMayKeepARefusalOnlyIfItWillNotSoonBeWrong) {
  site_.set_run({});
  add_until(41);
  EXPECT_GT(get("40-43").hold, 0ms);
  EXPECT_EQ(get("70").cache, "no-store");
  now_ += 2s;  // The source has stalled, and the whole audience asks.
  for (const char* name : {"42", "start"}) {
    EXPECT_EQ(get(name).status, 404);
    EXPECT_EQ(get(name).cache, "public, max-age=1");
  }
}

// A cache may take another spelling for the name itself.
TEST_F(NetSiteTest, AStrangerCanNeitherLeaveARefusalInACacheNorHaveManyNamesHeld) {
  site_.set_run({});
  add_until(141);
  for (const char* name : {"%3142", "/142", "x/../142", "start1"})
    EXPECT_EQ(get(name).cache, "no-store") << name;
  int held = 0;
  for (int id = 0; id < 1000; ++id) held += get(std::to_string(id)).hold > 0ms;
  EXPECT_LE(held, 64);
  folder_ = fmt::format("%{:x}{}", int{folder_[0]}, folder_.substr(1));
  EXPECT_EQ(get("142").cache, "no-store");
}

TEST_F(NetSiteTest, WithTicketsOnlyARecentPasssFolderIsServed) {
  const auto secrets = ticket::Secrets::of_event(real_crypto(), key_, {});
  site_.set_run({.tickets = secrets.public_keys()});
  add_until(3, secrets);
  EXPECT_EQ(get("3").status, 403);
  folder_ = to_hex(secrets.net_folder(real_crypto(), EventTime{1h}));
  EXPECT_EQ(get("3").status, 200);
  next_ = 2399;
  add_until(2399, secrets);
  EXPECT_EQ(get("2399").status, 200);
  add_until(2400, secrets);
  EXPECT_EQ(get("2400").status, 403);
}

TEST_F(NetSiteTest, TheOpenFolderHasNothingOfARunWithTickets) {
  const auto secrets = ticket::Secrets::of_event(real_crypto(), key_, {});
  site_.set_run({});
  add_until(9);
  site_.set_run({.first_segment = 10, .tickets = secrets.public_keys()});
  add_until(17, secrets);
  EXPECT_EQ(get("17").status, 403);
  site_.set_run({.first_segment = 20});
  add_until(21);  // Two of the paid run come late.
  site_.set_run({.first_segment = 22});
  for (SegmentId id = 10; id <= 21; ++id)
    EXPECT_EQ(get(std::to_string(id)).status, id < 20 ? 404 : 200) << id;
}

}  // namespace
}  // namespace mixcast
