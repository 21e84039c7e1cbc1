#include "lab/sim/web/tcp_client.h"

#include <algorithm>

#include "base/crypto/crypto.h"

namespace mixcast::lab::web {

TcpClient::Request TcpClient::get(Instant now, const Address& server, std::string target) {
  const auto idle = std::ranges::find_if(connections_, [&](const auto& each) {
    return each.second.server == server && each.second.target.empty() && !each.second.tcp.closed();
  });
  const Request request = idle != connections_.end() ? idle->first : open(now, server);
  Connection& connection = connections_.at(request);
  connection.target = std::move(target);
  send_request(now, connection);
  return request;
}

void TcpClient::close(Request request) {
  Connection& connection = connections_.at(request);
  connection.abandoned = true;
  connection.tcp.abort();
}

std::optional<Bytes> TcpClient::read(Request request) {
  std::deque<Bytes>& response = connections_.at(request).response;
  if (response.empty()) return has_failed(request) ? std::optional{message(Message::kEnd)} : std::nullopt;
  Bytes next = std::move(response.front());
  response.pop_front();
  return next;
}

void TcpClient::handle_packet(Instant now, const Datagram& packet) {
  Reader in{packet.bytes.subspan(1)};
  const Request request = in.u16();
  const auto [found, is_unknown] = connections_.try_emplace(request, packet.from, Tcp{packet.from, request});
  if (is_unknown) close(request);
  Connection& connection = found->second;
  if (connection.tcp.handle_packet(now, in) && connection.secured) answered_ = true;
  while (auto next = connection.tcp.poll_message()) {
    const Message type{next->front()};
    if (type == Message::kSyn) {
      connection.tcp.send(now, message(Message::kHello), kClientHelloBytes);
    } else if (type == Message::kHello) {
      connection.secured = true;
      send_request(now, connection);
    } else {
      connection.response.push_back(std::move(*next));
    }
  }
}

void TcpClient::tick(Instant now) {
  for (auto& [request, connection] : connections_) connection.tcp.tick(now);
}

std::optional<Transmit> TcpClient::poll_transmit(Instant now, ByteSpan buffer) {
  for (auto next = connections_.begin(); next != connections_.end();) {
    if (const auto transmit = next->second.tcp.poll_transmit(now, buffer)) return transmit;
    next = next->second.abandoned ? connections_.erase(next) : std::next(next);
  }
  return std::nullopt;
}

TcpClient::Request TcpClient::open(Instant now, const Address& server) {
  const Request request = ++opened_;
  connections_.try_emplace(request, server, Tcp{server, request})
      .first->second.tcp.send(now, message(Message::kSyn), 1);
  return request;
}

void TcpClient::send_request(Instant now, Connection& connection) {
  if (connection.secured && !connection.target.empty())
    connection.tcp.send(now, message(Message::kRequest, bytes_of(connection.target)), kRequestBytes);
}

}  // namespace mixcast::lab::web
