#include "origin/control/watch_page.h"

#include <fmt/format.h>

#include <atomic>
#include <ctime>
#include <nlohmann/json.hpp>

#include "base/crypto/hex.h"
#include "base/guest.h"
#include "edge/websocket/tunnel_sockets.h"
#include "platform/http/assets.h"
#include "protocol/mesh/segments/layout.h"

namespace mixcast {
namespace {

using nlohmann::json;

// Everyone who comes early fetches it, over the origin's uplink.
constexpr std::size_t kMaxPosterBytes = 300'000;
// Of the uplink, for HTTP streams. The rest is the mesh's.
constexpr double kStreamShare = 1.0 / 3;
// A show that began early and has been off the air for this long was a rehearsal.
constexpr Duration kLongestBreak = 15min;

std::string percent_encoded(std::string_view text) {
  std::string encoded;
  for (const unsigned char letter : text)
    encoded += std::isalnum(letter) != 0 || std::string_view{".:/-"}.find(letter) != std::string_view::npos
                   ? std::string(1, static_cast<char>(letter))
                   : fmt::format("%{:02X}", letter);
  return encoded;
}

std::string query_of(const WatchPageOptions& options) {
  std::vector<std::string> pairs;
  if (!options.title.empty()) pairs.push_back("title=" + percent_encoded(options.title));
  for (const std::string& url : options.fallbacks) pairs.push_back("relay=" + percent_encoded(url));
  if (!options.safety_net.empty()) pairs.push_back("net=" + percent_encoded(options.safety_net));
  return pairs.empty() ? "" : fmt::format("?{}", fmt::join(pairs, "&"));
}

// A page cannot look names up, so its link has the trackers' addresses.
Result<std::string> fragment_for(const EventLink& event, const WatchPageOptions& options) {
  return event.resolve_trackers(1min).map([&](const std::vector<Address>& trackers) {
    EventLink numeric = event;
    numeric.trackers.clear();
    for (const Address& tracker : trackers) numeric.trackers.push_back(tracker.to_string());
    const std::string link = numeric.to_string();
    return link.substr(link.find("//") + 2) + query_of(options);
  });
}

std::string url_of(const WatchPageOptions& options, const std::string& name, std::uint16_t port) {
  if (!options.url.empty()) return options.url;
  const std::string host =
      options.web.listen ? fmt::format("{}:{}", name.substr(0, name.rfind(':')), port) : name;
  return fmt::format("{}://{}/", options.web.certificate ? "https" : "http", host);
}

Result<http::Response> read_poster(const Path& path) {
  if (path.empty()) return http::not_found();
  const auto bytes = read_file(path, kMaxPosterBytes);
  if (!bytes) return fail("--poster, of at most {} kB: {}", kMaxPosterBytes / 1000, bytes.error());
  std::string body{bytes->begin(), bytes->end()};
  const char* type = body.starts_with("\xff\xd8")  ? "image/jpeg"
                     : body.starts_with("\x89PNG") ? "image/png"
                     : body.find("WEBP") == 8      ? "image/webp"
                                                   : nullptr;
  if (type == nullptr) return fail("--poster: give a JPEG, PNG or WebP");
  const auto shared = std::make_shared<const std::string>(std::move(body));
  return http::Response{.type = type, .shared_body = http::SharedBody{*shared, shared}};
}

}  // namespace

Result<> check_poster(const Path& poster) {
  return read_poster(poster).map([](const http::Response&) {});
}

struct WatchPage::Site {
  const std::string folder;  // Only those who have the link know it.
  const http::Response poster;
  const std::string starts_at;
  StreamSite stream;
  json event;
  std::atomic<int> http_viewers = 0;
  TunnelSockets sockets;
  std::uint16_t last_guest = 0;
  bool has_origin = true;
  // The stream cannot see which tickets the tracker has in use, so each would serve a second viewer.
  bool has_tickets = false;
  bool tunnels_full = false;
  Instant on_air_at = kLongAgo;

