#include "origin/ingest/stage.h"

#include <sodium.h>

#include "origin/ingest/admission.h"
#include "platform/os/backlog.h"

namespace mixcast::ingest {
namespace {

constexpr Duration kTimeToWake = 200ms;

}  // namespace

void tell(std::string_view line) { std::fputs(fmt::format("{}\n", line).c_str(), stderr); }

void tell_trouble(std::string_view line) { tell(fmt::format("warning: {}", line)); }

void tell_broken_off(std::string_view who, std::string_view why) {
  tell_trouble(fmt::format("{} has broken off ({}), so what it had not yet delivered is missing", who, why));
}

void tell_refusal(std::string_view who, std::string_view why) {
  tell(fmt::format("refused {}: {}", who, why));
}

Bytes Stage::Stream::pass(ByteView bytes) {
  Bytes whole;
  framer.feed({}, bytes);
  while (const auto framed = framer.poll_packet()) {
    if (!ConnectionMark::parse(framed->packet))  // Those are ours to make.
      whole.insert(whole.end(), framed->packet.bytes().begin(), framed->packet.bytes().end());
  }
  return aligner.pass(repeater.pass(chooser.pass(std::move(whole))));
}

Bytes Stage::Stream::flush() {
  Bytes rest = aligner.pass(repeater.flush());
  std::ranges::copy(aligner.flush(), std::back_inserter(rest));
  return rest;
}

Stage::Turn::Turn(Stage& stage, std::string who, std::function<void()> hang_up)
    : stage_(stage),
      id_(fmt::format("{:016x}", Reader{fresh_seed()}.u64())),
      began_(host_now()),
      who_(std::move(who)),
      hang_up_(std::move(hang_up)),
      heard_(host_now()) {
  tell(fmt::format("{} is publishing", who_));
}

Stage::Turn::~Turn() {
  Stream& stream = stage_.stream_;
  heard_ = host_now() - kFalteringAfterSilence;  // So the next encoder waits.
  junk_bytes_ += stream.framer.held_bytes();
  Bytes rest = stream.flush();
  if (!rest.empty()) stage_.spool_.await_room();
  stage_.spool_.write(std::move(rest));
  announce_clear_line(STDOUT_FILENO, std::nullopt);
  tell_of_junk();
  const std::lock_guard lock{stage_.mutex_};
  stage_.spool_.mark({ConnectionMark::Kind::kLeft, host_now()}, stream.sender.empty());
  expect_more(false);
  stage_.spool_.expect_more(Spool::Place::kConverter, false);
  tell(fmt::format("{} has stopped publishing", who_));
  stage_.turn_ = nullptr;
  stage_.freed_.notify_all();
}

void Stage::Turn::write(ByteView bytes, Instant due) {
  heard_ = kNever;
  Stream& stream = stage_.stream_;
  const std::uint64_t junk_before = stream.framer.junk_bytes();
  const bool had_added = stream.repeater.has_added();
  stage_.spool_.write(stream.pass(bytes), due);
  junk_bytes_ += stream.framer.junk_bytes() - junk_before;
  if (const auto complaint = stream.chooser.poll_complaint()) tell(*complaint);
  if (stream.repeater.has_added() && !had_added)
    tell(fmt::format("the keyframes of {} lack their parameter sets (SPS and PPS), so mixcast adds them",
                     who_));
  heard_ = host_now();
  if (heard_.load() >= next_junk_report_) tell_of_junk();
}

void Stage::Turn::write_patiently(ByteView bytes) {
  stage_.spool_.await_origin();
  write(bytes);
}

void Stage::Turn::write_in_time(ByteView bytes) {
  heard_ = kNever;
  stage_.spool_.await_room();
  write(bytes);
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
  while (turn_ != nullptr && turn_->falters() && !turn_->silent()) freed_.wait_for(lock, 20ms);
}

bool Stage::make_way(const std::string& who, std::unique_lock<std::mutex>& lock) {
  // If it is we who were paused, the publisher's thread is about to find what has come meanwhile.
  if (turn_ != nullptr && turn_->silent()) freed_.wait_for(lock, kTimeToWake);
  if (turn_ != nullptr && turn_->silent()) hang_up(lock, 2s);
  if (turn_ != nullptr) tell_refusal(who, kTaken);
  return turn_ == nullptr;
}

std::unique_ptr<Stage::Turn> Stage::claim(const std::string& who, std::function<void()> hang_up,
                                          const std::optional<std::string>& key) {
  std::unique_lock lock{mutex_};
  if (!make_way(who, lock)) return nullptr;
  if (key && key != key_) {
    tell_refusal(who, "the stream key has just changed");
    return nullptr;
  }
  auto turn = std::make_unique<Turn>(*this, who, std::move(hang_up));
  ConnectionMark mark{.at = turn->began_};
  if (key) {
    turn->showed_key_at_ = host_now();
    if (!admissions_.empty()) mark.admission = note_admission(admissions_, *key);
  }
  turn_ = turn.get();
  stream_ = {.chooser = ProgramChooser{plan_.programs}};
  spool_.mark(mark, true);
  return turn;
}

std::unique_ptr<Stage::Turn> Stage::claim_since(const std::string& who, std::optional<Instant> since) {
  std::unique_lock lock{mutex_};
  if (!make_way(who, lock)) return nullptr;
  auto turn = std::make_unique<Turn>(*this, who, nullptr);
  turn_ = turn.get();
  const bool resumes = stream_.sender == who;
  if (!resumes) stream_ = {.chooser = ProgramChooser{plan_.programs}, .sender = since ? who : ""};
  spool_.mark({.at = since.value_or(host_now()), .resumes = resumes || !since}, !resumes);
  return turn;
}

// Their marks are those that claim_since() will make, since the origin may get those before the log does.
void Stage::log_successors(const std::vector<Successor>& successors) {
  Bytes tail;
  for (const auto& [since, bytes] : successors) {
    Stream stream{.chooser = ProgramChooser{plan_.programs}};
    for (const Bytes& part : {ConnectionMark{.at = since}.packet(), stream.pass(bytes), stream.flush()})
      tail.insert(tail.end(), part.begin(), part.end());
  }
  spool_.log_ahead(std::move(tail));
}

bool Stage::is_taken(Duration within) {
  const std::lock_guard lock{mutex_};
  return turn_ != nullptr && turn_->silence() < within;
}

bool Stage::turns_away(const std::string& who) {
  const std::lock_guard lock{mutex_};
  const bool taken = turn_ != nullptr && !turn_->falters();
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

void Stage::hang_up(std::unique_lock<std::mutex>& lock, Duration patience) {
  if (turn_->hang_up_) turn_->hang_up_();
  freed_.wait_for(lock, patience, [this, id = turn_->id_] { return turn_ == nullptr || turn_->id_ != id; });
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
