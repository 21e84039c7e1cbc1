#include "origin/ingest/rtmp_chunks.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace mixcast::ingest {
namespace {

constexpr std::uint32_t kExtended = 0xffffff;
constexpr std::size_t kOurChunkSize = 128;
constexpr std::uint8_t kControlChannel = 2;
constexpr std::uint8_t kCommandChannel = 3;
constexpr std::uint8_t kContinuation = 3 << 6;

std::uint32_t read_channel(Reader& in, std::uint8_t first_byte) {
  const std::uint32_t low = first_byte & 0x3f;
  return low > 1 ? low : 64 + (low == 0 ? in.u8() : in.u16());
}

bool is_defined(RtmpMessage::Type type) {
  return (type >= RtmpMessage::kChunkSize && type <= RtmpMessage::kVideo) ||
         (type >= RtmpMessage::kAmf3Data && type <= RtmpMessage::kCommand) || type == RtmpMessage::kAggregate;
}

// Whether as many of the next four bytes as have come are those of `value`.
bool may_follow(Reader in, std::uint64_t value) {
  const std::size_t known = std::min<std::size_t>(in.remaining(), 4);
  return read_big_endian(in, known) == value >> 8 * (4 - known);
}

}  // namespace

void RtmpChunkReader::feed(ByteView bytes) {
  input_.erase(input_.begin(), input_.begin() + static_cast<std::ptrdiff_t>(std::exchange(consumed_, 0)));
  input_.insert(input_.end(), bytes.begin(), bytes.end());
}

std::optional<RtmpMessage> RtmpChunkReader::poll_message() {
  while (Channel* channel = read_chunk()) {
    if (channel->body.size() < channel->header.length) continue;
    RtmpMessage message{channel->header.type, channel->header.timestamp_ms, std::exchange(channel->body, {})};
    if (message.type != RtmpMessage::kChunkSize && message.type != RtmpMessage::kAbort) return message;
    Reader body{message.body};
    const auto value = static_cast<std::uint32_t>(read_big_endian(body, 4));
    if (message.type == RtmpMessage::kChunkSize) {
      chunk_size_ = std::clamp<std::uint32_t>(value, 1, kExtended);
    } else if (channels_.contains(value)) {
      channels_[value].body.clear();
    }
  }
  return std::nullopt;
}

bool RtmpChunkReader::is_in_mid_message() const {
  return consumed_ < input_.size() ||
         std::ranges::any_of(channels_, [](const auto& each) { return !each.second.body.empty(); });
}

RtmpChunkReader::Channel* RtmpChunkReader::read_chunk() {
  if (error_) return nullptr;
  Reader in{ByteView{input_}.subspan(consumed_)};
  const std::uint8_t first_byte = in.u8();
  const int format = first_byte >> 6;
  Channel& channel = channels_[read_channel(in, first_byte)];
  const Header header = read_header(in, format, channel);
  if (in.ok()) error_ = flaw_of(header, format, channel);
  if (!in.ok() || error_) return nullptr;
  const std::size_t held = channel.body.size();
  const ByteView part = in.bytes(std::min<std::size_t>(header.length - held, chunk_size_));
  if (!in.ok()) return nullptr;

  consumed_ = input_.size() - in.remaining();
  channel.header = header;
  channel.body.insert(channel.body.end(), part.begin(), part.end());
  return &channel;
}

RtmpChunkReader::Header RtmpChunkReader::read_header(Reader& in, int format, const Channel& channel) {
  Header header = channel.header;
  if (format <= 2) {
    header.step_ms = read_big_endian(in, 3);
    header.extended = header.step_ms == kExtended;
  }
  if (format <= 1) {
    header.length = read_big_endian(in, 3);
    header.type = RtmpMessage::Type{in.u8()};
  }
  if (format == 0) {
    in.u32();  // The stream. An encoder publishes only one.
    header.timestamp_ms = 0;
  }
  if (header.extended && format <= 2) header.step_ms = read_big_endian(in, 4);
  if (header.extended && format == 3 && in.ok()) read_repeated_timestamp(in, header, !channel.body.empty());
  if (format <= 2 || channel.body.empty()) header.timestamp_ms += header.step_ms;
  return header;
}

// The specification repeats an extended timestamp in chunks of type 3, but its edition of 2009 forbade that,
// and librtmp followed it until 2024. Some senders repeat the sum in place of the step. The first
// continuation shows which kind this sender is.
void RtmpChunkReader::read_repeated_timestamp(Reader& in, Header& header, bool continues) {
  if (repeats_timestamps_ == false) return;
  const std::uint32_t sum = header.timestamp_ms + (continues ? 0 : header.step_ms);
  const bool repeated = may_follow(in, header.step_ms) || may_follow(in, sum);
  if (repeated) {
    in.bytes(4);
  } else if (!continues && repeats_timestamps_ == true) {
    header.step_ms = read_big_endian(in, 4);
  }
  if (continues && in.ok()) repeats_timestamps_ = repeated;
}

std::optional<std::string> RtmpChunkReader::flaw_of(const Header& header, int format,
                                                    const Channel& channel) {
  constexpr std::uint32_t kLongestControl = 64;
  if (format >= 2 && !is_defined(header.type)) return "a chunk continues a stream that never began";
  if (!is_defined(header.type)) return fmt::format("a message has the unknown type {}", int{header.type});
  if (format <= 2 && !channel.body.empty()) return "a message begins inside another";
  if (header.type < RtmpMessage::kAudio && (header.length < 2 || header.length > kLongestControl))
    return fmt::format("a control message has {} bytes", header.length);
  return std::nullopt;
}

Bytes to_chunks(const RtmpMessage& message, std::uint8_t stream) {
  const std::uint8_t channel = message.type == RtmpMessage::kCommand ? kCommandChannel : kControlChannel;
  Bytes bytes{channel, 0, 0, 0};
  append_big_endian(bytes, message.body.size(), 3);
  bytes.insert(bytes.end(), {message.type, stream, 0, 0, 0});
  for (std::size_t i = 0; i < message.body.size(); ++i) {
    if (i > 0 && i % kOurChunkSize == 0) bytes.push_back(kContinuation | channel);
    bytes.push_back(message.body[i]);
  }
  return bytes;
}

std::uint64_t read_big_endian(Reader& in, std::size_t width) {
  std::uint64_t value = 0;
  for (const std::uint8_t byte : in.bytes(width)) value = value << 8 | byte;
  return value;
}

void append_big_endian(Bytes& bytes, std::uint64_t value, int width) {
  while (width-- > 0) bytes.push_back(static_cast<std::uint8_t>(value >> (8 * width)));
}

}  // namespace mixcast::ingest
