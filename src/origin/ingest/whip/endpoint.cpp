// WHIP's HTTP endpoint (RFC 9725), and the UDP port of the same number that takes the media.
#include "base/crypto/hex.h"
#include "origin/ingest/listeners.h"
#include "origin/ingest/socket.h"
#include "origin/ingest/whip/session.h"
#include "platform/http/server.h"
#include "platform/net/resolve.h"
#include "platform/net/route.h"

namespace mixcast::ingest {
namespace {

using whip::Session;

constexpr std::string_view kPath = "/whip";
constexpr std::size_t kMostOfferBytes = 32 << 10;
constexpr int kMostDatagramsAtOnce = 4096;

http::Response refusal(int status, const std::string& who, const std::string& why) {
  tell_refusal(who, why);
  return {.status = status, .body = fmt::format("The publisher is refused: {}.\n", why)};
}

class Endpoint {
 public:
  Endpoint(const Address& address, std::vector<Fd> ports, Stage& stage)
      : address_(address), ports_(std::move(ports)), stage_(stage) {}

  // On the HTTP server's thread. Any site's script may publish, since it must show the key.
  http::Response respond(const http::Request& request) {
    http::Response response = route(request);
    response.cache = "no-store";
    response.fields = {{"Access-Control-Allow-Headers", "Authorization, Content-Type"},
                       {"Access-Control-Allow-Methods", "POST, DELETE"},
                       {"Access-Control-Expose-Headers", "Location"},
                       {"Accept-Post", "application/sdp"}};
    if (response.status == 401) response.fields.emplace_back("WWW-Authenticate", "Bearer");
    return response;
  }

  [[noreturn]] void receive_forever() {
    std::vector<pollfd> interests;
    std::ranges::transform(ports_, std::back_inserter(interests), [](const Fd& port) {
      return pollfd{port.get(), POLLIN};
    });
    for (std::unique_ptr<Session> session;;) {
      poll(interests.data(), interests.size(), session ? 5 : 250);
      if (const std::lock_guard lock{mutex_}; !session) session = std::move(accepted_);
      const bool must_end = must_end_;  // Before the ports are read, so that nothing sent earlier is lost.
      for (const Fd& port : ports_) receive(port, session.get());
      repeat_farewells(host_now());
      if (!session) continue;
      session->advance(host_now());
      if (must_end || session->is_over())
        farewells_.push_back(std::exchange(session, nullptr)->finish(host_now()));
    }
  }

 private:
  http::Response route(const http::Request& request) {
    if (request.method == "OPTIONS") return {};
    const bool is_session = !session_path_.empty() && request.path == session_path_;
    if (request.path != kPath && !is_session) return http::not_found();
    if (request.method == "GET") return {};
    if (request.method != (is_session ? "DELETE" : "POST")) return {.status = 405};
    if (!is_session) return accept(request);
    session_path_.clear();
    must_end_ = true;
    return {};
  }

  http::Response accept(const http::Request& request) {
    constexpr std::string_view kScheme = "Bearer ";
    const std::string who = "WHIP from " + request.from.to_string();
    const std::string& shown = request.authorization;
    const std::string key = shown.substr(std::min(kScheme.size(), shown.size()));
    if (strncasecmp(shown.c_str(), kScheme.data(), kScheme.size()) != 0 || !stage_.is_key(key))
      return refusal(401, who, "wrong stream key");
    if (request.body_is_too_large) return refusal(413, who, "its offer is over 32 kB");
    const Result<whip::Offer> offer = whip::parse_offer(request.body);
    if (!offer) return refusal(400, who, offer.error());
    auto remuxer = whip::Remuxer::start(offer->accepted("audio") != nullptr, stage_.plan());
    if (!remuxer) return refusal(500, who, remuxer.error());
    stage_.wait_while_faltering();
    auto turn = stage_.claim(
        who, [this] { must_end_ = true; }, key);
    if (!turn && !stage_.is_key(key)) return {.status = 401, .body = "Wrong stream key.\n"};
    if (!turn) return {.status = 409, .body = "Another encoder is already publishing.\n"};
    // The turn is ours, so the last session is gone.
    must_end_ = false;
    session_path_ = fmt::format("{}/{}", kPath, to_hex(fresh_seed()));
    auto session = std::make_unique<Session>(who, *offer, std::move(*remuxer), std::move(turn));
    whip::Terms terms = session->terms();
    terms.candidates = candidates_for(request);
    const std::lock_guard lock{mutex_};
    accepted_ = std::move(session);
    return {.status = 201,
            .type = "application/sdp",
            .body = write_answer(*offer, terms),
            .location = session_path_};
  }

  // Behind a NAT, only the publisher knows by which address it has reached us.
  [[nodiscard]] std::vector<Address> candidates_for(const http::Request& request) const {
    const std::string host =
        request.host.substr(0, request.host.ends_with(']') ? std::string::npos : request.host.rfind(':'));
    const Address own = address_.is_wildcard() ? source_toward(request.from).value_or(address_) : address_;
    std::vector<Address> candidates{{own.ip, address_.port}};
    const auto named = resolve(fmt::format("{}:{}", host, address_.port));
    if (named && *named != candidates.front() && (named->is_v4() || !address_.is_v4()))
      candidates.insert(candidates.begin(), *named);
    return candidates;
  }

  void repeat_farewells(Instant now) {
    std::erase_if(farewells_, [&](const whip::Farewell& each) { return each.is_over(now); });
    for (whip::Farewell& each : farewells_) each.advance(now);
  }

  static void receive(const Fd& port, Session* session) {
    std::array<std::uint8_t, 2048> buffer{};
    for (int count = 0; count < kMostDatagramsAtOnce; ++count) {
      SocketAddress from{};
      socklen_t from_size = sizeof from;
      const ssize_t size =
          recvfrom(port.get(), buffer.data(), buffer.size(), MSG_DONTWAIT, &from.any, &from_size);
      if (size < 0) return;
      if (session == nullptr || size == 0) continue;
      const auto reply = [&port, from, from_size](ByteView datagram) {
        sendto(port.get(), datagram.data(), datagram.size(), MSG_DONTWAIT, &from.any, from_size);
      };
      session->handle_datagram(host_now(), to_address(from), {buffer.begin(), buffer.begin() + size}, reply);
    }
  }

  const Address address_;
  const std::vector<Fd> ports_;
  Stage& stage_;
  std::string session_path_;  // A secret, so it needs no key beside it.
  std::vector<whip::Farewell> farewells_;
  std::atomic<bool> must_end_ = false;
  std::mutex mutex_;  // For the next one.
  std::unique_ptr<Session> accepted_;
};

}  // namespace

Result<Listener> listen_whip(const Address& address, const std::optional<http::Certificate>& tls,
                             Stage& stage) {
  return open_port_at_each_address(address).and_then([&](std::vector<Fd> ports) {
    const auto endpoint = std::make_shared<Endpoint>(address, std::move(ports), stage);
    http::ServerOptions options{.is_public = true, .max_connections = 64, .max_body_bytes = kMostOfferBytes};
    options.certificate = tls;
    return http::Server::start(address, std::bind_front(&Endpoint::respond, endpoint), options)
        .map([&](http::Server server) -> Listener {
          return [endpoint, kept = std::make_shared<http::Server>(std::move(server))] {
            endpoint->receive_forever();
          };
        });
  });
}

}  // namespace mixcast::ingest
