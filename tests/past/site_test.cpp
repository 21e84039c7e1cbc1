// How a server hands the past out. Time is virtual, and only the fetches run on real threads.

#include "edge/past/site.h"

#include <gmock/gmock.h>

#include "edge/past/disk_cache.h"
#include "protocol/ticket/jwt.h"
#include "tests/support/footage.h"

namespace mixcast::testing {
namespace {

using namespace past;
using ::testing::HasSubstr;

constexpr std::size_t kSliceBytes = 100'000;

struct CountingSource : Source {
  std::atomic<int> fetches = 0;
  bool has_ended = false;
  std::future<bool> verdict;  // If set, the next slice arrives in parts, and this says whether it is true.

  Answer fetch_head(const std::string&, const std::stop_token&) override {
    return {Answer::Kind::kFound, "head", false,
            Head{.event = "1",
                 .from = kShowBegins,
                 .to = kShowBegins + 1h,
                 .ended = has_ended,
                 .rungs = {{"r0"}}}};
  }
  Answer fetch_slice(const std::string&, const SliceName&, const std::stop_token&,
                     const http::Client::Progress& progress) override {
    ++fetches;
    const std::string file(kSliceBytes, 'x');
    if (!verdict.valid()) return {Answer::Kind::kFound, file, true};
    progress(file.substr(0, kSliceBytes / 2), kSliceBytes);
    progress(file, kSliceBytes);
    return verdict.wait_for(1min) == std::future_status::ready && verdict.get()
               ? Answer{Answer::Kind::kFound, file, true}
               : Answer{};
  }
};

std::string slice_at(Duration offset) {
  return SliceName{"1", "r0", slot_at(kShowBegins + offset)}.to_string();
}
Address fan(int number) { return Address::v4(0xc6120000 + number, 1); }

class PastSite : public ::testing::Test {
 protected:
  PastSite() {
    site.set_event({});
    site.set_bandwidth(Rate::kbps(10'000'000));
  }

  http::Response ask(const std::string& path, const Address& from = fan(1), const std::string& query = "") {
    return site.respond(now, wall, {.from = from, .path = site.root() + path, .query = query});
  }
  // As the web server holds a request.
  http::Response get(const std::string& path, const std::string& query = "") {
    http::Response response = ask(path, fan(1), query);
    for (const Instant limit = host_now() + 1min; response.hold > 0s && host_now() < limit;
         std::this_thread::sleep_for(1ms))
      response = ask(path, fan(1), query);
    return response;
  }

