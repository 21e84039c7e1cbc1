#include "ingest/rtmp_session.h"

#include <librtmp/rtmp.h>
#include <sys/socket.h>

#include <array>

#include "process/pipe.h"

namespace mixcast::ingest {
namespace {

// Before it has shown its key, a caller gets this much of our attention. OBS needs about 400 bytes.
constexpr int kMaxUntrustedBytes = 4096;
constexpr int kMaxUntrustedChannels = 64;
constexpr int kCommandChannel = 3;
constexpr int kMediaStream = 1;

AVal aval(std::string_view text) { return {const_cast<char*>(text.data()), static_cast<int>(text.size())}; }

void close_and_free(RTMP* rtmp) {
  RTMP_Close(rtmp);
  RTMP_Free(rtmp);
}

// The plain handshake of the specification. librtmp's own wants Flash's signature, which FFmpeg does not
// give.
bool shake_hands(int socket) {
  constexpr std::uint8_t kVersion = 3;
  constexpr std::size_t kBlockBytes = 1536;
  const auto receive = [&](ByteSpan into) {
    return recv(socket, into.data(), into.size(), MSG_WAITALL) == std::ssize(into);
  };
  std::array<std::uint8_t, 1 + kBlockBytes> theirs{};
  const std::array<std::uint8_t, 1 + kBlockBytes> ours{kVersion};
  const ByteSpan their_block = ByteSpan{theirs}.last(kBlockBytes);
  return receive(theirs) && theirs[0] == kVersion && write_all(socket, ours) &&
         write_all(socket, their_block) && receive(their_block);
}

void append_big_endian(Bytes& bytes, std::uint32_t value, int width) {
  while (width-- > 0) bytes.push_back(static_cast<std::uint8_t>(value >> (8 * width)));
}

Bytes flv_tag(const RTMPPacket& packet) {
  Bytes tag{packet.m_packetType};
  append_big_endian(tag, packet.m_nBodySize, 3);
  append_big_endian(tag, packet.m_nTimeStamp, 3);
  append_big_endian(tag, packet.m_nTimeStamp & 0xff000000, 4);  // Its top byte, and stream 0.
  tag.insert(tag.end(), packet.m_body, packet.m_body + packet.m_nBodySize);
  append_big_endian(tag, static_cast<std::uint32_t>(tag.size()), 4);
  return tag;
}

}  // namespace

class RtmpSession::Message : public RTMPPacket {
 public:
  Message() : RTMPPacket{} {}
  Message(const Message&) = delete;
  ~Message() { RTMPPacket_Free(this); }
};

// A command from the encoder: a name, a transaction number, an object, then arguments.
class RtmpSession::Call {
 public:
  explicit Call(const Message& message) {
    AMF_Decode(&fields_, message.m_body, static_cast<int>(message.m_nBodySize), false);
  }
  Call(const Call&) = delete;
  ~Call() { AMF_Reset(&fields_); }

  [[nodiscard]] std::string name() const { return text(0); }
  [[nodiscard]] double transaction() const {
    return has(1, AMF_NUMBER) ? fields_.o_props[1].p_vu.p_number : 0;
  }
  [[nodiscard]] std::string argument() const { return text(3); }

 private:
  [[nodiscard]] bool has(int index, AMFDataType type) const {
    return index < fields_.o_num && fields_.o_props[index].p_type == type;
  }
  [[nodiscard]] std::string text(int index) const {
    if (!has(index, AMF_STRING)) return {};
    const AVal& value = fields_.o_props[index].p_vu.p_aval;
    return {value.av_val, value.av_val + value.av_len};
  }

  AMFObject fields_{};
};

class RtmpSession::Reply {
 public:
  Reply(std::string_view name, double transaction) {
    const AVal text = aval(name);
    next_ = AMF_EncodeString(next_, buffer_.end(), &text);
    number(transaction);
    *next_++ = AMF_NULL;
  }
  Reply(const Reply&) = delete;

