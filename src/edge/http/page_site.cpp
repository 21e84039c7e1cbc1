#include "edge/http/page_site.h"

#include "base/crypto/hex.h"
#include "platform/http/assets.h"

namespace mixcast {

PageSite::PageSite(const ChannelId& channel, DoorSocket doors)
    : folder_(fmt::format("/{}/", to_hex(channel))), stream_(channel), doors_(std::move(doors)) {
  doors_.add(stream_.door());
}

void PageSite::set_event(const std::optional<EventState>& event) {
  stream_.set_event(event);
  if (event && event->secrets) doors_.exchange(host_now());
}

void PageSite::set_route(const StreamSite::Route& route) {
  description_["edges"] = route.edges;
  stream_.set_route(route);
}

void PageSite::tick(Instant now) {
  doors_.exchange(now);
  stream_.tick(now, wall_clock());
}

http::Response PageSite::respond(const http::Request& request) {
  if (request.path.starts_with(StreamSite::kRoot)) return stream_.respond(host_now(), wall_clock(), request);
  if (request.path == folder_ + "event.json") {
    return {.type = "application/json",
            .body = description_.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
            .cache = "public, max-age=1"};
  }
  // Only the watch page's files are built in compressed, and every browser that can run it takes gzip.
  return http::serve_compressed(request.path.size() <= 1 ? "index.html" : request.path.substr(1));
}

}  // namespace mixcast
