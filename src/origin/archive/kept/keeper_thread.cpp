#include "origin/archive/kept/keeper_thread.h"

#include "origin/archive/archive_reader.h"

namespace mixcast {
namespace {

constexpr Duration kSweepPeriod = 200ms;
// With this much waiting, a sweep begins early.
constexpr std::size_t kMuchMail = 8 << 20;
// Only a disk that hangs lets this much gather.
constexpr std::size_t kMostMail = 256 << 20;

}  // namespace

KeeperThread::KeeperThread(Keeper::Config config) {
  set_clock(host_now(), std::max(wall_clock(), config.stored.time.value_or(EventTime{})));
  thread_ = std::jthread{[this, config](const std::stop_token& stop) { run(stop, config); }};
}

void KeeperThread::add_cut(const Cut& cut) {
  const std::lock_guard lock{mutex_};
  if (mail_.bytes > kMostMail) return void(++mail_.dropped_cuts);
  mail_.cuts.push_back(cut);
  if ((mail_.bytes += cut.size) > kMuchMail) changed_.notify_all();
}

void KeeperThread::add_stored(const Segment& segment) {
  const std::lock_guard lock{mutex_};
  if (mail_.bytes > kMostMail) return;
  mail_.stored.push_back(segment);
  if ((mail_.bytes += segment.size) > kMuchMail) changed_.notify_all();
}

std::optional<std::string> KeeperThread::poll_warning() {
  const std::lock_guard lock{mutex_};
  return std::exchange(warning_, std::nullopt);
}

bool KeeperThread::holds(SegmentId count) {
  const std::lock_guard lock{mutex_};
  return written_.first <= count && count < written_.second;
}

void KeeperThread::fetch(SegmentId first, SegmentId count) {
  const std::lock_guard lock{mutex_};
  to_fetch_ = {first, count};
  changed_.notify_all();
}

std::optional<std::map<SegmentId, Bytes>> KeeperThread::poll_fetched() {
  const std::lock_guard lock{mutex_};
  return std::exchange(fetched_, std::nullopt);
}

std::vector<Path> KeeperThread::settled() {
  const std::lock_guard lock{mutex_};
  return settled_;
}

void KeeperThread::settle_all() {
  const std::lock_guard lock{mutex_};
  over_ = true;
  changed_.notify_all();
}

Result<> KeeperThread::finish() {
  thread_ = {};
  return outcome_;
}

void KeeperThread::run(const std::stop_token& stop, Keeper::Config config) {
  Disk disk;
  Keeper keeper{config, disk};
  const std::jthread recaller{
      [&, past = keeper.past()](const std::stop_token& done) { recall(done, config.data, past); }};
  while (!stop.stop_requested()) {
    serve_fetch(keeper);
    const bool over = over_;
    const Result<> swept =
        sweep(keeper, std::min<Instant>(last_due_, over ? kNever : host_now() - Keeper::kPatience));
    std::unique_lock lock{mutex_};
    settled_ = keeper.settle(over);
    all_settled_ = over;
    written_ = keeper.written();
    if (std::exchange(outcome_, swept) && !swept) warning_ = swept.error();
    changed_.wait_for(lock, stop, kSweepPeriod,
                      [&] { return mail_.bytes > kMuchMail || to_fetch_ || over_ != over; });
  }
  outcome_ = sweep(keeper, last_due_);
}

// An earlier process may have stored some of what it kept, and have died before it could remove that.
void KeeperThread::recall(const std::stop_token& stop, const Path& data, const Keeper::Past& past) {
  if (past.births.empty()) return;
  const auto visit = [&](const Segment& segment) -> Result<> {
    const std::int64_t born = segment.born.time_since_epoch().count();
    if (contains(past.births, born)) add_stored(segment);
    std::unique_lock lock{mutex_};
    changed_.wait(lock, stop, [&] { return mail_.bytes <= kMuchMail; });
    const bool passed = past.first != 0 && born > last(past.births);
    return passed || stop.stop_requested() ? Result<>{fail("enough")} : Result<>{};
  };
  std::ignore = read_archive(data, visit, {past.first});
}

Result<> KeeperThread::sweep(Keeper& keeper, Instant due) {
  std::unique_lock lock{mutex_};
  const Mail mail = std::exchange(mail_, {});
  lock.unlock();
  changed_.notify_all();
  keeper.set_clock(offset_);
  for (const Cut& cut : mail.cuts) keeper.add_cut(cut);
  keeper.skip_cuts(mail.dropped_cuts);
  if (first_held_ != 0) keeper.hold_from(first_held_);
  for (const Segment& segment : mail.stored) keeper.add_stored(segment);
  return keeper.sweep(due);
}

void KeeperThread::serve_fetch(const Keeper& keeper) {
  std::unique_lock lock{mutex_};
  const auto asked = std::exchange(to_fetch_, std::nullopt);
  if (!asked) return;
  lock.unlock();
  auto media = keeper.fetch(asked->first, asked->second);
  lock.lock();
  if (std::ssize(media) < asked->second)
    warning_ = "some input that waited on disk has been pruned or cannot be read, and is not published";
  fetched_ = std::move(media);
}

}  // namespace mixcast