  http::Response respond(const http::Request& request) {
    if (request.path == "/socket" && has_origin) return sockets.accept(request, next_guest());
    if (request.path.starts_with(StreamSite::kRoot)) return stream.respond(host_now(), wall_clock(), request);
    if (request.path == folder + "poster") return poster;
    if (request.path == folder + "event.json") {
      sockets.note_visit(request);
      return {.type = "application/json",
              .body = event.dump(-1, ' ', false, json::error_handler_t::replace),
              .cache = "public, max-age=1"};
    }
    // Only the watch page's files are built in compressed, and every browser that can run it takes gzip.
    return http::serve_compressed(request.path.size() <= 1 ? "index.html" : request.path.substr(1));
  }

  void note(const News& news) {
    event["viewers"] = news.viewers;
    if (news.on_air) on_air_at = host_now();
    const bool begun = host_now() - on_air_at < kLongestBreak;
    event["starts_at"] = begun ? "" : starts_at;
    event["interrupted"] = begun && !news.on_air;
    // Streams and tunnels have the same third of the uplink, so each takes no newcomer beside the other.
    tunnels_full = news.tunnels_full;
    const bool full = tunnels_full || stream.stats(host_now()).streams > 0;
    event["tunnel"] = news.ended || news.closing ? "closed" : full ? "full" : "open";
    if (news.next_is_on) event["tunnel"] = "full";
    event["ended"] = news.ended && !news.next_is_on;
    event["edges"] = news.edges;
    stream.set_route({.edges = news.edges});
    has_origin = !news.ended;
  }

  Address next_guest() {
    while (++last_guest == 0 || sockets.has(guest_address(last_guest))) {
    }
    return guest_address(last_guest);
  }
};

Result<WatchPage> WatchPage::open(const WatchPageOptions& options, const Address& mesh_port,
                                  const EventLink& event) {
  const auto fragment = fragment_for(event, options);
  if (!fragment) return fail("{}", fragment.error());
  auto poster = read_poster(options.poster);
  if (!poster) return fail("{}", poster.error());
  // The next event's poster must not come from a browser's cache.
  const std::string poster_url = options.poster.empty() ? "" : fmt::format("poster?{}", std::time(nullptr));
  const std::shared_ptr<Site> site{new Site{
      .folder = fmt::format("/{}/", to_hex(event.channel)),
      .poster = std::move(*poster),
      .starts_at = options.starts_at,
      .stream = StreamSite{event.channel},
      .event = {{"title", options.title}, {"fallbacks", options.fallbacks}, {"poster", poster_url}}}};
  site->note({});
  return http::Server::start(options.web.listen.value_or(mesh_port), std::bind_front(&Site::respond, site),
                             {.is_public = true, .certificate = options.web.certificate})
      .map([&](http::Server server) {
        std::string link = url_of(options, event.trackers.front(), server.address().port) + "#" + *fragment;
        server.repeat(StreamSite::kTick, [site] {
          site->stream.tick(host_now(), wall_clock());
          site->http_viewers = site->stream.stats(host_now()).viewers;
        });
        return WatchPage{site, std::move(server), std::move(link)};
      });
}

TunnelMail& WatchPage::connect_mail() { return site_->sockets.connect_mail(server_); }

// The rest is for keyframes and repairs. Without a floor, nobody could join an event that is full.
void WatchPage::share_uplink(Rate uplink, Rate used, bool is_assumed) {
  const Rate unused{uplink.bits_per_second - used.bits_per_second};
  // Held to a guess, the page would take seconds on a line that has room.
  if (!is_assumed) server_.limit_rate(std::max(unused * (2.0 / 3), uplink * 0.125));
  server_.post([site = site_, most = std::min(unused * (2.0 / 3), uplink * kStreamShare)] {
    site->stream.set_bandwidth(site->tunnels_full || site->has_tickets ? Rate{} : most);
  });
}

void WatchPage::set_event(const std::optional<EventState>& event) {
  server_.post([site = site_, event] {
    site->stream.set_event(event);
    if (event) site->has_tickets = event->beacon.beacon.tickets.has_value();
  });
}

void WatchPage::add(const Body& body) {
  server_.post([site = site_, body] { site->stream.add(host_now(), body); });
}

int WatchPage::http_viewers() const { return site_->http_viewers; }

void WatchPage::update(const News& news) {
  server_.post([site = site_, news] { site->note(news); });
}

}  // namespace mixcast
