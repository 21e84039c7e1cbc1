#include "origin/ingest/rtmp_chunks.h"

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

}  // namespace

void RtmpChunkReader::feed(ByteView bytes) {
  input_.erase(input_.begin(), input_.begin() + static_cast<std::ptrdiff_t>(std::exchange(consumed_, 0)));
  input_.insert(input_.end(), bytes.begin(), bytes.end());
}

std::optional<RtmpMessage> RtmpChunkReader::poll_message() {
  while (Channel* channel = read_chunk()) {
    if (channel->body.size() < channel->header.length) continue;
    RtmpMessage message{channel->header.type, channel->header.timestamp_ms, std::exchange(channel->body, {})};
    if (message.type != RtmpMessage::kChunkSize) return message;
    Reader size{message.body};
    chunk_size_ = std::clamp<std::uint32_t>(read_big_endian(size, 4), 1, kExtended);
  }
  return std::nullopt;
}

RtmpChunkReader::Channel* RtmpChunkReader::read_chunk() {
  Reader in{ByteView{input_}.subspan(consumed_)};
  const std::uint8_t first_byte = in.u8();
  const int format = first_byte >> 6;
  Channel& channel = channels_[read_channel(in, first_byte)];
  const Header header = read_header(in, format, channel);
  const std::size_t held = format == 3 ? channel.body.size() : 0;  // Any other header begins a new message.
  const ByteView part = in.bytes(std::min<std::size_t>(header.length - held, chunk_size_));
  if (!in.ok()) return nullptr;

  consumed_ = input_.size() - in.remaining();
  channel.header = header;
  channel.body.resize(held);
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
  if (header.extended) header.step_ms = read_big_endian(in, 4);
  if (format <= 2 || channel.body.empty()) header.timestamp_ms += header.step_ms;
  return header;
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
