#include "origin/ingest/stage.h"

#include "media/ts_packet.h"
#include "platform/os/backlog.h"
#include "platform/os/pipe.h"

namespace mixcast::ingest {
namespace {

constexpr std::string_view kTaken = "another encoder is already publishing";
constexpr Duration kTimeToWake = 200ms;

bool begins_with_packet(ByteView bytes) {
  return bytes[0] == kTsSyncByte && (bytes.size() == kTsPacketBytes || bytes[kTsPacketBytes] == kTsSyncByte);
}

// Leaves in `bytes` what may yet become a packet.
Bytes take_whole_packets(Bytes& bytes) {
  Bytes packets;
  ByteView rest = bytes;
  while (rest.size() >= kTsPacketBytes) {
    const bool whole = begins_with_packet(rest);
    if (whole) packets.insert(packets.end(), rest.begin(), rest.begin() + kTsPacketBytes);
    rest = rest.subspan(whole ? kTsPacketBytes : 1);
  }
  bytes = Bytes{rest.begin(), rest.end()};
  return packets;
}

// M2TS puts a timestamp before each packet, and DVB puts parity after it.
std::optional<std::size_t> other_packet_size(ByteView bytes) {
  constexpr std::size_t kProof = 5;
  for (const std::size_t size : {192, 204}) {
    for (std::size_t first = 0; first < size && bytes.size() >= kProof * size; ++first) {
      std::size_t count = 0;
      while (count < kProof && bytes[first + count * size] == kTsSyncByte) ++count;
      if (count == kProof && bytes[first + kTsPacketBytes] != kTsSyncByte) return size;
    }
  }
  return std::nullopt;
}

}  // namespace

void tell(std::string_view line) { std::fputs(fmt::format("{}\n", line).c_str(), stderr); }

void tell_refusal(std::string_view who, std::string_view why) {
  tell(fmt::format("refused {}: {}", who, why));
}

Stage::Turn::Turn(Stage& stage, std::string who, std::function<void()> hang_up)
    : stage_(stage), who_(std::move(who)), hang_up_(std::move(hang_up)), heard_(host_now()) {
  tell(fmt::format("{} is publishing", who_));
}

Stage::Turn::~Turn() {
  junk_bytes_ += take_stream().partial.size();
  expect_more(false);
  announce_clear_line(STDOUT_FILENO, std::nullopt);
  tell_of_junk();
  const std::lock_guard lock{stage_.mutex_};
  tell(fmt::format("{} has stopped publishing", who_));
  stage_.turn_ = nullptr;
  stage_.freed_.notify_all();
}

void Stage::Turn::write(ByteView bytes) {
  heard_ = kNever;
  stream_.partial.insert(stream_.partial.end(), bytes.begin(), bytes.end());
  const std::size_t before = stream_.partial.size();
  const Bytes whole = take_whole_packets(stream_.partial);
  if (const std::size_t junk = before - whole.size() - stream_.partial.size()) {
    junk_bytes_ += junk;
    tell_of_packet_size(bytes);
  }
  const bool had_added = stream_.repeater.has_added();
  const Bytes packets = stream_.aligner.pass(stream_.repeater.pass(whole));
  if (stream_.repeater.has_added() && !had_added)
    tell(fmt::format("the keyframes of {} lack their parameter sets (SPS and PPS), so mixcast adds them",
                     who_));
  if (unread_bytes(STDOUT_FILENO) + packets.size() >= kBacklogBytes) expect_more(true);
  write_all(STDOUT_FILENO, packets);
  heard_ = host_now();
  if (heard_.load() >= next_junk_report_) tell_of_junk();
}

Stage::Stream Stage::Turn::take_stream() {
  write_all(STDOUT_FILENO, stream_.aligner.pass(stream_.repeater.flush()));
  write_all(STDOUT_FILENO, stream_.aligner.flush());
  return std::exchange(stream_, {});
}

void Stage::Turn::expect_more(bool waits) {
  if (expects_more_.exchange(waits) != waits) announce_backlog(STDOUT_FILENO, waits);
}

void Stage::Turn::note_line(bool seems_empty) {
  const bool clear = line_.note(host_now(), seems_empty);
  if (std::exchange(line_clear_, clear) != clear) announce_clear_line(STDOUT_FILENO, clear);
}

void Stage::Turn::tell_of_packet_size(ByteView bytes) {
  const auto size = other_packet_size(bytes);
  if (!size || std::exchange(told_of_packet_size_, true)) return;
  tell(fmt::format("left out the packets of {}, which have {} bytes: set the encoder's TS packet size to 188",
                   who_, *size));
}

void Stage::Turn::tell_of_junk() {
  if (junk_bytes_ == 0) return;
  next_junk_report_ = host_now() + 10s;
  tell(fmt::format("left out {} bytes of {} that belonged to no TS packet", std::exchange(junk_bytes_, 0),
                   who_));
}

Duration Stage::Turn::silence() const {
  const Instant now = host_now();
  return now - std::min(heard_.load(), now);
}

void Stage::wait_while_faltering() {
  std::unique_lock lock{mutex_};
  while (turn_ != nullptr && turn_->silence() >= kFalteringAfterSilence && !turn_->silent())
    freed_.wait_for(lock, 20ms);
}

std::unique_ptr<Stage::Turn> Stage::claim(const std::string& who, std::function<void()> hang_up) {
  std::unique_lock lock{mutex_};
  // If it is we who were paused, the publisher's thread is about to find what has come meanwhile.
  if (turn_ != nullptr && turn_->silent()) freed_.wait_for(lock, kTimeToWake);
  if (turn_ != nullptr && turn_->silent()) {
    turn_->hang_up_();
    freed_.wait_for(lock, 2s, [&] { return turn_ == nullptr; });
  }
  if (turn_ != nullptr) {
    tell_refusal(who, kTaken);
    return nullptr;
  }
  auto turn = std::make_unique<Turn>(*this, who, std::move(hang_up));
  turn_ = turn.get();
  return turn;
}

bool Stage::turns_away(const std::string& who) {
  const std::lock_guard lock{mutex_};
  const bool taken = turn_ != nullptr && turn_->silence() < kFalteringAfterSilence;
  if (taken) tell_refusal(who, kTaken);
  return taken;
}

}  // namespace mixcast::ingest
