#include "lab/sim/web/server.h"

#include <utility>

#include "edge/http/stream_frames.h"
#include "protocol/mesh/segments/layout.h"

namespace mixcast::lab::web {
namespace {

constexpr Duration kTick = 20ms;
constexpr std::size_t kRecordBytes = 16'384;
// As docs/spec/http-stream.md has it.
constexpr Duration kLongestStall = 2s;
constexpr Duration kLongestIdle = 15s;
// Of one core, as measured with real TLS: 1,500 new connections a second, or 6.5 Gbit/s.
constexpr double kHandshakeSeconds = 1.0 / 1500;
constexpr double kByteSeconds = 8 / 6.5e9;
// Finer steps would only cost the simulation time.
constexpr Duration kSlice = 1ms;

// A simulated segment holds a token for its media.
std::size_t real_size(ByteView frame) {
  const stream::FrameType type{frame[0]};
  if (type != stream::FrameType::kSegment && type != stream::FrameType::kPiece) return frame.size();
  const std::size_t before = type == stream::FrameType::kPiece ? 5 : 4;
  Reader in{frame.subspan(before)};
  return before + wire::kSegmentHeaderBytes + shape_of(wire::read_header(in)).total_bytes();
}

}  // namespace

class Server::Stream final : public http::Stream {
 public:
  Stream(Server& server, Key key) : server_(server), key_(std::move(key)) {}

  void send(std::shared_ptr<const Bytes> chunk) override {
    for (std::size_t left = real_size(*chunk); left > 0;) {
      const std::size_t size = std::min(left, kRecordBytes);
      left -= size;
      server_.send(key_, numbered(Message::kChunk, size, left == 0 ? *chunk : ByteView{}),
                   size + kChunkOverhead);
    }
  }
  void end() override { server_.send(key_, message(Message::kEnd), kChunkOverhead); }

 private:
  Server& server_;
  Key key_;
};

void Server::handle_packet(Instant now, const Datagram& packet) {
  now_ = now;
  Reader in{packet.bytes.subspan(1)};
  const Key key{packet.from, in.u16()};
  const auto [found, is_new] = connections_.try_emplace(key, Tcp{key.first, key.second});
  Connection& connection = found->second;
  connection.heard = now;
  connection.tcp.handle_packet(now, in);
  std::optional<Bytes> request = connection.tcp.poll_message();
  if (is_new && !request) connection.tcp.abort();
  for (; request; request = connection.tcp.poll_message()) answer(key, *request);
  list(key, connection);
}

void Server::handle_wakeup(Instant now) {
  now_ = now;
  if (now < next_tick_) return;
  next_tick_ = now + kTick;
  std::erase_if(connections_,
                [](const auto& each) { return each.second.tcp.closed() && !each.second.listed; });
  for (auto& [key, connection] : connections_) {
    Tcp& tcp = connection.tcp;
    const bool is_behind = tcp.backlog(now) > kMaxDelay || tcp.stalled_for(now) > kLongestStall;
    if (connection.stream ? is_behind : now - connection.heard > kLongestIdle) tcp.abort();
    tcp.tick(now);
    if (tcp.closed() || tcp.backlog(now) > 0ms) list(key, connection);
  }
}

std::optional<Transmit> Server::poll_transmit(Instant now, ByteSpan buffer) {
  now_ = now;
  while (!ready_.empty() && free_at() <= now + kSlice) {
    Connection& connection = connections_.at(ready_.front());
    if (const auto transmit = connection.tcp.poll_transmit(now, buffer)) {
      bytes_sent_ += transmit->size + transmit->omitted;
      charge(kByteSeconds * static_cast<double>(transmit->size + transmit->omitted));
      return transmit;
    }
    connection.listed = false;
    ready_.pop_front();
  }
  return std::nullopt;
}

Instant Server::next_wakeup() const {
  return std::min(connections_.empty() ? kNever : next_tick_, ready_.empty() ? kNever : free_at());
}

void Server::answer(const Key& key, ByteView request) {
  const Message type{request[0]};
  if (type == Message::kRequest) return respond(key, {request.begin() + 1, request.end()});
  if (type == Message::kHello) charge(kHandshakeSeconds);
  send(key, message(type), type == Message::kHello ? kServerHelloBytes : 1);
}

void Server::respond(const Key& key, const std::string& target) {
  if (target == kPagePath) {
    send(key, numbered(Message::kHead, 200), kHeadBytes + kMarkupBytes);
    send(key, message(Message::kChunk), kScriptBytes);
    return send(key, message(Message::kEnd), kRulesBytes);
  }
  if (target == kRacePath) {
    send(key, numbered(Message::kHead, 404), kHeadBytes);
    return send(key, message(Message::kEnd), 1);
  }
  if (target == kCodePath || target == kPartPath) {
    send(key, numbered(Message::kHead, 200), kHeadBytes);
    return send(key, message(Message::kEnd), target == kPartPath ? kCodeBytes / kCodeParts : kCodeBytes);
  }
  const std::size_t mark = target.find('?');
  const http::Response response = handler_(
      now_,
      {.from = key.first, .method = "GET", .path = target.substr(0, mark), .query = target.substr(mark + 1)});
  send(key, numbered(Message::kHead, response.status, bytes_of(response.body)),
       kHeadBytes + response.body.size());
  if (!response.stream) return send(key, message(Message::kEnd), 1);
  response.stream(connections_.at(key).stream = std::make_shared<Stream>(*this, key));
}

void Server::send(const Key& key, Bytes content, std::size_t size) {
  Connection& connection = connections_.at(key);
  connection.tcp.send(now_, std::move(content), size);
  list(key, connection);
}

void Server::list(const Key& key, Connection& connection) {
  if (!std::exchange(connection.listed, true)) ready_.push_back(key);
}

void Server::charge(double seconds) {
  if (free_at() < now_) {
    busy_since_ = now_;
    busy_s_ = 0;
  }
  busy_s_ += seconds / cores_;
  worked_s_ += seconds / cores_;
}

}  // namespace mixcast::lab::web
