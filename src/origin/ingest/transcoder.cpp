#include "origin/ingest/transcoder.h"

#include <sys/eventfd.h>

#include "origin/ingest/stage.h"
#include "platform/os/backlog.h"

namespace mixcast::ingest {
namespace {

constexpr std::size_t kMostArrivedBytes = 4 << 20;
constexpr std::size_t kMostHeldBytes = 32 << 20;
constexpr std::size_t kMostUnwrittenBytes = 64 << 20;
constexpr std::size_t kMostFinishing = 4;
constexpr Duration kEncoderHasStopped = 200ms;
constexpr Duration kLongestSleep = 50ms;  // Nothing wakes us for a hurry.
constexpr Duration kTimeToDrain = 200ms;  // A stop may wait for only 500 ms.
constexpr Duration kTimeToCatchUp = 10s;
constexpr Duration kLongestRest = 16s;

void tell_of_failure(const std::string& why) {
  tell_trouble(fmt::format(
      "the transcoder has failed ({}). The source goes on, and another transcoder will be started", why));
}

}  // namespace

Transcoder::Transcoder(const InputPlan& plan, Sink sink)
    : renditions_(plan.renditions),
      sink_(std::move(sink)),
      wakeup_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      merger_(plan.rung_names.size() == renditions_.size() + 1 ? plan.rung_names
                                                               : plan.default_rung_names()) {}

Transcoder::~Transcoder() {
  const std::lock_guard lock{mutex_};
  closed_ = true;
  eventfd_write(wakeup_.get(), 1);
}

void Transcoder::write(ByteView packets) {
  if (packets.empty()) return;
  std::unique_lock lock{mutex_};
  taken_.wait(lock, [&] { return arrived_bytes_ < kMostArrivedBytes; });
  arrivals_.push_back({host_now(), {packets.begin(), packets.end()}});
  arrived_bytes_ += packets.size();
  announce_delay(STDOUT_FILENO, true);
  eventfd_write(wakeup_.get(), 1);
}

void Transcoder::run() {
  for (Instant closed_at = kNever, hurried_at = kNever;; sleep()) {
    const bool open = take_arrivals();
    const Instant now = host_now();
    if (!open) closed_at = std::min(closed_at, now);
    const bool hurries = hurry_is_announced(STDOUT_FILENO);
    hurried_at = hurries ? std::min(hurried_at, now) : kNever;
    const bool is_silent = now - last_arrival_ > kEncoderHasStopped;
    // FFmpeg gives up its last pictures only when its input ends.
    const bool drains = !open || hurries || (is_silent && end_is_announced(STDOUT_FILENO));
    tend_process(now, !drains);
    // An origin that stops must get the source, with its rungs or without.
    const bool gives_all = hurries && (!process_ || now - hurried_at >= kTimeToDrain);
    Bytes due = merger_.poll(gives_all ? kNever : now);
    if (gives_all || (drains && !process_ && merger_.held_bytes() == 0))
      std::ranges::copy(merger_.finish(), std::back_inserter(due));
    sink_(due, !open || (merger_.held_bytes() > 0 && is_silent), merger_.held_bytes());
    if (const std::lock_guard lock{mutex_};
        merger_.held_bytes() + arrived_bytes_ == 0 && (!process_ || gives_all))
      announce_delay(STDOUT_FILENO, false);
    if (!open && merger_.held_bytes() == 0 && (!process_ || now - closed_at >= kLongestTranscoding)) break;
  }
  sink_(merger_.finish(), false, 0);
  process_.reset();
}

bool Transcoder::take_arrivals() {
  if (merger_.held_bytes() > kMostHeldBytes) return true;
  std::unique_lock lock{mutex_};
  const std::vector<Arrival> arrivals = std::exchange(arrivals_, {});
  const bool open = !closed_;
  arrived_bytes_ = 0;
  taken_.notify_all();
  lock.unlock();
  for (const auto& [at, packets] : arrivals) {
    RungMerger::Work work = merger_.add_source(last_arrival_ = at, packets);
    if (const auto why = merger_.refusal(); std::exchange(refusal_, why) != why && why)
      tell_refusal("--transcode", *why);
    if (work.begins_anew) start_process(at);
    if (process_) process_->write(std::move(work.packets));
    for (Bytes& first : work.successors) {
      start_successor(at);
      if (process_) process_->write(std::move(first));
    }
  }
  return open;
}

void Transcoder::start_process(Instant now) {
  finishing_.clear();
  process_.reset();
  if (now < next_start_) return merger_.end_transcoded(false);
  auto process = TranscoderProcess::start(renditions_);
  if (!process) return give_up_process(now, process.error());
  process_.emplace(std::move(*process));
  last_in_time_ = now;
  missed_before_start_ = merger_.missed_keyframes().value_or(0);
}

void Transcoder::start_successor(Instant now) {
  if (!process_) return;
  if (finishing_.size() == kMostFinishing)
    return give_up_process(now, "the picture's size changes too often");
  process_->close();
  finishing_.push_back(std::move(*process_));
  auto process = TranscoderProcess::start(renditions_);
  if (!process) return give_up_process(now, process.error());
  process_.emplace(std::move(*process));
}

void Transcoder::tend_process(Instant now, bool open) {
  if (!process_) return;
  if (!open) process_->close();
  for (; !finishing_.empty(); finishing_.pop_front()) {
    merger_.add_transcoded(finishing_.front().advance());
    if (!finishing_.front().has_ended()) break;
    merger_.switch_transcoder();
  }
  finishing_.empty() ? merger_.add_transcoded(process_->advance()) : process_->write_input();
  if (process_->has_ended() && process_->is_closed()) {
    merger_.end_transcoded(true);
    return process_.reset();
  }
  if (process_->has_ended())
    return replace_dead_process(now,
                                process_->last_words().empty() ? "FFmpeg has died" : process_->last_words());

  const int missed = merger_.missed_keyframes().value_or(1);
  if (std::exchange(on_air_, merger_.is_on_air()) != merger_.is_on_air()) {
    tell(on_air_ ? "the transcoded rungs are on air"
                 : "left out the transcoded rungs, which come too late: give this machine more CPU, or fewer "
                   "--transcode, and send at least 10 frames a second");
  }
  if (missed == 0) {
    last_in_time_ = now;
    missed_before_start_ = 0;
    rest_ = 0s;
  }
  if (process_->unwritten_bytes() > kMostUnwrittenBytes ||
      (missed > missed_before_start_ + 2 && now - last_in_time_ > kTimeToCatchUp))
    give_up_process(now, "it does not catch up");
}

void Transcoder::replace_dead_process(Instant now, const std::string& why) {
  auto resumption = merger_.resume();
  if (!resumption) return give_up_process(now, why);
  auto process = TranscoderProcess::start(renditions_, resumption->delivered);
  if (!process) return give_up_process(now, why);
  tell_of_failure(why);
  on_air_ = false;
  process_.emplace(std::move(*process)).write(std::move(resumption->packets));
}

void Transcoder::give_up_process(Instant now, const std::string& why) {
  tell_of_failure(why);
  finishing_.clear();
  process_.reset();
  merger_.end_transcoded(false);
  on_air_ = false;
  next_start_ = now + rest_;
  rest_ = std::clamp<Duration>(2 * rest_, 1s, kLongestRest);
}

void Transcoder::sleep() {
  std::vector<pollfd> interests{{wakeup_.get(), POLLIN}};
  if (process_)
    std::ranges::copy((finishing_.empty() ? *process_ : finishing_.front()).interests(),
                      std::back_inserter(interests));
  const Instant now = host_now();
  const Duration wait = std::clamp<Instant>(merger_.next_wakeup(), now, now + kLongestSleep) - now;
  poll(interests.data(), interests.size(), static_cast<int>((wait + 999us) / 1ms));
  eventfd_t ignored = 0;
  eventfd_read(wakeup_.get(), &ignored);
}

}  // namespace mixcast::ingest
