#include "broadcast/watch_page.h"

#include <fmt/format.h>

#include "http/assets.h"

namespace mixcast {
namespace {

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
  return pairs.empty() ? "" : fmt::format("?{}", fmt::join(pairs, "&"));
}

// A page cannot look names up, so its link has the trackers' addresses.
Result<std::string> fragment_for(const EventLink& event, const WatchPageOptions& options) {
  return event.resolve_trackers().map([&](const std::vector<Address>& trackers) {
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

// Only the watch page's files are built in compressed, and every browser that can run it takes gzip.
http::Response respond(const http::Request& request) {
  return http::serve_compressed(request.path.size() <= 1 ? "index.html" : request.path.substr(1));
}

}  // namespace

Result<WatchPage> WatchPage::open(const WatchPageOptions& options, const Address& mesh_port,
                                  const EventLink& event) {
  const auto fragment = fragment_for(event, options);
  if (!fragment) return fail("{}", fragment.error());
  return http::Server::start(options.web.listen.value_or(mesh_port), respond,
                             {.is_public = true, .certificate = options.web.certificate})
      .map([&](http::Server server) {
        std::string link = url_of(options, event.trackers.front(), server.address().port) + "#" + *fragment;
        return WatchPage{std::move(server), std::move(link)};
      });
}

}  // namespace mixcast
