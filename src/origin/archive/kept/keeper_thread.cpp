#include "origin/archive/kept/keeper_thread.h"

#include "origin/archive/kept/redundancy.h"

namespace mixcast {
namespace {

constexpr Duration kSweepPeriod = 25ms;
constexpr Duration kThinningPeriod = 1s;
// An export takes a mark in its last second for a loss beyond its end, so a mark stops short of its own.
constexpr Duration kLastStretch = 2s;
// With this much waiting, a sweep begins early.
constexpr std::size_t kMuchMail = 8 << 20;
// Only a disk that hangs lets this much gather.
constexpr std::size_t kMostMail = 256 << 20;

}  // namespace

KeeperThread::KeeperThread(Keeper::Config config)
    : data_(config.data),
      is_alone_(config.alone),
      last_stored_(std::max<SegmentId>(config.stored.number, 1)) {
  set_clock(host_now(), std::max(wall_clock(), config.stored.time.value_or(EventTime{})));
  thread_ = std::jthread{[this, config](const std::stop_token& stop) { run(stop, config); }};
}

void KeeperThread::add_cut(const Cut& cut) {
  const std::lock_guard lock{mutex_};
  if (mail_.bytes > kMostMail) return void(++mail_.dropped_cuts);
  mail_.cuts.push_back(cut);
  if ((mail_.bytes += cut.size) > kMuchMail) changed_.notify_all();
}

void KeeperThread::add_early_sound(const Cut& cut) {
  const std::lock_guard lock{mutex_};
  mail_.early_sound.push_back(cut);
}

void KeeperThread::add_loss(Instant after, Instant until) {
  const Instant last = is_alone_ ? after : std::max(after, until - kLastStretch);
  KeptLoss loss = unread_input(data_, date(last), is_alone_ ? last_stored_.load() : 0);
  loss.held.first.born = date(after);
  note_unread(loss);
  const std::lock_guard lock{mutex_};
  if (!is_alone_) commits_.push_back({.file = loss.file, .held = loss.held, .closes_file = true});
}

void KeeperThread::add_stored(const Segment& segment) {
  last_stored_ = std::max(last_stored_.load(), segment.id);
  const std::lock_guard lock{mutex_};
  mail_.stored.push_back({.id = segment.id, .size = segment.size, .source = segment.source});
}

std::optional<std::string> KeeperThread::poll_warning() {
  const std::lock_guard lock{mutex_};
  return std::exchange(warning_, std::nullopt);
}

std::vector<KeptCommit> KeeperThread::take_commits() {
  const std::lock_guard lock{mutex_};
  return std::exchange(commits_, {});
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
  const std::jthread thinner{[&](const std::stop_token& done) { thin(done, config); }};
  while (!stop.stop_requested()) {
    serve_fetch(keeper);
    const bool over = over_;
    const Result<> swept = sweep(keeper, over ? kNever : host_now() - Keeper::kPatience);
    if (over && swept) keeper.seal();
    if (swept || (over && !all_settled_)) mark_unkept(refused_from_);
    std::unique_lock lock{mutex_};
    for (KeptCommit& commit : keeper.take_commits()) commits_.push_back(std::move(commit));
    all_settled_ = over;
    written_ = keeper.written();
    if (std::exchange(outcome_, swept) && !swept) warning_ = swept.error();
    changed_.wait_for(lock, stop, kSweepPeriod,
                      [&] { return mail_.bytes > kMuchMail || to_fetch_ || over_ != over; });
  }
  outcome_ = sweep(keeper, kNever);
  if (outcome_) keeper.seal();
  if (!all_settled_) mark_unkept(refused_from_);
}

// A lone origin may yet publish such cuts, or find them in its log.
void KeeperThread::mark_unkept(Instant from) {
  from = std::min(from, std::exchange(given_up_from_, kNever));
  if (is_alone_ || from > last_born_ - kMostUnstored) return;
  warn("lost input that the disk did not take: the recording lacks it, unless a partner has it");
  add_loss(std::min(from, last_born_ - kLastStretch), last_born_);
}

void KeeperThread::thin(const std::stop_token& stop, const Keeper::Config& config) {
  Disk disk;
  for (Thinner thinner{config.data, config.retention, disk}; !config.alone && !stop.stop_requested();) {
    if (thinner.step()) continue;
    std::unique_lock lock{mutex_};
    changed_.wait_for(lock, stop, kThinningPeriod, [] { return false; });
  }
}

Result<> KeeperThread::sweep(Keeper& keeper, Instant due) {
  std::unique_lock lock{mutex_};
  const Mail mail = std::exchange(mail_, {});
  lock.unlock();
  keeper.set_clock(offset_);
  for (const Cut& cut : mail.early_sound) keeper.add_early_sound(cut);
  for (const Cut& cut : mail.cuts) keeper.add_cut(cut);
  keeper.skip_cuts(mail.dropped_cuts);
  if (!mail.cuts.empty()) last_born_ = mail.cuts.back().born;
  if (mail.dropped_cuts > 0) given_up_from_ = std::min(given_up_from_, std::exchange(last_born_, host_now()));
  if (first_held_ != 0) keeper.hold_from(first_held_);
  for (const Segment& segment : mail.stored) keeper.add_stored(segment);
  // The sync then serves the younger cuts too, so a standby makes only four a second.
  Result<> swept = keeper.sweep(keeper.first_unwritten() < due ? kNever : due);
  given_up_from_ = std::min(given_up_from_, keeper.take_given_up());
  refused_from_ = swept ? kNever : keeper.first_unwritten();
  if (swept || !is_alone_) swept_at_ = host_now();
  return swept;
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