  Reply& number(double value) {
    next_ = AMF_EncodeNumber(next_, buffer_.end(), value);
    return *this;
  }
  Reply& status(std::string_view level, std::string_view code, std::string_view description) {
    *next_++ = AMF_OBJECT;
    for (const auto& [name, value] :
         {std::pair{"level", level}, {"code", code}, {"description", description}}) {
      const AVal field[] = {aval(name), aval(value)};
      next_ = AMF_EncodeNamedString(next_, buffer_.end(), &field[0], &field[1]);
    }
    next_ = AMF_EncodeInt24(next_, buffer_.end(), AMF_OBJECT_END);
    return *this;
  }

  char* body() { return buffer_.data() + RTMP_MAX_HEADER_SIZE; }  // librtmp writes its header before it.
  std::uint32_t size() { return static_cast<std::uint32_t>(next_ - body()); }

 private:
  std::array<char, 512> buffer_{};
  char* next_ = body();
};

RtmpSession::RtmpSession(int socket) : rtmp_(RTMP_Alloc(), close_and_free) {
  RTMP_Init(rtmp_.get());
  rtmp_->m_sb.sb_socket = socket;
}

std::optional<std::string> RtmpSession::await_publish() {
  if (!shake_hands(RTMP_Socket(rtmp_.get()))) return std::nullopt;
  for (;;) {
    Message message;
    if (!read(message)) return std::nullopt;
    if (message.m_packetType != RTMP_PACKET_TYPE_INVOKE) continue;
    const Call call{message};
    if (call.name() == "publish") return call.argument();
    answer(call);
  }
}

void RtmpSession::answer(const Call& call) {
  Reply reply{"_result", call.transaction()};
  if (call.name() == "connect") {
    RTMP_SendServerBW(rtmp_.get());
    RTMP_SendClientBW(rtmp_.get());
    send(reply.status("status", "NetConnection.Connect.Success", "Connected."), 0);
  } else if (call.name() == "createStream") {
    send(reply.number(kMediaStream), 0);
  }
}

void RtmpSession::accept() {
  trusted_ = true;
  rtmp_->m_bSendCounter = true;  // Some encoders stop unless their bytes are acknowledged.
  send(Reply{"onStatus", 0}.status("status", "NetStream.Publish.Start", "Publishing."), kMediaStream);
}

void RtmpSession::refuse(std::string_view why) {
  send(Reply{"onStatus", 0}.status("error", "NetStream.Publish.BadName", why), kMediaStream);
}

Bytes RtmpSession::flv_header() { return {'F', 'L', 'V', 1, 0b101, 0, 0, 0, 9, 0, 0, 0, 0}; }

std::optional<Bytes> RtmpSession::read_flv_tag() {
  for (;;) {
    Message message;
    if (!read(message)) return std::nullopt;
    if (message.m_packetType == RTMP_PACKET_TYPE_AUDIO || message.m_packetType == RTMP_PACKET_TYPE_VIDEO) {
      return flv_tag(message);
    }
  }
}

bool RtmpSession::read(Message& message) {
  do {
    const bool got_chunk = RTMP_IsConnected(rtmp_.get()) && RTMP_ReadPacket(rtmp_.get(), &message);
    if (!got_chunk) {
      message.m_body = nullptr;  // It may be a part that librtmp holds too, and frees when it closes.
      return false;
    }
    const bool greedy =
        rtmp_->m_nBytesIn > kMaxUntrustedBytes || rtmp_->m_channelsAllocatedIn > kMaxUntrustedChannels;
    if (greedy && !trusted_) return false;
  } while (!RTMPPacket_IsReady(&message) || message.m_nBodySize == 0);

  if (message.m_packetType == RTMP_PACKET_TYPE_CHUNK_SIZE && message.m_nBodySize >= 4) {
    rtmp_->m_inChunkSize = static_cast<int>(std::clamp(AMF_DecodeInt32(message.m_body), 1U, 0xffffffU));
  }
  return true;
}

void RtmpSession::send(Reply& reply, int stream) {
  RTMPPacket packet{.m_headerType = RTMP_PACKET_SIZE_LARGE,
                    .m_packetType = RTMP_PACKET_TYPE_INVOKE,
                    .m_nChannel = kCommandChannel,
                    .m_nInfoField2 = stream,
                    .m_nBodySize = reply.size(),
                    .m_body = reply.body()};
  RTMP_SendPacket(rtmp_.get(), &packet, false);
}

}  // namespace mixcast::ingest
