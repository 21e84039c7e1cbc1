#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "origin/ingest/amf.h"
#include "origin/ingest/encoder_connection.h"
#include "origin/ingest/rtmp_chunks.h"

namespace mixcast::ingest {

// The server's side of one encoder's RTMP connection. It checks nothing but the key, and looks into no media.
// FFmpeg's own listener will not do, since it takes a stream with any key.
class RtmpSession {
 public:
  explicit RtmpSession(Fd socket) : connection_(std::move(socket)) {}
  // For RTMPS, before all else.
  void use_tls(SSL_CTX& context) { connection_.use_tls(context); }

  // Answers the encoder until it asks to publish. Returns the stream key that it gave.
  [[nodiscard]] std::optional<std::string> await_publish();
  void accept();
  // Tells the encoder why, before or after accept(), and gives it a second to read that and leave.
  void refuse(std::string_view why);
  // Safe from another thread.
  void hang_up();

  // The next audio, video or data message, or nothing once the encoder is gone.
  [[nodiscard]] std::optional<RtmpMessage> read_media();
  // Why the connection ended, unless the encoder closed it.
  [[nodiscard]] const std::optional<std::string>& breakage() const { return breakage_; }
  [[nodiscard]] bool has_slipped() const { return chunks_.error().has_value(); }
  [[nodiscard]] bool is_in_mid_message() const { return chunks_.is_in_mid_message(); }

  // Optional. Before each read of the socket, when all earlier messages have been taken: whether more waits.
  std::function<void(bool waits)> on_reading;

 private:
  bool shake_hands();
  std::optional<RtmpMessage> read();
  bool unpack(const RtmpMessage& aggregate);
  void answer(const AmfCall& call);
  void handle_control(const RtmpMessage& message);
  void note_end(int error);
  void send_number(RtmpMessage::Type type, std::uint64_t value, int width = 4);
  void send_command(const AmfWriter& command, std::uint8_t stream = 0);

  EncoderConnection connection_;
  RtmpChunkReader chunks_;
  std::deque<RtmpMessage> unpacked_;
  std::uint64_t received_ = 0;
  std::uint64_t acknowledged_ = 0;
  std::uint64_t window_ = 0;  // The encoder expects an acknowledgement within so many bytes.
  std::optional<std::string> breakage_;
  bool trusted_ = false;
  bool unpublished_ = false;  // The encoder has said that it has sent all.
};

}  // namespace mixcast::ingest
