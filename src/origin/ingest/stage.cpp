#include "origin/ingest/stage.h"

#include <sodium.h>

#include "origin/ingest/admission.h"
#include "origin/ingest/transcoder.h"
#include "platform/os/backlog.h"
#include "platform/os/pipe.h"

namespace mixcast::ingest {
namespace {

constexpr std::string_view kTaken = "another encoder is already publishing";
constexpr Duration kTimeToWake = 200ms;

}  // namespace

void tell(std::string_view line) { std::fputs(fmt::format("{}\n", line).c_str(), stderr); }

void tell_refusal(std::string_view who, std::string_view why) {
  tell(fmt::format("refused {}: {}", who, why));
}

Stage::Turn::Turn(Stage& stage, std::string who, std::function<void()> hang_up)
    : stage_(stage),
      id_(fmt::format("{:016x}", Reader{fresh_seed()}.u64())),
      began_(host_now()),
      who_(std::move(who)),
      hang_up_(std::move(hang_up)),
      heard_(host_now()),
      stream_{.chooser = ProgramChooser{stage.plan_.programs}} {
  tell(fmt::format("{} is publishing", who_));
}

Stage::Turn::~Turn() {
  heard_ = host_now() - kFalteringAfterSilence;  // So the next encoder waits while the transcoder finishes.
  junk_bytes_ += take_stream().framer.held_bytes();
  expect_more(false);
  announce(converter_waits_, false);
  announce_clear_line(STDOUT_FILENO, std::nullopt);
  tell_of_junk();
  const std::lock_guard lock{stage_.mutex_};
  tell(fmt::format("{} has stopped publishing", who_));
  stage_.turn_ = nullptr;
  stage_.freed_.notify_all();
}

void Stage::Turn::write(ByteView bytes) {
  heard_ = kNever;
  Bytes whole;
  const std::uint64_t junk_before = stream_.framer.junk_bytes();
  stream_.framer.feed({}, bytes);
  while (const auto framed = stream_.framer.poll_packet())
    whole.insert(whole.end(), framed->packet.bytes().begin(), framed->packet.bytes().end());
  junk_bytes_ += stream_.framer.junk_bytes() - junk_before;
  const bool had_added = stream_.repeater.has_added();
  const Bytes packets = stream_.aligner.pass(stream_.repeater.pass(stream_.chooser.pass(std::move(whole))));
  if (const auto complaint = stream_.chooser.poll_complaint()) tell(*complaint);
  if (stream_.repeater.has_added() && !had_added)
    tell(fmt::format("the keyframes of {} lack their parameter sets (SPS and PPS), so mixcast adds them",
                     who_));
  if (unread_bytes(STDOUT_FILENO) + packets.size() >= kBacklogBytes) expect_more(true);
  pass_on(packets);
  heard_ = host_now();
  if (heard_.load() >= next_junk_report_) tell_of_junk();
}

void Stage::Turn::pass_on(ByteView packets) {
  if (packets.empty()) return;
  if (stage_.plan_.renditions.empty()) return void(write_all(STDOUT_FILENO, packets));
  if (!transcoder_) {
    transcoder_ = std::make_unique<Transcoder>(stage_.plan_, [this](ByteView ladder, bool more_wait) {
      announce(transcoder_waits_, more_wait || unread_bytes(STDOUT_FILENO) + ladder.size() >= kBacklogBytes);
      write_all(STDOUT_FILENO, ladder);
      announce(transcoder_waits_, more_wait);
    });
  }
  transcoder_->write(packets);
}

Stage::Stream Stage::Turn::take_stream() {
  pass_on(stream_.aligner.pass(stream_.repeater.flush()));
  pass_on(stream_.aligner.flush());
  transcoder_.reset();
  return std::exchange(stream_, {});
}

void Stage::Turn::expect_more(bool waits) { announce(input_waits_, waits); }

void Stage::Turn::announce(bool& part_waits, bool waits) {
  const std::lock_guard lock{backlog_mutex_};
  if (std::exchange(part_waits, waits) != waits)
    announce_backlog(STDOUT_FILENO, input_waits_ || transcoder_waits_ || converter_waits_);
}

void Stage::Turn::note_line(bool seems_empty) {
  const bool clear = line_.note(host_now(), seems_empty);
  if (std::exchange(line_clear_, clear) != clear) announce_clear_line(STDOUT_FILENO, clear);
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

std::unique_ptr<Stage::Turn> Stage::claim(const std::string& who, std::function<void()> hang_up,
                                          const std::optional<std::string>& key) {
  std::unique_lock lock{mutex_};
  // If it is we who were paused, the publisher's thread is about to find what has come meanwhile.
  if (turn_ != nullptr && turn_->silent()) freed_.wait_for(lock, kTimeToWake);
  if (turn_ != nullptr && turn_->silent()) {
    if (turn_->hang_up_) turn_->hang_up_();
    freed_.wait_for(lock, 2s, [&] { return turn_ == nullptr; });
  }
  if (turn_ != nullptr) {
    tell_refusal(who, kTaken);
    return nullptr;
  }
  if (key && key != key_) {
    tell_refusal(who, "the stream key has just changed");
    return nullptr;
  }
  auto turn = std::make_unique<Turn>(*this, who, std::move(hang_up));
  if (key) {
    turn->showed_key_at_ = host_now();
    if (!admissions_.empty()) note_admission(admissions_, *key);
  }
  turn_ = turn.get();
  return turn;
}

bool Stage::turns_away(const std::string& who) {
  const std::lock_guard lock{mutex_};
  const bool taken = turn_ != nullptr && turn_->silence() < kFalteringAfterSilence;
  if (taken) tell_refusal(who, kTaken);
  return taken;
}

std::optional<Stage::Publisher> Stage::publisher() {
  const std::lock_guard lock{mutex_};
  if (turn_ == nullptr) return std::nullopt;
  return Publisher{turn_->id_, turn_->who_, turn_->hang_up_ != nullptr};
}

void Stage::drop(const std::string& id) {
  std::unique_lock lock{mutex_};
  if (turn_ == nullptr || turn_->id_ != id || !turn_->hang_up_) return;
  tell(fmt::format("the organizer has dropped {}", turn_->who_));
  hang_up(lock);
}

void Stage::drop_earlier(Instant ended) {
  std::unique_lock lock{mutex_};
  if (turn_ == nullptr || turn_->began_ > ended || !turn_->hang_up_) return;
  tell(fmt::format("dropped {}, since its event has ended", turn_->who_));
  hang_up(lock);
}

void Stage::set_key(std::string key, Instant old_held_at) {
  std::unique_lock lock{mutex_};
  if (key == key_) return;
  key_ = std::move(key);
  if (turn_ == nullptr || turn_->showed_key_at_ <= old_held_at) return;
  tell_refusal(turn_->who_, "its stream key has been replaced, perhaps before it connected");
  hang_up(lock);
}

void Stage::hang_up(std::unique_lock<std::mutex>& lock) {
  turn_->hang_up_();
  freed_.wait_for(lock, 1s, [this, id = turn_->id_] { return turn_ == nullptr || turn_->id_ != id; });
}

std::string Stage::key() {
  const std::lock_guard lock{mutex_};
  return key_;
}

bool Stage::is_key(const std::string& shown) {
  const std::string ours = key();
  return shown.size() == ours.size() && sodium_memcmp(shown.data(), ours.data(), ours.size()) == 0;
}

}  // namespace mixcast::ingest
