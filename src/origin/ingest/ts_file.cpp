#include "origin/ingest/ts_file.h"

#include <thread>

#include "media/stream_timeline.h"

namespace mixcast::ingest {

Result<> for_each_packet(const Fd& file, const std::function<void(const TsPacket&)>& visit) {
  TsFramer framer{TsFramer::Medium::kNetwork};
  for (Bytes block(1 << 20);;) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), block.data(), block.size()));
    if (count == 0) return {};
    if (count < 0) return fail_errno("cannot read the file");
    framer.feed({}, ByteView{block}.first(count));
    while (const auto framed = framer.poll_packet()) visit(framed->packet);
  }
}

namespace {

constexpr Duration kLeadOfAudio = 50ms;  // So it rides with the picture before it.
constexpr std::size_t kMostDueBytes = 1 << 20;

// Writes each frame when its timestamp is due.
class Pacer {
 public:
  Pacer(Stage::Turn& turn, Leaps leaps) : turn_(turn), leaps_(leaps) {}

  void add(const TsPacket& packet);
  void flush();

 private:
  struct Clock {
    StreamTimeline timeline;
    std::optional<Instant> zero;  // Of that.
    std::int64_t dts = 0;         // The latest.
  };

  [[nodiscard]] Instant date(Clock& clock, int pid, std::int64_t dts);

  Stage::Turn& turn_;
  Leaps leaps_;
  ProgramTables tables_;
  std::map<int, Clock> clocks_;  // By program.
  std::optional<Instant> latest_;
  Bytes due_;
};

Instant Pacer::date(Clock& clock, int pid, std::int64_t dts) {
  const auto length = [](std::int64_t ticks) { return Duration{1s} * ticks / kTsTicksPerSecond; };
  AccessUnit unit{.pid = pid, .dts = dts};
  clock.timeline.place(unit, true);
  const Duration step = length(ticks_between(std::exchange(clock.dts, dts), dts));
  const Instant latest = latest_.value_or(host_now());
  Instant due = clock.zero ? *clock.zero + length(unit.time) : latest;
  if (unit.jumps && step > length(StreamTimeline::kMostStepAhead))
    due = leaps_ == Leaps::kTakeTime ? due + step : std::max(due, latest);
  clock.zero = due - length(unit.time);
  latest_ = due;
  return due;
}

void Pacer::add(const TsPacket& packet) {
  tables_.observe(packet);
  const auto dts = packet.dts();
  for (const ProgramMap& program : tables_.programs()) {
    const auto track = std::ranges::find(program.streams, packet.pid(), &ElementaryStream::pid);
    if (!dts || track == program.streams.end() || track->kind() == ElementaryStream::Kind::kOther) continue;
    const Instant due = date(clocks_[program.number], packet.pid(), *dts) -
                        (track->kind() == ElementaryStream::Kind::kAudio ? kLeadOfAudio : 0s);
    if (due > host_now()) flush();
    std::this_thread::sleep_for(due - host_now());
    break;
  }
  due_.insert(due_.end(), packet.bytes().begin(), packet.bytes().end());
  if (due_.size() >= kMostDueBytes) flush();
}

void Pacer::flush() { turn_.write_patiently(std::exchange(due_, {})); }

}  // namespace

Result<> play_ts_file(const Fd& file, const std::string& who, Leaps leaps, Stage& stage) {
  const auto turn = stage.claim(who, [] {});
  Pacer pacer{*turn, leaps};
  Result<> played = for_each_packet(file, std::bind_front(&Pacer::add, &pacer));
  pacer.flush();
  return played;
}

}  // namespace mixcast::ingest
