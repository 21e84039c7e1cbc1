#include "origin/archive/archive_thread.h"

#include <sys/eventfd.h>

#include "origin/archive/catalog.h"

#include "base/crypto/hex.h"

namespace mixcast {
namespace {

constexpr std::ptrdiff_t kMaxBatch = 128;

bool continues_run(const Segment& next, SegmentId last, EventTime last_born, Term term) {
  return next.id == last + 1 && next.run.term == term && next.born - last_born <= kLongestBreak;
}

// A new folder that follows an ended event counts its own from 1.
Segment with_event_of(const KeyMark& mark, Segment first) {
  const HighWater& found = mark.found();
  const bool has_ended = found.number <= mark.ended();
  if (found.event.ordinal <= first.run.event.ordinal || (has_ended && first.joint == Joint::kBeginsArchive))
    return first;
  first.run.event = found.event;
  first.known.born = has_ended ? EventTime{} : found.time.value_or(EventTime{});
  return first;
}

}  // namespace

ArchiveThread::ArchiveThread(Archive archive, KeyMark mark)
    : archive_(std::move(archive)),
      mark_(std::move(mark)),
      news_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void ArchiveThread::set_occasion(const Occasion& occasion) {
  const std::lock_guard lock{mutex_};
  occasion_ = occasion;
}

void ArchiveThread::store(Segment segment, Term term) {
  segment.run.term = term;
  pending_bytes_ += segment.size;
  {
    const std::lock_guard lock{mutex_};
    waiting_.push_back(std::move(segment));
  }
  work_.notify_one();
}

Result<std::vector<ArchiveThread::Stored>> ArchiveThread::take_stored() {
  const std::lock_guard lock{mutex_};
  eventfd_t ignored = 0;
  if (health_) eventfd_read(news_.get(), &ignored);
  if (!health_ && stored_.empty()) return fail("{}", health_.error());
  for (const Stored& stored : stored_) pending_bytes_ -= stored.segment.size;
  return std::exchange(stored_, {});
}

Duration ArchiveThread::commit_time(Instant now) const {
  const Duration so_far = now - std::min(commit_began_.load(), now);
  return now < commit_ended_.load() + 2s ? std::max(so_far, last_commit_took_.load()) : so_far;
}

void ArchiveThread::run(const std::stop_token& stop) {
  Result<> outcome;
  while (outcome) {
    auto batch = wait_for_batch(stop);
    if (stop.stop_requested()) return note_stop();
    commit_began_ = host_now();
    outcome = commit(std::move(batch));
    commit_ended_ = host_now();
    last_commit_took_ = commit_ended_.load() - commit_began_.load();
    commit_began_ = kNever;
  }
  const std::lock_guard lock{mutex_};
  health_ = outcome;
  eventfd_write(news_.get(), 1);
}

// With the seal, the folder stays whole when it is moved or copied, and so becomes another disk.
void ArchiveThread::note_stop() {
  archive_.note_stop().or_else(warn);
  if (const Term term = own_term_; term != 0)
    write_note(archive_.root(), NoteKind::kSeal, run_.term == term ? last_ : 0, term).or_else(warn);
}

std::vector<Segment> ArchiveThread::wait_for_batch(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  work_.wait(lock, stop, [&] { return !waiting_.empty(); });
  if (waiting_.empty()) return {};
  auto end = waiting_.begin() + 1;
  while (end != waiting_.end() && end - waiting_.begin() < kMaxBatch &&
         continues_run(*end, end[-1].id, end[-1].born, end[-1].run.term))
    ++end;
  std::vector<Segment> batch{std::move_iterator{waiting_.begin()}, std::move_iterator{end}};
  waiting_.erase(waiting_.begin(), end);
  return batch;
}

Result<> ArchiveThread::assign_run(std::span<Segment> batch) {
  const Segment& first = batch.front();
  if (last_ < 0 || !continues_run(first, last_, last_born_, run_.term)) {
    // Another origin's numbers may lie in between. Readers merge by chunk.
    if (last_ >= 0 && first.id > last_) archive_.end_chunk();
    std::unique_lock lock{mutex_};
    const Occasion occasion = occasion_;
    lock.unlock();
    const auto event = choose_event(archive_.root(), with_event_of(mark_, first), occasion);
    if (!event) return fail("{}", event.error());
    run_ = {first.id, first.run.term, *event};
  }
  for (Segment& segment : batch) segment.run = run_;
  last_ = batch.back().id;
  last_born_ = batch.back().born;
  return {};
}

Result<> ArchiveThread::commit(std::vector<Segment> batch) {
  if (auto assigned = assign_run(batch); !assigned) return assigned;
  if (auto committed = archive_.commit(batch); !committed) return committed;
  HighWater reached = archive_.high_water();
  reached.add(HighWater{.term = run_.term});
  mark_.advance(reached);
  for (Segment& segment : batch) {
    std::string sha256 = sha256_hex(segment.media);
    const std::lock_guard lock{mutex_};
    stored_.push_back({std::move(segment), std::move(sha256)});
  }
  eventfd_write(news_.get(), 1);
  return {};
}

}  // namespace mixcast
