#include "origin/control/watch_page.h"

#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>

#include "edge/http/page_site.h"
#include "protocol/mesh/playback/unpacker.h"
#include "protocol/mesh/segments/layout.h"

namespace mixcast {
namespace {

// Of the uplink, for HTTP streams. The rest is the mesh's.
constexpr double kStreamShare = 1.0 / 3;
// Of the uplink, which the past leaves free for keyframes, repairs and joiners.
constexpr double kLiveReserve = 0.3;
constexpr std::size_t kMaxWaitingVisits = 4096;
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
std::string fragment_for(EventLink event, const std::vector<Address>& trackers,
                         const WatchPageOptions& options) {
  event.trackers.clear();
  for (const Address& tracker : trackers) event.trackers.push_back(tracker.to_string());
  const std::string link = event.to_string();
  return link.substr(link.find("//") + 2) + query_of(options);
}

std::string url_of(const WatchPageOptions& options, const std::string& name, std::uint16_t port) {
  if (!options.url.empty()) return options.url;
  const std::string host =
      options.web.listen ? fmt::format("{}:{}", name.substr(0, name.rfind(':')), port) : name;
  return fmt::format("{}://{}/", options.web.certificate ? "https" : "http", host);
}

// A partner is taken to be set up like this server. No certificate would be valid for its address.
std::vector<std::string> sites_of_partners(const WatchPageOptions& options) {
  std::vector<std::string> urls;
  if (options.web.certificate || options.url.starts_with("https:")) return urls;
  for (Address site : options.partners) {
    if (options.web.listen) site.port = options.web.listen->port;
    urls.push_back(fmt::format("http://{}/", site.to_string()));
  }
  return urls;
}

// Not every router lets a host reach its own public address.
Result<DoorSocket> open_doors(const ChannelId& channel, std::vector<Address> trackers,
                              const Address& mesh_port) {
  trackers.front() = mesh_port.is_wildcard() ? Address::loopback(mesh_port.port) : mesh_port;
  return DoorSocket::open(channel, trackers);
}

}  // namespace

Result<SharedPoster> read_poster(const Path& path) {
  if (path.empty()) return nullptr;
  const auto bytes = read_file(path, Poster::kMaxBytes);
  if (!bytes) return fail("--poster, of at most {} kB: {}", Poster::kMaxBytes / 1000, bytes.error());
  return make_poster({bytes->begin(), bytes->end()}).map_error([](const std::string& why) {
    return "--poster: " + why;
  });
}

struct WatchPage::Site {
  PageSite page;
  PageDetails details;
  Instant on_air_at;
  std::vector<std::string> partners;
  bool stands_by = false;
  std::atomic<bool> begun = false;
  std::mutex mutex;  // For the next two, which the origin's thread reads.
  SiteStats stats;
  std::vector<Address> visits;
  std::shared_ptr<past::ArchiveSource> archive;  // Null without rewind.

  http::Response respond(const http::Request& request) {
    if (request.path == page.folder() + "event.json") {
      const std::scoped_lock lock{mutex};
      if (visits.size() < kMaxWaitingVisits) visits.push_back(request.from);
    }
    return page.respond(request);
  }

  // The origin publishes in order, so HLS needs no playback to wait for.
  void add(Instant now, const Body& body) {
    if (stands_by) return;
    page.add(now, body);
    if (body.rung() != kWholeStream) return;
    if (body.header().size == 0) return page.show(Ended{});
    std::deque<ViewerEvent> events;
    Unpacker unpacker{events};
    unpacker.play(now, body, {}, now, SwitchReason::kChoice);
    unpacker.flush(now);
    for (const ViewerEvent& event : events) page.show(event);
  }

  void describe() {
    PageDetails shown = details;
    if (begun) shown.starts_at.clear();
    page.describe(shown);
  }

  void note(const News& news) {
    if (news.on_air) on_air_at = host_now();
    begun = host_now() - on_air_at < kLongestBreak;
    describe();
    page.description().update({{"viewers", news.viewers},
                               {"on_air", news.on_air},
                               {"interrupted", begun && !news.on_air},
                               {"open", (!news.ended && !news.closing) || news.next_is_on},
                               {"ended", news.ended && !news.next_is_on}});
    page.set_route({.edges = news.edges, .partners = partners, .in_house = news.in_house});
  }

