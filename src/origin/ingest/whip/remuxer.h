#pragma once

#include "media/stream_reader.h"
#include "origin/ingest/transcoder_process.h"
#include "origin/ingest/ts_muxer.h"
#include "origin/ingest/whip/receiver.h"

namespace mixcast::ingest::whip {

// Packs a publisher's frames into MPEG-TS. FFmpeg converts the Opus to AAC, which HLS and the page's quick
// player need. Video does not wait for that.
class Remuxer {
 public:
  static Result<Remuxer> start(bool has_audio, const InputPlan& plan);

  void add(const Receiver::Frame& frame);
  // Whole TS packets. Call it every few milliseconds. It fails if FFmpeg has died.
  Result<Bytes> poll();
  // The rest, for which it waits. If FFmpeg hangs or has died, another gets what that has not delivered.
  [[nodiscard]] Bytes finish();
  // After `finish`: the audio that no FFmpeg has delivered, as MPEG-TS with Opus, or nothing.
  [[nodiscard]] Bytes unconverted() const;
  [[nodiscard]] bool is_converting() const { return converter_ && !converter_->has_ended(); }

 private:
  explicit Remuxer(const InputPlan& plan) : muxer_(plan.languages) {}

  [[nodiscard]] Bytes pack_opus(const Receiver::Frame& frame);
  void add_converted(ByteView packets);
  [[nodiscard]] std::optional<TranscoderProcess> start_spare() const;

  TsMuxer muxer_;
  std::int64_t picture_ms_ = 0;
  std::optional<TranscoderProcess> converter_;
  int opus_counter_ = 0;
  StreamReader converted_;
  std::optional<std::int64_t> converted_pts_;  // The latest.
  std::deque<Bytes> unconverted_;              // Each is a frame of Opus in its packets.
};

}  // namespace mixcast::ingest::whip
