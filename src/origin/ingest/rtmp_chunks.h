#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/bytes.h"

// RTMP's framing (section 5.3 of Adobe's specification): messages, cut into chunks that may interleave.
namespace mixcast::ingest {

struct RtmpMessage {
  enum Type : std::uint8_t {
    kChunkSize = 1,
    kAbort = 2,
    kAcknowledgement = 3,
    kUserControl = 4,
    kWindowSize = 5,
    kPeerBandwidth = 6,
    kAudio = 8,
    kVideo = 9,
    kAmf3Data = 15,
    kAmf3Command = 17,
    kData = 18,
    kCommand = 20,
    kAggregate = 22,
  };
  Type type{};
  std::uint32_t timestamp_ms = 0;
  Bytes body;
};

// It holds only bytes that have come, whatever lengths they announce.
class RtmpChunkReader {
 public:
  void feed(ByteView bytes);
  [[nodiscard]] std::optional<RtmpMessage> poll_message();
  // What showed that the framing has slipped. RTMP cannot find it again, so no message follows.
  [[nodiscard]] const std::optional<std::string>& error() const { return error_; }
  [[nodiscard]] bool is_in_mid_message() const;

 private:
  // A chunk leaves out whatever is the same as in the last one on its channel.
  struct Header {
    RtmpMessage::Type type{};
    std::uint32_t length = 0;
    std::uint32_t timestamp_ms = 0;
    std::uint32_t step_ms = 0;
    bool extended = false;  // The timestamp needed more than three bytes.
  };
  struct Channel {
    Header header;
    Bytes body;  // So far.
  };

  Header read_header(Reader& in, int format, const Channel& channel);
  void read_repeated_timestamp(Reader& in, Header& header, bool continues);
  static std::optional<std::string> flaw_of(const Header& header, int format, const Channel& channel);
  // Null until all of the next chunk is there.
  Channel* read_chunk();

  Bytes input_;
  std::size_t consumed_ = 0;
  std::uint32_t chunk_size_ = 128;
  std::map<std::uint32_t, Channel> channels_;
  std::optional<bool> repeats_timestamps_;  // Extended ones, in chunks of type 3.
  std::optional<std::string> error_;
};

Bytes to_chunks(const RtmpMessage& message, std::uint8_t stream);

// RTMP and FLV put the high byte first.
std::uint64_t read_big_endian(Reader& in, std::size_t width);
void append_big_endian(Bytes& bytes, std::uint64_t value, int width);

}  // namespace mixcast::ingest
