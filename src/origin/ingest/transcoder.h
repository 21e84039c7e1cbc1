#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "origin/ingest/rung_merger.h"
#include "origin/ingest/transcoder_process.h"

namespace mixcast::ingest {

// Adds rungs to one encoder's stream, on a thread of its own. An FFmpeg that dies, hangs or falls behind is
// replaced, and the source goes on meanwhile.
class Transcoder {
 public:
  // Gets the ladder's packets, which may be none, whether more wait that an End should not overtake, and
  // how much of the source it holds besides. It may block.
  using Sink = std::function<void(ByteView packets, bool more_wait, std::size_t held_bytes)>;

  Transcoder(const InputPlan& plan, Sink sink);
  Transcoder(const Transcoder&) = delete;
  // Waits until all has gone to the sink.
  ~Transcoder();

  // Whole TS packets. It waits only while the sink has long been blocked.
  void write(ByteView packets);

 private:
  struct Arrival {
    Instant at;
    Bytes packets;
  };

  void run();
  // Returns whether more may come.
  bool take_arrivals();
  void start_process(Instant now);
  void start_successor(Instant now);
  void tend_process(Instant now, bool open);
  void replace_dead_process(Instant now, const std::string& why);
  void give_up_process(Instant now, const std::string& why);
  void sleep();

  const std::vector<Rendition> renditions_;
  const Sink sink_;
  const Fd wakeup_;
  std::mutex mutex_;  // For the next four.
  std::condition_variable taken_;
  std::vector<Arrival> arrivals_;
  std::size_t arrived_bytes_ = 0;
  bool closed_ = false;

  RungMerger merger_;
  std::deque<TranscoderProcess> finishing_;  // Of earlier sizes. Their output comes first.
  std::optional<TranscoderProcess> process_;
  Instant last_arrival_ = kLongAgo;
  Instant last_in_time_;  // Or when the process started.
  Instant next_start_ = kLongAgo;
  Duration rest_{};  // Before a start. It doubles with each failure in a row.
  int missed_before_start_ = 0;
  std::optional<std::string> refusal_;
  bool on_air_ = false;
  std::jthread thread_{&Transcoder::run, this};
};

}  // namespace mixcast::ingest
