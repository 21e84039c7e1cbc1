#include "lab/sim/web/streams.h"

#include <nlohmann/json.hpp>

#include "base/crypto/hex.h"
#include "base/trace.h"
#include "edge/http/stream_frames.h"

namespace mixcast::lab::web {
namespace {

using delivery::RequestId;
using delivery::Supply;
using stream::FrameType;
using Reason = delivery::Refusal::Reason;

constexpr std::size_t kMessageHeader = 3;
constexpr std::size_t kFrameHeader = 4;

nlohmann::json object_in(ByteView text) { return nlohmann::json::parse(text.begin(), text.end()); }

Reason reason_named(const std::string& name) {
  if (name == "ticket") return Reason::kTicket;
  if (name == "full") return Reason::kFull;
  return name == "waiting" ? Reason::kWaiting : Reason::kOther;
}

}  // namespace

void Streams::add_edge(Supply& supply, const Address& edge) {
  if (std::ranges::count(edges_, edge) == 0 && supply.add_edge()) edges_.push_back(edge);
}

void Streams::add_inside(Instant now, Supply& supply, const std::vector<std::string>& urls) {
  for (const std::string& url : urls) {
    add_edge(supply, server_of(url));
    knows_inside_ = true;
    supply.prefer_edge(now, std::ranges::find(edges_, server_of(url)) - edges_.begin());
  }
}

void Streams::open(Instant now, RequestId request, delivery::EdgeId edge, std::string_view options) {
  MIXCAST_TRACE("page.stream_requested", {"request", request}, {"address", edges_[edge]}, {"query", options});
  const std::string target = fmt::format("/stream/{}?{}{}{}", to_hex(channel_.id), options, more_options_,
                                         knows_inside_ ? "" : "&inside=1");
  connections_[request] = {edges_[edge], client_.get(now, edges_[edge], target)};
}

void Streams::change(Instant now, RequestId request, std::string_view options) {
  MIXCAST_TRACE("page.rung_asked", {"options", options});
  Connection& connection = connections_.at(request);
  if (connection.change) client_.close(*connection.change);
  connection.change =
      client_.get(now, connection.edge,
                  fmt::format("/stream/{}?change={}&{}", to_hex(channel_.id), connection.name, options));
}

void Streams::close(RequestId request) {
  MIXCAST_TRACE("page.stream_closed", {"request", request});
  const Connection connection = std::move(connections_.extract(request).mapped());
  client_.close(connection.stream);
  if (connection.change) client_.close(*connection.change);
}

// Whatever the rules are told may make them close any request, and open others.
void Streams::read(Instant now, Supply& supply) {
  for (auto next = connections_.begin(); next != connections_.end();) {
    const RequestId request = next->first;
    read_change(now, supply, request);
    const auto message = client_.read(next->second.stream);
    if (message) handle_message(now, supply, request, *message);
    next = connections_.lower_bound(message ? request : request + 1);
  }
}

void Streams::read_change(Instant now, Supply& supply, RequestId request) {
  std::optional<Client::Request>& change = connections_.at(request).change;
  const auto answer = change ? client_.read(*change) : std::nullopt;
  if (!answer) return;
  client_.close(*std::exchange(change, {}));
  if (Reader{ByteView{*answer}.subspan(1)}.u16() != 204) supply.handle_change_refused(now, request);
}

void Streams::handle_message(Instant now, Supply& supply, RequestId request, ByteView message) {
  const Message type{message[0]};
  const std::size_t number = Reader{message.subspan(1)}.u16();
  const ByteView rest = message.subspan(std::min(kMessageHeader, message.size()));
  if (type == Message::kChunk) {
    if (!rest.empty()) handle_frame(now, supply, request, rest);
    supply.handle_bytes(now, request, number);
  } else if (type != Message::kHead || number != 200) {
    MIXCAST_TRACE("page.stream_failed", {"request", request}, {"status", number});
    const delivery::Refusal absent{Reason::kAbsent};
    supply.handle_closed(now, request, number == 404 ? absent : read_refusal(now, supply, rest));
  }
}

void Streams::handle_frame(Instant now, Supply& supply, RequestId request, ByteView frame) {
  const FrameType type{frame[0]};
  const ByteView payload = frame.subspan(kFrameHeader);
  Reader in{payload};
  if (type == FrameType::kClock) {
    site_ = connections_.at(request).edge;
    supply.handle_clock(now, request, EventTime{Duration{in.u64()}});
  }
  if (type == FrameType::kRoute) handle_route(now, supply, request, payload);
  if (type == FrameType::kLadder) handle_ladder(now, supply, request, payload);
  if (type == FrameType::kLeave) supply.handle_leave(now, request, read_refusal(now, supply, payload));
  if (type != FrameType::kSegment && type != FrameType::kPiece) return;
  const Rung rung = type == FrameType::kPiece ? in.u8() : kWholeStream;
  const auto body = Body::read(channel_.in(rung), in);
  MIXCAST_CHECK(body.has_value());
  on_video_(now, request, *body);
}

void Streams::handle_route(Instant now, Supply& supply, RequestId request, ByteView text) {
  const auto route = object_in(text);
  for (const auto& url : route["edges"]) add_edge(supply, server_of(url.get<std::string>()));
  add_inside(now, supply, route.value("inside", std::vector<std::string>{}));
  trackers_.clear();
  for (const auto& shard : route["trackers"]) trackers_.push_back(*Address::parse(shard.get<std::string>()));
  supply.handle_route(now, request, route.value("delay_ms", 0) * 1ms, !trackers_.empty());
}

void Streams::handle_ladder(Instant now, Supply& supply, RequestId request, ByteView text) {
  const auto ladder = object_in(text);
  connections_.at(request).name = ladder["stream"];
  delivery::Offers offers;
  ladder_.clear();
  for (const auto& rung : ladder["rungs"]) {
    offers.push_back({rung["name"], rung["height"], Rate::kbps(rung["kbps"].get<double>()), rung["live"]});
    ladder_.push_back({rung["name"], rung["height"]});
  }
  supply.handle_ladder(now, request, std::move(offers), ladder["base"]);
}

delivery::Refusal Streams::read_refusal(Instant now, Supply& supply, ByteView text) {
  if (text.empty()) return {};
  const auto refusal = object_in(text);
  for (const std::string& url : refusal.value("edges", std::vector<std::string>{}))
    add_edge(supply, server_of(url));
  add_inside(now, supply, refusal.value("inside", std::vector<std::string>{}));
  return {reason_named(refusal.value("reason", "")), refusal.value("retry_ms", 0) * 1ms};
}

}  // namespace mixcast::lab::web
