#include "edge/http/page_site.h"

#include "base/crypto/hex.h"
#include "platform/http/assets.h"

namespace mixcast {

PageSite::PageSite(const ChannelId& channel, DoorSocket doors)
    : channel_(channel),
      folder_(fmt::format("/{}/", to_hex(channel))),
      stream_(channel),
      doors_(std::move(doors)) {
  doors_.add(stream_.door());
}

void PageSite::offer_past(std::shared_ptr<past::Source> source) {
  past_ = std::make_unique<past::Site>(channel_, std::move(source));
  doors_.add(past_->door());
}

void PageSite::set_event(const std::optional<EventState>& event) {
  stream_.set_event(event);
  if (event && past_) past_->set_event(*event);
  if (event && event->secrets) doors_.exchange(host_now());
}

void PageSite::describe(const PageDetails& details) {
  poster_ = details.poster;
  // A new poster must not come from a browser's cache.
  description_.update({{"title", details.title},
                       {"starts_at", details.starts_at},
                       {"poster", poster_ ? "poster?" + poster_->sha256.substr(0, 16) : ""}});
}

void PageSite::set_route(const StreamSite::Route& route) {
  description_["edges"] = route.edges;
  stream_.set_route(route);
}

void PageSite::tick(Instant now) {
  doors_.exchange(now);
  stream_.tick(now, wall_clock());
  if (past_) past_->tick(now, wall_clock());
}

http::Response PageSite::respond(const http::Request& request) {
  if (request.path.starts_with(StreamSite::kRoot)) return stream_.respond(host_now(), wall_clock(), request);
  if (past_ && request.path.starts_with(past_->root()))
    return past_->respond(host_now(), wall_clock(), request);
  if (request.path == folder_ + "event.json") {
    return {.type = "application/json",
            .body = description_.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
            .cache = "public, max-age=1"};
  }
  if (poster_ && request.path == folder_ + "poster")
    return {.type = poster_->type, .shared_body = http::SharedBody{poster_->bytes, poster_}};
  // Only the watch page's files are built in compressed, and every browser that can run it takes gzip.
  return http::serve_compressed(request.path.size() <= 1 ? "index.html" : request.path.substr(1));
}

}  // namespace mixcast
