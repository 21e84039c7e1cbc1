#include "origin/ingest/rtmp_session.h"

#include <sys/socket.h>

#include <array>
#include <bit>

#include "origin/ingest/socket.h"
#include "platform/os/backlog.h"
#include "platform/os/pipe.h"

namespace mixcast::ingest {
namespace {

// Before it has shown its key, a caller gets this much of our attention.
constexpr std::uint64_t kMaxUntrustedBytes = 4096;
constexpr std::uint64_t kWindowBytes = 2'500'000;
constexpr std::uint8_t kMediaStream = 1;

// Commands are written in AMF 0, where each value begins with its kind.
enum Amf : std::uint8_t { kNumber = 0, kString = 2, kObject = 3, kNull = 5, kObjectEnd = 9 };

struct Call {
  std::string name;
  double transaction = 0;
  std::string argument;  // If the first is a string.
};

bool is_media(RtmpMessage::Type type) { return type == RtmpMessage::kAudio || type == RtmpMessage::kVideo; }

std::string read_string(Reader& in) {
  if (in.u8() != kString) in.reject();
  const ByteView text = in.bytes(read_big_endian(in, 2));
  return {text.begin(), text.end()};
}

Call parse_call(ByteView body) {
  Reader in{body};
  Call call{.name = read_string(in)};
  if (in.u8() == kNumber) call.transaction = std::bit_cast<double>(read_big_endian(in, 8));
  if (in.u8() == kNull) call.argument = read_string(in);
  return call;
}

class Reply {
 public:
  Reply(std::string_view name, double transaction) {
    string(name).number(transaction).bytes_.push_back(kNull);
  }

  Reply& number(double value) {
    bytes_.push_back(kNumber);
    append_big_endian(bytes_, std::bit_cast<std::uint64_t>(value), 8);
    return *this;
  }
  Reply& status(std::string_view level, std::string_view code, std::string_view description) {
    bytes_.push_back(kObject);
    text("level").string(level).text("code").string(code).text("description").string(description).text("");
    bytes_.push_back(kObjectEnd);
    return *this;
  }
  [[nodiscard]] const Bytes& bytes() const { return bytes_; }

 private:
  Reply& string(std::string_view value) {
    bytes_.push_back(kString);
    return text(value);
  }
  Reply& text(std::string_view value) {
    append_big_endian(bytes_, value.size(), 2);
    bytes_.insert(bytes_.end(), value.begin(), value.end());
    return *this;
  }

  Bytes bytes_;
};

}  // namespace

std::optional<std::string> RtmpSession::await_publish() {
  if (!shake_hands()) return std::nullopt;
  while (const auto message = read()) {
    if (message->type != RtmpMessage::kCommand) continue;
    const Call call = parse_call(message->body);
    if (call.name == "publish") return call.argument;
    Reply reply{"_result", call.transaction};
    if (call.name == "createStream") send_command(reply.number(kMediaStream).bytes(), 0);
    if (call.name != "connect") continue;
    send_number(RtmpMessage::kWindowSize, kWindowBytes);
    send_command(reply.status("status", "NetConnection.Connect.Success", "Connected.").bytes(), 0);
  }
  return std::nullopt;
}

void RtmpSession::accept() {
  trusted_ = true;
  send_command(Reply{"onStatus", 0}.status("status", "NetStream.Publish.Start", "Publishing.").bytes(),
               kMediaStream);
}

void RtmpSession::refuse(std::string_view why) {
  send_command(Reply{"onStatus", 0}.status("error", "NetStream.Publish.BadName", why).bytes(), kMediaStream);
}

void RtmpSession::hang_up() { shutdown(socket_.get(), SHUT_RDWR); }

std::optional<RtmpMessage> RtmpSession::read_media() {
  while (unpacked_.empty()) {
    auto message = breakage_ ? std::nullopt : read();
    if (!message || is_media(message->type)) return message;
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
  const int socket = socket_.get();
  const auto receive = [&](ByteSpan into) {
    return recv(socket, into.data(), into.size(), MSG_WAITALL) == std::ssize(into);
  };
  std::array<std::uint8_t, 1 + kBlockBytes> theirs{};
  const std::array<std::uint8_t, 1 + kBlockBytes> ours{kVersion};
  const ByteSpan their_block = ByteSpan{theirs}.last(kBlockBytes);
  return receive(theirs) && theirs[0] == kVersion && write_all(socket, ours) &&
         write_all(socket, their_block) && receive(their_block);
}

std::optional<RtmpMessage> RtmpSession::read() {
  std::array<std::uint8_t, 16'384> buffer;
  for (;;) {
    if (auto message = chunks_.poll_message()) {
      Reader body{message->body};
      if (message->type == RtmpMessage::kWindowSize) window_ = read_big_endian(body, 4);
      return message;
    }
    if (on_reading) on_reading(unread_bytes(socket_.get()) > 0);
    const ssize_t count = TEMP_FAILURE_RETRY(recv(socket_.get(), buffer.data(), buffer.size(), 0));
    if (count < 0) breakage_ = errno == EAGAIN ? "it fell silent" : std::generic_category().message(errno);
    if (count <= 0) return std::nullopt;
    acknowledge_at_once(socket_);
    received_ += count;
    if (!trusted_ && received_ > kMaxUntrustedBytes) return std::nullopt;
    // Only for an encoder that has asked. One that has closed may still have seconds of video in its kernel,
    // which throws that away as soon as we send anything.
    if (window_ > 0 && received_ - acknowledged_ >= window_ / 2)
      send_number(RtmpMessage::kAcknowledgement, acknowledged_ = received_);
    chunks_.feed(ByteView{buffer}.first(count));
  }
}

void RtmpSession::send_number(RtmpMessage::Type type, std::uint64_t value) {
  RtmpMessage message{.type = type};
  append_big_endian(message.body, value, 4);
  write_all(socket_.get(), to_chunks(message, 0));
}

void RtmpSession::send_command(Bytes body, std::uint8_t stream) {
  write_all(socket_.get(), to_chunks({.type = RtmpMessage::kCommand, .body = std::move(body)}, stream));
}

}  // namespace mixcast::ingest
