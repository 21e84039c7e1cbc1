#include "origin/archive/kept/keeper.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <ranges>

#include "media/alignment.h"
#include "origin/archive/events.h"

namespace mixcast {
namespace {

// A file goes only when all of it has been published, so it holds no more than a few seconds.
constexpr std::size_t kFileBytes = 1 << 20;
// Left free for copies, since only those can make kept input needless.
constexpr std::uint64_t kLeastRoom = 3 << 20;
// Beyond this, what the disk refuses is given up.
constexpr std::size_t kMostUnwritten = 128 << 20;
// More segments than a missing frame's context can lie in.
constexpr SegmentId kContextNumbers = 1000;

}  // namespace

Keeper::Keeper(Config config, Disk& disk)
    : config_(std::move(config)),
      disk_(disk),
      salt_(Salt{Reader{fresh_seed()}.u64()}),
      past_{.first = std::numeric_limits<SegmentId>::max()},
      live_{Backlog{config_.alone, config_.alone}},
      next_cut_(1) {
  const auto losses = read_kept(config_.data, std::bind_front(&Keeper::adopt, this));
  if (!losses) warn(losses.error());
  for (const KeptLoss& loss : losses.value_or(std::vector<KeptLoss>{})) {
    warn(loss.words);
    damaged_.insert(loss.file);
  }
  before_first_ = next_cut_ - 1;
}

void Keeper::adopt(const Path& file, std::span<const Segment> cuts, bool continues) {
  Stretch& stretch = continues ? found_.back() : found_.emplace_back(Backlog{cuts.front().previous != 0});
  File& adopted = stretch.files.emplace_back(file, Frames{stretch.backlog.frames()});
  for (const Segment& cut : cuts) {
    const Duration born = cut.born.time_since_epoch();
    adopted.frames.last = stretch.backlog.add(cut.media, born, cut.keyframe);
    adopted.last_born = cut.born;
    adopted.bytes += cut.size;
    past_.first = std::min(past_.first, std::max<SegmentId>(cut.previous - kContextNumbers, 0));
    past_.births.add(
        boost::icl::interval<std::int64_t>::closed((born - kMostSkew).count(), (born + kMostSkew).count()));
  }
  next_cut_ = std::max(next_cut_, cuts.back().id + 1);
}

void Keeper::add_cut(const Cut& cut) {
  const Duration born = cut.born.time_since_epoch();
  const Frames frames{live_.backlog.frames(), live_.backlog.add(cut.media, born, cut.keyframe)};
  Segment record{next_cut_++, EventTime{born}, cut.keyframe, cut.size, cut.media};
  record.previous = config_.alone ? std::max<SegmentId>(config_.stored.number, 1) : 0;
  unwritten_bytes_ += cut.size;
  unwritten_.emplace_back(std::move(record), frames);
}

void Keeper::add_stored(const Segment& segment) {
  (config_.alone && segment.id <= last_stored_earlier_ ? stored_earlier_ : stored_).add(segment);
  config_.stored.number = std::max(config_.stored.number, segment.id);
  config_.stored.time = std::max(config_.stored.time.value_or(segment.born), segment.born);
}

Result<> Keeper::sweep(Instant due) {
  const Duration settled = due.time_since_epoch() - 2 * kMostSkew;
  for (StoredFrames* frames : {&stored_, &stored_earlier_}) frames->sort();
  for (Stretch& stretch : found_)
    stretch.backlog.strike_off(config_.alone ? stored_earlier_ : stored_, 0s, Duration::max());
  live_.backlog.strike_off(stored_, offset_, settled);
  for (StoredFrames* frames : {&stored_, &stored_earlier_}) frames->forget();
  remove_needless();
  look_for_end();
  return write_due(due.time_since_epoch());
}

// A server that missed an event's end hears of it from its partner, and no segment may follow for weeks.
void Keeper::look_for_end() {
  const auto waits = [&](const Stretch& stretch) {
    return stretch.files.back().last_born >=
           std::max(ended_before_, config_.stored.time.value_or(ended_before_));
  };
  if (config_.alone || std::ranges::none_of(found_, waits)) return;
  const std::set<EventTime> times = read_notes(config_.data).value_or(Notes{}).times_of_ends();
  if (!times.empty()) ended_before_ = *times.rbegin() + kLongestBreak;
}

std::map<SegmentId, Bytes> Keeper::fetch(SegmentId first, SegmentId count) const {
  const SegmentId from = before_first_ + first;
  std::map<SegmentId, Bytes> media;
  for (auto file = std::ranges::lower_bound(live_.files, from, {}, &File::last_live_cut);
       file != live_.files.end() && first_in_chunk(file->path) < from + count; ++file) {
    Chunk chunk = read_chunk(file->path, kAllSynced).value_or(Chunk{});
    for (Segment& cut : chunk.segments) {
      if (from <= cut.id && cut.id < from + count) media[cut.id - before_first_] = std::move(cut.media);
    }
  }
  return media;
}

std::vector<Path> Keeper::settle(bool over) {
  std::vector<Path> settled{damaged_.begin(), damaged_.end()};
  const auto add = [&](Stretch& stretch, Duration wait, EventTime ended_before) {
    for (File& file : stretch.files) {
      if (!over && file.last_born >= ended_before && !stretch.backlog.is_passed(file.frames.last) &&
          config_.stored.time <= file.last_born + wait)
        continue;
      file.next = 0;
      settled.push_back(file.path);
    }
  };
  for (Stretch& stretch : found_) add(stretch, 0s, ended_before_);
  // By then another encoder's have been removed.
  add(live_, 3 * kMostSkew, EventTime::min());
  return settled;
}

void Keeper::remove_needless() {
  const auto tidy = [&](Stretch& stretch) {
    std::erase_if(stretch.files, [&](const File& file) {
      if (file.last_live_cut >= first_held_ || stretch.backlog.needs(file.frames.first, file.frames.last))
        return false;
      if (!damaged_.contains(file.path)) remove_kept(file.path);
      return true;
    });
  };
  std::ranges::for_each(found_, tidy);
  std::erase_if(found_, [](const Stretch& stretch) { return stretch.files.empty(); });
  tidy(live_);
}

Result<> Keeper::write_due(Duration due) {
  const Backlog& backlog = live_.backlog;
  const auto drop = [&](std::size_t count) {
    for (; count > 0; --count, unwritten_.pop_front()) unwritten_bytes_ -= unwritten_.front().first.size;
  };
  while (!unwritten_.empty()) {
    std::vector<Segment> cuts;
    Frames frames = unwritten_.front().second;
    for (std::size_t bytes = bytes_before(unwritten_.front().first.id); const auto& [cut, its] : unwritten_) {
      const bool is_held = cut.id >= first_held_ && cut.born < EventTime{due};
      const bool follows = cuts.empty() || cut.id == cuts.back().id + 1;
      if (bytes >= kFileBytes || !follows || !(is_held || backlog.needs(its.first, its.last, due))) break;
      cuts.push_back(cut);
      cuts.back().born += offset_;
      frames.last = its.last;
      bytes += cut.size;
    }
    const Result<> written = cuts.empty() ? Result<>{} : append(cuts, frames);
    const bool may_be_needed = unwritten_.front().first.id >= first_held_ ||
                               backlog.needs(frames.first, frames.last) ||
                               frames.last + Backlog::kContext >= backlog.frames();
    if ((!written || (cuts.empty() && may_be_needed)) && unwritten_bytes_ <= kMostUnwritten) return written;
    drop(std::max<std::size_t>(cuts.size(), 1));
  }
  return {};
}

// In the file that this cut would go to.
std::size_t Keeper::bytes_before(SegmentId cut) const {
  const File* last = live_.files.empty() ? nullptr : &live_.files.back();
  return last != nullptr && last->next == cut && last->bytes < kFileBytes ? last->bytes : 0;
}

Result<> Keeper::append(std::span<const Segment> cuts, Frames frames) {
  const Path folder = kept_in(config_.data);
  const auto failure = [&] { return fail_errno("cannot keep unpublished input in {}", folder.string()); };
  std::size_t bytes = 0;
  for (const Segment& cut : cuts) bytes += cut.size;
  if (!make_room(bytes)) return failure();
  std::deque<File>& files = live_.files;
  const bool is_new = bytes_before(cuts.front().id) == 0;
  File file = is_new ? File{chunk_path(folder, cuts.front().id, salt_), frames} : files.back();
  if (is_new) file.first = Held::Edge::of(cuts.front());
  if (is_new) ::mkdir(folder.c_str(), 0755);

  const Fd fd{::open(file.path.c_str(), O_WRONLY | O_CLOEXEC | (is_new ? O_CREAT : 0), 0644)};
  const Bytes records = encode_commit(cuts, salt_, file.bytes);
  if (!fd || !disk_.write(fd, file.bytes, records) || !disk_.sync(fd) ||
      (is_new && !(disk_.sync_entry(file.path) && disk_.sync_entry(folder)))) {
    auto failed = failure();
    // A sync that has failed may lie the next time, so the next try begins a new file.
    is_new ? void(::unlink(file.path.c_str())) : void(files.back().next = 0);
    return failed;
  }
  note_held(file.path, {file.first, Held::Edge::of(cuts.back())});
  file.frames.last = frames.last;
  file.last_born = cuts.back().born;
  file.bytes += records.size();
  if (cuts.front().id != written_to_) written_from_ = cuts.front().id;
  file.last_live_cut = cuts.back().id;
  file.next = written_to_ = cuts.back().id + 1;
  (is_new ? files.emplace_back() : files.back()) = file;
  return {};
}

// Where the organizer has allowed it, the oldest kept input goes like the oldest segments.
bool Keeper::make_room(std::size_t bytes) {
  const Retention& retention = config_.retention;
  const std::uint64_t needed = bytes + (config_.alone || retention.oldest_gives_way ? 0 : kLeastRoom);
  const auto has_room = [&] { return disk_.free_bytes(config_.data).value_or(needed) >= needed; };
  std::uint64_t kept = 0;
  Stretch* oldest = live_.files.empty() ? nullptr : &live_;
  for (const File& file : live_.files) kept += file.bytes;
  for (Stretch& stretch : std::views::reverse(found_)) {
    for (const File& file : stretch.files) kept += file.bytes;
    if (!stretch.files.empty()) oldest = &stretch;
  }
  const bool gives_way =
      retention.oldest_gives_way && !has_room() && !retention.give_way(config_.data, bytes);
  if (oldest != nullptr &&
      (gives_way || kept - oldest->files.front().bytes > retention.keep_bytes.value_or(UINT64_MAX))) {
    // A partner may send each file back, so there each keeps a mark of its own.
    if (oldest->given_up.empty() || !config_.alone) oldest->given_up = oldest->files.front().path;
    give_up_kept(oldest->files.front().path, oldest->given_up);
    oldest->files.pop_front();
  }
  const bool enough = has_room();
  errno = ENOSPC;
  return enough;
}

}  // namespace mixcast
