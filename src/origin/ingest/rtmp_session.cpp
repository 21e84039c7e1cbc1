#include "origin/ingest/rtmp_session.h"

#include <sys/socket.h>

#include <array>
#include <bit>

#include "origin/ingest/socket.h"

namespace mixcast::ingest {
namespace {

// Before it has shown its key, a caller gets this much of our attention.
constexpr std::uint64_t kMaxUntrustedBytes = 4096;
constexpr std::uint64_t kWindowBytes = 2'500'000;
constexpr std::uint8_t kMediaStream = 1;
// An encoder may answer the peer bandwidth by asking for an acknowledgement that often. See read().
constexpr std::uint64_t kPeerBandwidthBytes = 1 << 30;
constexpr std::uint64_t kDynamicLimit = 2;
constexpr std::uint64_t kStreamBegin = 0, kPingRequest = 6, kPingResponse = 7;

bool is_media(RtmpMessage::Type type) {
  return type == RtmpMessage::kAudio || type == RtmpMessage::kVideo || type == RtmpMessage::kData ||
         type == RtmpMessage::kAmf3Data;
}

bool is_command(RtmpMessage::Type type) {
  return type == RtmpMessage::kCommand || type == RtmpMessage::kAmf3Command;
}

}  // namespace

std::optional<std::string> RtmpSession::await_publish() {
  if (!shake_hands()) return std::nullopt;
  while (const auto message = read()) {
    if (!is_command(message->type)) continue;
    const AmfCall call = parse_call(message->body);
    if (call.name == "publish") return call.argument;
    answer(call);
  }
  return std::nullopt;
}

void RtmpSession::answer(const AmfCall& call) {
  AmfWriter result{"_result", call.transaction};
  if (call.name == "connect") {
    send_number(RtmpMessage::kWindowSize, kWindowBytes);
    send_number(RtmpMessage::kPeerBandwidth, kPeerBandwidthBytes << 8 | kDynamicLimit, 5);
    send_command(result.server_properties().status("status", "NetConnection.Connect.Success", "Connected."));
  } else if (call.name == "createStream") {
    send_command(result.null().number(kMediaStream));
  } else if (call.name == "FCUnpublish" || call.name == "closeStream" || call.name == "deleteStream") {
    unpublished_ = trusted_;
  } else if (call.transaction != 0 && call.name != "_result" && call.name != "_error") {
    send_command(result.null());
  }
  if (call.name == "FCPublish")
    send_command(
        AmfWriter{"onFCPublish", 0}.null().status("status", "NetStream.Publish.Start", call.argument));
  if (call.name == "FCUnpublish")
    send_command(
        AmfWriter{"onFCUnpublish", 0}.null().status("status", "NetStream.Unpublish.Success", call.argument));
}

void RtmpSession::accept() {
  trusted_ = true;
  send_number(RtmpMessage::kUserControl, kStreamBegin << 32 | kMediaStream, 6);
  send_command(AmfWriter{"onStatus", 0}.null().status("status", "NetStream.Publish.Start", "Publishing."),
               kMediaStream);
}

// To close with input unread would reset the connection, and the encoder would report only that.
void RtmpSession::refuse(std::string_view why) {
  const std::string_view code = trusted_ ? "NetStream.Failed" : "NetStream.Publish.BadName";
  send_command(AmfWriter{"onStatus", 0}.null().status("error", code, why), kMediaStream);
  if (!trusted_) return;  // It is waiting for this answer.
  limit_silence(connection_.socket(), 1s);
  std::array<std::uint8_t, 16'384> unwanted;
  for (const Instant until = host_now() + 1s; host_now() < until;) {
    if (connection_.read(unwanted) <= 0) break;
  }
}

void RtmpSession::hang_up() { shutdown(connection_.socket().get(), SHUT_RDWR); }

std::optional<RtmpMessage> RtmpSession::read_media() {
  while (unpacked_.empty()) {
    auto message = breakage_ ? std::nullopt : read();
    if (!message || is_media(message->type)) return message;
    if (is_command(message->type)) answer(parse_call(message->body));
    if (message->type == RtmpMessage::kAggregate && !unpack(*message))
      breakage_ = "it sent a malformed aggregate message";
  }
  RtmpMessage first = std::move(unpacked_.front());
  unpacked_.pop_front();
  return first;
}

// Its body is FLV tags. Their timestamps are shifted so that the first has the aggregate's own.
bool RtmpSession::unpack(const RtmpMessage& aggregate) {
  std::optional<std::uint32_t> shift;
  for (Reader in{aggregate.body}; in.remaining() > 0;) {
    const RtmpMessage::Type type{in.u8()};
    const std::size_t size = read_big_endian(in, 3);
    const auto timestamp_ms = std::rotr(static_cast<std::uint32_t>(read_big_endian(in, 4)), 8);
    in.bytes(3);  // The stream.
    const ByteView body = in.bytes(size);
    if (!in.ok()) return false;
    in.bytes(std::min<std::size_t>(in.remaining(), 4));  // The size again.
    if (!shift) shift = aggregate.timestamp_ms - timestamp_ms;
    if (is_media(type)) unpacked_.push_back({type, timestamp_ms + *shift, {body.begin(), body.end()}});
  }
  return true;
}

// Each side sends its version and a block, and echoes the other's block.
bool RtmpSession::shake_hands() {
  constexpr std::uint8_t kVersion = 3;
  constexpr std::size_t kBlockBytes = 1536;
  std::array<std::uint8_t, 1 + kBlockBytes> theirs{};
  const std::array<std::uint8_t, 1 + kBlockBytes> ours{kVersion};
  const ByteSpan their_block = ByteSpan{theirs}.last(kBlockBytes);
  return connection_.read_all(theirs) && theirs[0] == kVersion && connection_.write(ours) &&
         connection_.write(their_block) && connection_.read_all(their_block);
}

std::optional<RtmpMessage> RtmpSession::read() {
  std::array<std::uint8_t, 16'384> buffer;
  for (;;) {
    if (auto message = chunks_.poll_message()) {
      handle_control(*message);
      return message;
    }
    if (const auto& error = chunks_.error()) {
      breakage_ = "its RTMP framing has slipped: " + *error;
      return std::nullopt;
    }
    if (on_reading) on_reading(connection_.has_unread());
    const ssize_t count = connection_.read(buffer);
    if (count <= 0) {
      note_end(count < 0 ? errno : 0);
      return std::nullopt;
    }
    acknowledge_at_once(connection_.socket());
    received_ += count;
    if (!trusted_ && received_ > kMaxUntrustedBytes) return std::nullopt;
    // Only for an encoder that has asked. One that has closed may still have seconds of video in its kernel,
    // which throws that away as soon as we send anything.
    if (window_ > 0 && received_ - acknowledged_ >= window_ / 2)
      send_number(RtmpMessage::kAcknowledgement, acknowledged_ = received_);
    chunks_.feed(ByteView{buffer}.first(count));
  }
}

void RtmpSession::handle_control(const RtmpMessage& message) {
  Reader body{message.body};
  if (message.type == RtmpMessage::kWindowSize) window_ = read_big_endian(body, 4);
  if (message.type == RtmpMessage::kUserControl && read_big_endian(body, 2) == kPingRequest)
    send_number(RtmpMessage::kUserControl, kPingResponse << 32 | read_big_endian(body, 4), 6);
}

void RtmpSession::note_end(int error) {
  if (unpublished_) return;
  if (error != 0) {
    breakage_ = error == EAGAIN ? "it fell silent" : std::generic_category().message(error);
  } else if (chunks_.is_in_mid_message()) {
    breakage_ = "it closed in the middle of a message";
  }
}

void RtmpSession::send_number(RtmpMessage::Type type, std::uint64_t value, int width) {
  RtmpMessage message{.type = type};
  append_big_endian(message.body, value, width);
  connection_.write(to_chunks(message, 0));
}

void RtmpSession::send_command(const AmfWriter& command, std::uint8_t stream) {
  connection_.write(to_chunks({.type = RtmpMessage::kCommand, .body = command.bytes()}, stream));
}

}  // namespace mixcast::ingest
