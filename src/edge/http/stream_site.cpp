#include "edge/http/stream_site.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/crypto/hex.h"
#include "host/event_link.h"
#include "protocol/mesh/segments/layout.h"

namespace mixcast {
namespace {

using nlohmann::json;
using stream::FrameType;
using ticket::Flaw;

// A joiner has gone over to the mesh by then, and its tracker counts it.
constexpr Duration kJoining = 12s;
// Signatures, frames, TLS, TCP and IP.
constexpr double kOverhead = 1.08;
constexpr Duration kRetry = 1s;

std::optional<SegmentId> number_in(const std::string& text) {
  SegmentId number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  const bool whole = error == std::errc{} && end == text.data() + text.size() && number >= 0;
  return whole ? std::optional{number} : std::nullopt;
}

}  // namespace

StreamSite::StreamSite(const ChannelId& channel)
    : channel_(channel), path_(std::string{kRoot} + to_hex(channel)), stream_rate_(Rate::kbps(2500)) {}

void StreamSite::set_event(const std::optional<EventState>& event) {
  const bool is_news = event && (!event_ || event_->beacon.beacon != event->beacon.beacon);
  event_ = event;
  if (!is_news) return;
  send_to_all(stream::beacon_frame(event->beacon));
  for (const auto& [id, client] : clients_) send(client, route_frame());
}

void StreamSite::set_route(Route route) {
  const bool is_news = event_ && route.edges != route_.edges;
  route_ = std::move(route);
  if (!is_news) return;
  for (const auto& [id, client] : clients_) send(client, route_frame());
}

void StreamSite::set_bandwidth(Rate bandwidth) {
  bandwidth_ = bandwidth;
  backlogs_.set_rate(static_cast<double>(std::max(bandwidth, stream_rate_).bytes_in(1s)));
}

void StreamSite::add(Instant now, const Body& body) {
  has_ladder_ = body.rung() != kWholeStream;
  while (has_ladder_ && !clients_.empty()) dismiss(clients_.begin()->first, no_rung());
  if (has_ladder_) return;
  if (body.stream_rate() > Rate{}) stream_rate_ = body.stream_rate();
  window_.add(now, body);
  release(now);
}

void StreamSite::tick(Instant now, EventTime wall_clock) {
  for (auto next = clients_.begin(); next != clients_.end();) {
    const auto& [id, client] = *next++;
    if (client.stream.expired() && now - client.opened >= kTick)
      forget(id);
    else if (client.ticket && wall_clock >= client.ticket->expires)
      dismiss(id, refusal(Flaw::kExpired));
    else if (!client.ticket && event_ && event_->beacon.beacon.tickets)
      dismiss(id, refusal(Flaw::kMissing));
  }
  release(now);
  if (event_) send_to_all(stream::clock_frame(event_->time(now)));
}

void StreamSite::drain() {
  draining_ = true;
  send_to_all(
      stream::frame(FrameType::kLeave, bytes_of(refusal(503, "draining", "this server is stopping").body)));
}

http::Response StreamSite::respond(Instant now, EventTime wall_clock, const http::Request& request) {
  auto client = read_request(now, request);
  if (!client) return client.error();
  if (event_->beacon.beacon.tickets) {
    const auto ticket = check_ticket(now, wall_clock, request);
    if (!ticket) return ticket.error();
    client->ticket = *ticket;
  }
  if (!backlogs_.allows(now, client->site) || !make_room(client->site)) {
    ++stats_.refusals;
    return full();
  }
  const ClientId id = ++last_id_;
  clients_[id] = *client;
  std::ignore = sites_.add(client->site, id);
  if (client->ticket) seats_[client->ticket->seat] = id;
  return {.type = "application/octet-stream",
          .cache = "no-store",
          .stream = [this, id](const std::weak_ptr<http::Stream>& stream) { open(id, stream); }};
}

StreamSite::Stats StreamSite::stats(Instant now) const {
  Stats stats = stats_;
  stats.streams = static_cast<int>(clients_.size());
  for (const auto& [id, client] : clients_)
    stats.viewers += !client.tracked && now - client.opened >= kJoining;
  return stats;
}

tl::expected<StreamSite::Client, http::Response> StreamSite::read_request(
    Instant now, const http::Request& request) const {
  if (request.path != path_) return Refusal{refusal(404, "unknown", "this server has no such event")};
  const std::string from = option_in(request.query, "from=");
  const std::string rung = option_in(request.query, "rung=");
  if ((!from.empty() && !number_in(from)) || (!rung.empty() && !number_in(rung)))
    return Refusal{refusal(400, "request", "from and rung must be numbers")};
  if (number_in(rung).value_or(0) != 0 || has_ladder_) return Refusal{no_rung()};
  if (draining_) return Refusal{refusal(503, "draining", "this server is stopping")};
  if (!event_ || event_->beacon.beacon.end) return Refusal{refusal(503, "waiting", "no event is on")};
  return Client{.site = site_of({request.from.ip}),
                .opened = now,
                .from = window_.start(event_->time(now), number_in(from)),
                .tracked = option_in(request.query, "tracked=") == "1"};
}

// It frees the ticket's seat for this request.
tl::expected<ticket::Ticket, http::Response> StreamSite::check_ticket(Instant now, EventTime wall_clock,
                                                                      const http::Request& request) {
  const std::string token = option_in(request.query, "ticket=");
  if (token.empty()) return Refusal{refusal(Flaw::kMissing)};
  if (!event_->secrets)
    return Refusal{refusal(503, "waiting", "this server has no relay's ticket of its own")};
  if (!ticket_checks_.take(now, request.from)) return Refusal{full()};
  const auto ticket =
      ticket::read_ticket(real_crypto(), event_->secrets->issuer(), channel_, token, wall_clock);
  if (!ticket) return Refusal{refusal(ticket.error())};
  if (const auto seat = seats_.find(ticket->seat); seat != seats_.end()) {
    const Client& holder = clients_.at(seat->second);
    if (holder.site != site_of({request.from.ip})) return Refusal{refusal(Flaw::kInUse)};
    dismiss(seat->second, refusal(Flaw::kInUse));
  }
  return *ticket;
}

// Nobody is thrown out for a newcomer, unless one site holds most of the streams.
bool StreamSite::make_room(const Address& site) {
  if (stream_rate_ * (kOverhead * static_cast<double>(clients_.size() + 1)) <= bandwidth_) return true;
  if (sites_.most_held() <= std::max(sites_.held_by(site) + 1, clients_.size() / 2)) return false;
  dismiss(*sites_.next_to_go(), full());
  return true;
}

void StreamSite::open(ClientId id, const std::weak_ptr<http::Stream>& stream) {
  const auto found = clients_.find(id);
  if (found == clients_.end() || !event_) return stream.lock()->end();
  Client& client = found->second;
  client.stream = stream;
  send(client, stream::clock_frame(event_->time(client.opened)));
  send(client, stream::beacon_frame(event_->beacon));
  send(client, route_frame());
  if (!client.from) return;
  const std::uint64_t sent_before = stats_.bytes_sent;
  for (const stream::Window::Entry& entry : window_.released()) send_segment(client, entry);
  backlogs_.charge(client.opened, client.site, static_cast<double>(stats_.bytes_sent - sent_before));
}

void StreamSite::forget(ClientId id) {
  const Client client = clients_.extract(id).mapped();
  sites_.remove(id);
  if (client.ticket) seats_.erase(client.ticket->seat);
}

void StreamSite::send_segment(Client& client, const stream::Window::Entry& entry) {
  if (!client.ticket && event_ && event_->beacon.beacon.tickets) return;
  if (!client.from && entry.keyframe) client.from = entry.id;
  if (client.from && entry.id >= *client.from) send(client, entry.frame);
}

void StreamSite::send(const Client& client, const stream::Frame& frame) {
  const auto stream = client.stream.lock();
  if (!stream) return;
  stream->send_within(kMaxDelay, frame);
  stats_.bytes_sent += frame->size();
}

void StreamSite::send_to_all(const stream::Frame& frame) {
  for (const auto& [id, client] : clients_) send(client, frame);
}

void StreamSite::dismiss(ClientId id, const http::Response& why) {
  send(clients_.at(id), stream::frame(FrameType::kLeave, bytes_of(why.body)));
  if (const auto stream = clients_.at(id).stream.lock()) stream->end();
  forget(id);
}

void StreamSite::release(Instant now) {
  for (const stream::Window::Entry& entry : window_.release(now)) {
    for (auto& [id, client] : clients_) send_segment(client, entry);
  }
}

stream::Frame StreamSite::route_frame() {
  json route{{"trackers", json::array()},
             {"edges", route_.edges},
             {"delay_ms", event_->beacon.beacon.delay.value_or(0ms) / 1ms}};
  if (!route_.shards.empty())
    route["trackers"].push_back(route_.shards[routed_++ % route_.shards.size()].to_string());
  return stream::frame(FrameType::kRoute,
                       bytes_of(route.dump(-1, ' ', false, json::error_handler_t::replace)));
}

http::Response StreamSite::refusal(int status, std::string_view reason, std::string_view message) const {
  const json body{
      {"reason", reason}, {"message", message}, {"retry_ms", kRetry / 1ms}, {"edges", route_.edges}};
  return {.status = status,
          .type = "application/json",
          .body = body.dump(-1, ' ', false, json::error_handler_t::replace),
          .cache = "no-store"};
}

}  // namespace mixcast
