#include "edge/past/site.h"

#include "base/crypto/hex.h"

namespace mixcast::past {
namespace {

// How often the head is fetched while requests come, and while none do.
constexpr Duration kBusyPeriod = 500ms;
constexpr Duration kIdlePeriod = 2s;
constexpr Duration kPeriodWhileOff = 20s;
constexpr Duration kTurn = 1ms;
constexpr Duration kWarnAfter = 5s;
constexpr Duration kWarningPeriod = 5min;
// A request for the head waits for a newer one than this.
constexpr Duration kOldestHead = 1s;

http::Response later(std::string_view why, int status = 503) {
  return {.status = status, .body = fmt::format("{}\n", why), .hold = 2s, .recheck = 10ms};
}

http::Response found(const Store::File& file, std::string cache) {
  return {.type = "application/octet-stream",
          .shared_body = http::SharedBody{*file, file},
          .cache = std::move(cache)};
}

}  // namespace

Site::Site(const ChannelId& channel, std::shared_ptr<Source> source)
    : root_(fmt::format("/{}/past/", to_hex(channel))), access_(channel), store_(std::move(source)) {}

void Site::set_event(const EventState& event, bool has_video) {
  access_.set_event(event);
  store_.set_key(access_.server_key());
  store_.note_run(event.beacon.beacon.end || !has_video ? 0 : event.beacon.beacon.first_segment);
}

void Site::set_bandwidth(Rate bandwidth) {
  bytes_per_second_ = static_cast<double>(std::max<std::int64_t>(bandwidth.bytes_in(1s), 1));
  bytes_.set_rate(bytes_per_second_);
}

void Site::set_edges(const std::vector<Address>& edges) {
  edges_.clear();
  for (const Address& edge : edges) edges_.insert({edge.ip});
}

void Site::tick(Instant now) {
  if (!access_.is_known()) return;
  joined_ = std::min(joined_, now);
  const Duration period =
      store_.head() ? kIdlePeriod : std::clamp(now - joined_, kBusyPeriod, kPeriodWhileOff * 2) / 2;
  store_.refresh_head(now, root_, period);
}

// No cache may keep a refusal, since each can soon be wrong.
http::Response Site::respond(Instant now, EventTime wall_clock, const http::Request& request) {
  http::Response response = route(now, wall_clock, request);
  if (response.status != 200) response.cache = "no-store";
  return response;
}

http::Response Site::route(Instant now, EventTime wall_clock, const http::Request& request) {
  if (request.query == kOnlyOrigins && !store_.has_archive())
    return {.status = 421, .body = "this server is no origin\n"};
  // An edge drains its live viewers at the end too, but stays for the replay.
  if (is_drained_ && !(store_.head() && store_.head()->ended))
    return {.status = 503, .body = "this server is stopping\n"};
  if (!access_.is_known()) return {.status = 503, .body = "this server has not joined the event\n"};
  const std::string_view path = std::string_view{request.path}.substr(root_.size());
  if (path == kHeadName && !access_.is_open()) return access_.admit(now, wall_clock, request);
  const Address client{request.from.ip};
  if (const auto file = access_.file_in(wall_clock, path)) return serve(now, *file, client);
  const ServerKey key = access_.server_key().value();
  const auto file = key.name_in(path);
  if (!file) return {.status = 403, .body = "this folder is not served; show the ticket again\n"};
  http::Response response = serve(now, *file, client, true);
  if (response.shared_body) {
    const auto body = std::make_shared<const std::string>(key.encrypt(*file, response.shared_body->bytes));
    response.shared_body = {*body, body};
  }
  return response;
}

http::Response Site::serve(Instant now, std::string_view file, const Address& client, bool only_whole) {
  store_.refresh_head(now, root_, kBusyPeriod);
  if (file == kHeadName) return serve_head(now);
  const auto name = SliceName::parse(file);
  return name ? serve_slice(now, *name, client, only_whole) : http::not_found();
}

// After a try that has failed, the client had better ask another server at once.
http::Response Site::no_origin() const {
  http::Response response = later("no origin answers; see --rewind-origin");
  if (store_.head_checked() > store_.head_heard()) response.hold = {};
  return response;
}

http::Response Site::full(Instant now) {
  if (now - std::exchange(full_at_, now) > kBusyPeriod) full_since_ = now;
  if (now - full_since_ > kWarnAfter && now - warned_ > kWarningPeriod) {
    warned_ = now;
    warn(
        "fans who have rewound must wait, since live viewers leave too little of --upload-kbps. Raise that, "
        "or add an edge or a CDN");
  }
  // They take turns, so that a crowd costs the live streams' thread no more than a few do.
  http::Response response = later("this server is full");
  next_turn_ = std::clamp(next_turn_ + kTurn, now + response.recheck, now + response.hold);
  response.recheck = next_turn_ - now;
  return response;
}

http::Response Site::serve_head(Instant now) const {
  if (store_.head_heard() == kLongAgo) return no_origin();
  http::Response response =
      store_.head() ? found(store_.head_file(), "public, max-age=1") : http::not_found();
  if (now - store_.head_checked() > kOldestHead)
    std::tie(response.hold, response.recheck) = std::pair{500ms, 10ms};
  return response;
}

http::Response Site::serve_slice(Instant now, const SliceName& name, const Address& client, bool only_whole) {
  const std::optional<Head>& head = store_.head();
  if (!head || !head->covers(name))
    return now - store_.head_heard() > kOldestHead ? no_origin() : http::not_found();
  if (!head->is_complete(name.slot)) return later("that has not been recorded yet", 404);
  if (!edges_.contains(client) && !bytes_.allows(now, client)) return full(now);
  const Store::Entry entry = store_.slice(now, root_, name);
  if (entry.kind == Answer::Kind::kLater || (only_whole && entry.arriving != nullptr))
    return later("it is on its way");
  if (entry.kind == Answer::Kind::kAbsent) return http::not_found();

  // The debt is at most 2 s, or one that was run up in a shortage would outlast it.
  bytes_.charge(
      now, client,
      std::min(static_cast<double>(entry.file->size()), (bytes_.level(now) + 2) * bytes_per_second_));
  const Duration lifetime = access_.is_open() ? 24h : Access::kFolderPeriod;
  http::Response response =
      found(entry.file, entry.expires == kNever ? fmt::format("public, max-age={}, immutable", lifetime / 1s)
                                                : "public, max-age=5");
  response.shared_body->arriving = entry.arriving;
  response.is_bulk = true;
  return response;
}

}  // namespace mixcast::past
