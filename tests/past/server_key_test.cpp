// An edge fetches a ticketed event's past from its origin, by plain HTTP.

#include <gmock/gmock.h>

#include "edge/past/site.h"
#include "edge/past/upstream.h"
#include "platform/http/framing.h"
#include "platform/http/server.h"
#include "tests/support/footage.h"

namespace mixcast::testing {
namespace {

using namespace past;

const EventKey kKey = real_crypto().event_key({1});
const std::string kVideo(188, 'v');

struct SigningSource : Source {
  Answer fetch_head(const std::string&, const std::stop_token&) override {
    const Head head{.event = "1", .from = kShowBegins, .to = kShowBegins + 1h, .rungs = {{"r0"}}};
    return {Answer::Kind::kFound, sign_head(kKey, head), false, head};
  }
  Answer fetch_slice(const std::string&, const SliceName& name, const std::stop_token&,
                     const http::Client::Progress&) override {
    const Segment segment{1, kShowBegins, true, 188, {kVideo.begin(), kVideo.end()}};
    return {Answer::Kind::kFound, sign_slice(kKey, name, {.segments = {segment}}), true};
  }
};

TEST(PastBetweenServers, NeitherTheRequestsNorTheAnswersLeadToVideo) {
  const auto secrets = ticket::Secrets::of_event(real_crypto(), kKey, kKey.channel);
  const EventState event{.beacon{{.tickets = secrets.public_keys()}}, .secrets = secrets};
  const auto slice_at = [](Duration at) {
    return SliceName{"1", "r0", slot_at(kShowBegins + at)}.to_string();
  };
  Site origin{kKey.channel, std::make_shared<SigningSource>()};
  origin.set_event(event);
  const auto server = http::Server::start(Address::loopback(0), [&](const http::Request& request) {
    const std::string folder = request.path.substr(0, request.path.find('/', origin.root().size()) + 1);
    EXPECT_EQ(origin.respond(host_now(), kShowBegins, {.path = folder + slice_at(1min)}).status, 403);
    http::Response response = origin.respond(host_now(), kShowBegins, request);
    EXPECT_EQ(body_of(response).find(kVideo), std::string::npos);
    return response;
  });

  const Scratch scratch;
  const std::atomic<std::uint16_t> no_port = 0;
  const UpstreamOptions options{
      .origins = {"http://" + server->address().to_string()}, .cache_folder = scratch / "", .cache_mb = 1};
  Site edge{kKey.channel, make_upstream(kKey.channel, options, no_port)};
  edge.set_event(event);
  const auto ask = [&](const std::string& path, const std::string& query = {}) {
    return edge.respond(host_now(), kShowBegins, {.path = edge.root() + path, .query = query});
  };
  const std::string token =
      ticket::write_ticket(real_crypto(), kKey, kKey.channel, {"ada", kShowBegins + 1h});
  const std::string path = ask("head", "ticket=" + token).location.substr(0, 33) + slice_at(0s);
  for (const Instant limit = host_now() + 1min; ask(path).status != 200 && host_now() < limit;)
    std::this_thread::sleep_for(5ms);
  EXPECT_NE(body_of(ask(path)).find(kVideo), std::string::npos);
}

}  // namespace
}  // namespace mixcast::testing