  void tick(Instant now) {
    page.tick(now);
    const std::scoped_lock lock{mutex};
    stats = page.stats(now);
  }
};

Result<WatchPage> WatchPage::open(const WatchPageOptions& options, const Address& mesh_port,
                                  const EventLink& event, const std::vector<Address>& trackers,
                                  const PageDetails& details) {
  auto doors = open_doors(event.channel, trackers, mesh_port);
  if (!doors) return fail("{}", doors.error());
  const std::shared_ptr<Site> site{
      new Site{.page{event.channel, std::move(*doors)}, .details = details, .on_air_at = options.on_air_at}};
  site->partners = sites_of_partners(options);
  site->page.description()["fallbacks"] = options.fallbacks;
  if (options.past.window > 0s) {
    site->archive = past::make_archive_source(options.past, wall_clock());
    if (!options.partners.empty()) site->archive->set_horizon(Horizon::unknown());
    site->page.offer_past(site->archive);
    site->page.description()["rewind"] = nlohmann::json::object();
  }
  site->note({});
  return http::Server::start(options.web.listen.value_or(mesh_port), std::bind_front(&Site::respond, site),
                             {.is_public = true, .certificate = options.web.certificate})
      .map([&](http::Server server) {
        std::string link = url_of(options, event.trackers.front(), server.address().port) + "#" +
                           fragment_for(event, trackers, options);
        server.repeat(StreamSite::kTick, [site] { site->tick(host_now()); });
        return WatchPage{site, std::move(server), std::move(link)};
      });
}

std::vector<Address> WatchPage::take_visits() {
  const std::scoped_lock lock{site_->mutex};
  return std::exchange(site_->visits, {});
}

// The rest is for keyframes and repairs. Without a floor, nobody could join an event that is full.
void WatchPage::share_uplink(Rate uplink, Rate used, bool is_assumed) {
  const Rate unused{uplink.bits_per_second - used.bits_per_second};
  // Held to a guess, the page would take seconds on a line that has room.
  if (!is_assumed) server_.limit_rate(std::max(unused * (2.0 / 3), uplink * 0.125));
  const double left = unused.to_kbps() - stream_stats().lasting_rate.to_kbps();
  const Rate for_past = std::max(Rate::kbps(left - uplink.to_kbps() * kLiveReserve), past::kLeastBandwidth);
  server_.limit_bulk_rate(for_past);
  server_.post([site = site_, for_past, spare = unused * (2.0 / 3), most = uplink * kStreamShare] {
    if (site->page.past() != nullptr) site->page.past()->set_bandwidth(for_past);
    site->page.stream().set_bandwidth(std::min(spare, most), most);
  });
}

void WatchPage::set_edges(const std::vector<tracking::EdgeReport>& edges) {
  std::vector<tracking::EdgeContact> contacts;
  std::vector<Address> hosts;
  std::vector<std::string> urls;
  for (const tracking::EdgeReport& edge : edges) {
    if (!edge.serves.empty()) continue;  // Anybody may read these.
    contacts.push_back({edge.first_shard, static_cast<int>(edge.rooms.size()), edge.url});
    hosts.push_back(edge.first_shard);
    if (!edge.url.empty()) urls.push_back(edge.url);
  }
  server_.post([site = site_, contacts, hosts, urls] {
    site->page.reports().set_edges(contacts);
    if (site->page.past() == nullptr) return;
    site->page.past()->set_edges(hosts);
    site->page.description()["rewind"]["edges"] = urls;
  });
}

void WatchPage::describe(const PageDetails& details) {
  server_.post([site = site_, details] {
    // What was on the air before a new start was set, such as a test, is not its show.
    if (!details.starts_at.empty() && details.starts_at != site->details.starts_at)
      site->on_air_at = kLongAgo;
    site->details = details;
    site->describe();
  });
}

bool WatchPage::has_begun() const { return site_->begun; }

void WatchPage::set_event(const std::optional<EventState>& event) {
  server_.post([site = site_, event] { site->page.set_event(event); });
}

void WatchPage::add(const Body& body) {
  server_.post([site = site_, body] { site->add(host_now(), body); });
  server_.ask_again();
}

void WatchPage::set_standing_by(bool stands_by) {
  if (std::exchange(stands_by_, stands_by) == stands_by) return;
  server_.post([site = site_, stands_by] { site->page.set_standing_by(site->stands_by = stands_by); });
}

void WatchPage::doubt_end(Duration since_end) {
  server_.post([site = site_, since_end] { site->page.doubt_end(since_end); });
}

void WatchPage::set_horizon(const Horizon& horizon) {
  if (site_->archive) site_->archive->set_horizon(horizon);
}

SiteStats WatchPage::stream_stats() const {
  const std::scoped_lock lock{site_->mutex};
  return site_->stats;
}

void WatchPage::update(const News& news) {
  server_.post([site = site_, news] { site->note(news); });
}

}  // namespace mixcast
