#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"

struct RTMP;
struct RTMPPacket;

namespace mixcast::ingest {

// The server's side of one encoder's RTMP connection. librtmp does the chunks and AMF; this is
// the conversation. FFmpeg's own listener will not do: it only warns of a wrong key, then takes the stream.
class RtmpSession {
 public:
  // Takes over the socket.
  explicit RtmpSession(int socket);

  // Answers the encoder until it asks to publish. Returns the stream key that it gave.
  [[nodiscard]] std::optional<std::string> await_publish();
  void accept();
  void refuse(std::string_view why);

  // What an FLV stream begins with.
  static Bytes flv_header();
  // The next audio or video message as an FLV tag, or nothing once the encoder is gone.
  [[nodiscard]] std::optional<Bytes> read_flv_tag();

 private:
  class Message;
  class Call;
  class Reply;

  bool read(Message& message);
  void answer(const Call& call);
  void send(Reply& reply, int stream);

  std::unique_ptr<RTMP, void (*)(RTMP*)> rtmp_;
  bool trusted_ = false;
};

}  // namespace mixcast::ingest