  EventKey key = real_crypto().event_key({1});
  Instant now{1h};
  EventTime wall = kShowBegins + 1h;
  std::shared_ptr<CountingSource> source = std::make_shared<CountingSource>();
  Site site{key.channel, source};
};

TEST_F(PastSite, ACrowdThatWantsOneSliceCausesOneFetch) {
  ASSERT_EQ(get("head").status, 200);
  for (int i = 0; i < 1000; ++i) std::ignore = ask(slice_at(1min), fan(i));
  const http::Response response = get(slice_at(1min));
  EXPECT_EQ(response.shared_body->bytes.size(), kSliceBytes);
  EXPECT_EQ(response.cache, "public, max-age=86400, immutable");
  EXPECT_TRUE(response.is_bulk);
  EXPECT_EQ(source->fetches, 1);
}

TEST_F(PastSite, ASliceIsPassedOnAsItArrivesButIsWholeOnlyOnceVerified) {
  for (const bool is_true : {true, false}) {
    std::promise<bool> verdict;
    source->verdict = verdict.get_future();
    const http::Response response = get(slice_at(is_true ? 0s : 1min));
    const http::ArrivingBody& body = *response.shared_body->arriving;
    EXPECT_EQ(body.ready, kSliceBytes / 2);
    verdict.set_value(is_true);
    for (const Instant limit = host_now() + 1min;
         !body.failed && body.ready < kSliceBytes && host_now() < limit;)
      std::this_thread::sleep_for(1ms);
    EXPECT_EQ(body.failed, !is_true);
    EXPECT_EQ(body.bytes.substr(0, body.ready), std::string(is_true ? kSliceBytes : kSliceBytes / 2, 'x'));
  }
}

TEST_F(PastSite, ANameOutsideTheHeadCausesNoFetchAndIsNotCached) {
  ASSERT_EQ(get("head").status, 200);
  const std::string good = slice_at(0s);
  for (const std::string& name : {slice_at(-1s), slice_at(2h), "2" + good.substr(1), "1/r1" + good.substr(4),
                                  "1/r0/0" + good.substr(5), good + "/", std::string{}}) {
    const http::Response response = ask(name);
    EXPECT_EQ(response.status, 404) << name;
    EXPECT_EQ(response.cache, "no-store");
  }
  EXPECT_GT(ask(slice_at(1h)).hold, 0s) << "the newest slice is awaited";
  EXPECT_EQ(source->fetches, 0);
}

TEST_F(PastSite, ViewersGetNoMoreThanItsBandwidthAndEdgesComeFirst) {
  ASSERT_EQ(get(slice_at(0s)).status, 200);
  site.set_bandwidth(Rate::of(10 * kSliceBytes, 1s));
  site.set_edges({fan(999)});
  int served = 0;
  for (int i = 0; i < 10'000; ++i, now += 1ms) served += ask(slice_at(0s), fan(i % 500)).status == 200;
  EXPECT_NEAR(served, 110, 2);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(ask(slice_at(0s), fan(999)).status, 200);
  now += 1s;
  EXPECT_THAT(ask(slice_at(0s), fan(600)).body, HasSubstr("full"));
}

TEST_F(PastSite, ATicketBuysAFolderThatAllShareAndThatExpires) {
  const EventKey issuer = ticket::own_issuer(real_crypto(), key);
  const auto secrets = ticket::Secrets::of_event(real_crypto(), key, issuer.channel);
  site.set_event({.beacon{{.tickets = secrets.public_keys()}}, .secrets = secrets});
  const auto ticket_of = [&](const EventKey& signer, const std::string& seat, Duration left) {
    return "ticket=" + ticket::write_ticket(real_crypto(), signer, key.channel, {seat, wall + left});
  };
  EXPECT_EQ(get("head").status, 403);
  EXPECT_EQ(get(slice_at(0s)).status, 403);
  EXPECT_EQ(get("head", ticket_of(key, "a", 1h)).status, 403);
  EXPECT_EQ(get("head", ticket_of(issuer, "a", -1s)).status, 403);

  const http::Response redirection = get("head", ticket_of(issuer, "a", 1h));
  EXPECT_EQ(redirection.cache, "no-store");
  EXPECT_EQ(redirection.location, get("head", ticket_of(issuer, "b", 1h)).location);
  EXPECT_EQ(get(redirection.location).status, 200);
  EXPECT_EQ(get("head", ticket_of(issuer, "a", 1h) + "~2").status, 403) << "another holder has the seat";
  now += 16s;
  EXPECT_EQ(get("head", ticket_of(issuer, "a", 1h) + "~2").status, 302);
  const std::string slice = redirection.location.substr(0, 33) + slice_at(0s);
  EXPECT_EQ(get(slice).cache, "public, max-age=600, immutable");
  wall += Access::kFolderPeriod;
  EXPECT_EQ(get(slice).status, 200);
  wall += Access::kFolderPeriod;
  EXPECT_EQ(get(slice).status, 403);
}

TEST_F(PastSite, ACrowdThatWaitsForBandwidthIsLookedAtOnlySoOften) {
  ASSERT_EQ(get(slice_at(0s)).status, 200);
  site.set_bandwidth(kLeastBandwidth);
  std::multimap<Instant, int> due;
  for (int i = 0; i < 2000; ++i) due.emplace(now, i);
  int looks = 0;
  for (const Instant end = now + 2s; due.begin()->first < end; ++looks) {
    const auto next = due.extract(due.begin());
    now = next.key();
    due.emplace(now + ask(slice_at(0s), fan(next.mapped())).recheck, next.mapped());
  }
  EXPECT_LT(looks, 5000);
}

TEST_F(PastSite, AnEdgeDoesNotPassForAnOrigin) {
  ASSERT_EQ(get("head").status, 200);
  EXPECT_EQ(get("head", std::string{kOnlyOrigins}).status, 421);
}

TEST_F(PastSite, AReplayIsGoneOnceTheNextEventIsOnAirThoughAnOriginStillOffersIt) {
  source->has_ended = true;
  site.set_event({.beacon{{.first_segment = 5, .end = 5}}});
  ASSERT_EQ(get(slice_at(0s)).status, 200);
  site.set_event({.beacon{{.first_segment = 1000}}});
  EXPECT_EQ(get(slice_at(0s)).status, 503);
  EXPECT_EQ(get("head").status, 503);
}

TEST_F(PastSite, AnOpenRunServesNothingByTheHeadOfAPaidOne) {
  const auto secrets = ticket::Secrets::of_event(real_crypto(), key, key.channel);
  site.set_event({.beacon{{.tickets = secrets.public_keys()}}, .secrets = secrets});
  ASSERT_EQ(get(ServerKey{secrets}.path_of(slice_at(0s))).status, 200);
  site.set_event({});
  EXPECT_EQ(ask(slice_at(0s)).status, 503);
}

TEST(PastStore, DropsTheLeastRecentlyUsedSlice) {
  const auto source = std::make_shared<CountingSource>();
  Store store{source, kSliceBytes * 7 / 2};
  const Instant limit = host_now() + 1min;
  for (const Slot slot : {1, 2, 3, 1, 4, 1, 5, 1, 2}) {
    while (store.slice({}, "", {"1", "r0", slot}).kind != Answer::Kind::kFound && host_now() < limit)
      std::this_thread::sleep_for(1ms);
    EXPECT_LE(store.bytes_held(), kSliceBytes * 7 / 2);
  }
  EXPECT_EQ(source->fetches, 6);
}

TEST(PastStore, ForgetsAReplayThatNoOriginOffersAnyMore) {
  struct StoppingSource : CountingSource {
    Answer fetch_head(const std::string&, const std::stop_token&) override {
      return ++fetches == 1 ? Answer{Answer::Kind::kFound, "head", false, Head{.ended = true}} : Answer{};
    }
  };
  Store store{std::make_shared<StoppingSource>()};
  const Instant limit = host_now() + 1min;
  for (const Instant now : {Instant{0s}, Instant{9s}, Instant{11s}}) {
    for (; store.head_checked() < now && host_now() < limit; std::this_thread::sleep_for(1ms))
      store.refresh_head(now, "", 1s);
    EXPECT_EQ(store.head().has_value(), now < Instant{10s});
  }
}

TEST(PastDiskCache, AStageTakesOnlyItsShareOfHalfTheDisk) {
  const Scratch scratch;
  const double share = 20'000.0 / static_cast<double>(std::filesystem::space(scratch / "").available);
  const auto cache = DiskCache::open(scratch / "", 1'000'000, share).value();
  for (const std::size_t size : {2000, 50'000}) cache->put(std::to_string(size), std::string(size, 'x'));
  EXPECT_TRUE(cache->get("2000"));
  EXPECT_FALSE(cache->get("50000"));
}

TEST(PastDiskCache, KeepsTheNewestFilesThatFit) {
  const Scratch scratch;
  const auto cache = DiskCache::open(scratch / "", 10'000).value();
  const auto file = [](int number) {
    return std::string(500 + number * 37 % 500, static_cast<char>(number));
  };
  for (int newest = 0; newest < 200; ++newest) {
    cache->put(std::to_string(newest), file(newest));
    cache->put("too large", std::string(10'001, 'x'));
    std::size_t held = 0;
    for (int number = 0; number <= newest; ++number) {
      const auto got = cache->get(std::to_string(number));
      ASSERT_TRUE(got ? got == file(number) : number <= newest - 8) << number << " of " << newest;
      held += got ? got->size() : 0;
    }
    ASSERT_LE(held, 10'000U);
  }
  EXPECT_TRUE(std::filesystem::is_empty(scratch / ""));
}

}  // namespace
}  // namespace mixcast::testing
