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

// Writes each frame of the main program when its timestamp is due.
class Pacer {
 public:
  explicit Pacer(Stage::Turn& turn) : turn_(turn) {}

  void add(const TsPacket& packet);
  void flush();

 private:
  Stage::Turn& turn_;
  ProgramTables tables_;
  StreamTimeline timeline_;
  std::optional<Instant> zero_;  // Of the timeline.
  Bytes due_;
};

void Pacer::add(const TsPacket& packet) {
  tables_.observe(packet);
  const auto track = std::ranges::find(tables_.streams(), packet.pid(), &ElementaryStream::pid);
  if (const auto dts = packet.dts();
      dts && track != tables_.streams().end() && track->kind() != ElementaryStream::Kind::kOther) {
    AccessUnit unit{.pid = packet.pid(), .dts = *dts};
    timeline_.place(unit, true);
    const Duration time = Duration{1s} * unit.time / kTsTicksPerSecond;
    if (!zero_) zero_ = host_now() - time;
    const Instant due = *zero_ + time - (track->kind() == ElementaryStream::Kind::kAudio ? kLeadOfAudio : 0s);
    if (due > host_now()) flush();
    std::this_thread::sleep_for(due - host_now());
  }
  due_.insert(due_.end(), packet.bytes().begin(), packet.bytes().end());
  if (due_.size() >= kMostDueBytes) flush();
}

void Pacer::flush() {
  turn_.write(std::exchange(due_, {}));
  turn_.expect_more(false);
}

}  // namespace

Result<> play_ts_file(const Fd& file, const std::string& who, Stage& stage) {
  const auto turn = stage.claim(who, [] {});
  Pacer pacer{*turn};
  Result<> played = for_each_packet(file, std::bind_front(&Pacer::add, &pacer));
  pacer.flush();
  return played;
}

}  // namespace mixcast::ingest
