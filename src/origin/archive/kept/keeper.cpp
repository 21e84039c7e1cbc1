#include "origin/archive/kept/keeper.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "origin/archive/freed_room.h"
#include "origin/archive/kept/allowance.h"

namespace mixcast {
namespace {

// A lone origin removes a file once it has published all of it, so that holds only a few seconds.
constexpr std::size_t kLoneFileBytes = 1 << 20;
constexpr std::size_t kSmallestFileBytes = 256 << 10;
// Left free for the copies of segments.
constexpr std::uint64_t kLeastRoom = 3 << 20;
// Beyond this, what the disk refuses is given up.
constexpr std::size_t kMostUnwritten = 128 << 20;

// Retention removes whole files, so each is a small part of the room that there is.
std::size_t file_bytes_for(const Keeper::Config& config, Disk& disk) {
  if (config.alone) return kLoneFileBytes;
  const std::uint64_t room = std::min(config.retention.keep_bytes.value_or(UINT64_MAX),
                                      disk.free_bytes(config.data).value_or(UINT64_MAX));
  return std::clamp<std::uint64_t>(room / 64, kSmallestFileBytes, kChunkBytes);
}

Numbers::interval_type offsets_of(TakeOffset source, std::size_t bytes) {
  return from_to(source.offset, source.plus(bytes).offset - 1);
}

}  // namespace

Keeper::Keeper(Config config, Disk& disk)
    : config_(std::move(config)),
      disk_(disk),
      salt_(Salt{Reader{fresh_seed()}.u64()}),
      file_bytes_(file_bytes_for(config_, disk)),
      before_first_(highest_kept(config_.data)),
      next_cut_(before_first_ + 1) {
  if (!config_.alone) succeed_last_writer();
}

// The file `writer` has the salt of this server's last process, which may have crashed before its seal.
void Keeper::succeed_last_writer() {
  const Path path = config_.data / "writer";
  const Salt last{Reader{read_file(path, sizeof(Salt)).value_or(Bytes{})}.u64()};
  const auto is_its = [&](const Path& each) {
    return parse_chunk_name(each).value_or(ChunkName{salt_}).salt == last;
  };
  const auto found = list_kept(config_.data).or_else(warn).value_or(std::vector<Path>{});
  if (const auto file = std::find_if(found.rbegin(), found.rend(), is_its); file != found.rend()) {
    seal_kept(*file);
    if (const auto held = cuts_in(*file))
      commits_.push_back({.file = *file, .held = *held, .closes_file = true});
  }
  Bytes salt(sizeof(Salt));
  Writer{salt}.u64(static_cast<std::uint64_t>(salt_));
  const Fd writer{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  std::ignore = Disk{}.write(writer, 0, salt) && Disk{}.sync(writer);
}

void Keeper::seal() {
  if (config_.alone || files_.empty() || is_sealed(files_.back().path)) return;
  File& last = files_.back();
  last.is_open = false;
  seal_kept(last.path);
  commits_.push_back({.file = last.path, .held = last.held, .closes_file = true});
}

void Keeper::add_cut(const Cut& cut) {
  unwritten_bytes_ += cut.size;
  unwritten_.push_back({.id = next_cut_++,
                        .born = EventTime{cut.born.time_since_epoch()},
                        .keyframe = cut.keyframe,
                        .size = cut.size,
                        .media = cut.media,
                        .previous = config_.alone ? std::max<SegmentId>(config_.stored.number, 1) : 0,
                        .source = cut.source});
}

void Keeper::add_stored(const Segment& segment) {
  if (segment.source) stored_[segment.source.take].add(offsets_of(segment.source, segment.size));
  config_.stored.number = std::max(config_.stored.number, segment.id);
}

Result<> Keeper::sweep(Instant due) {
  // With partners a file may have been copied, and so it only ever grows.
  if (config_.alone) remove_published();
  while (!unwritten_.empty()) {
    const std::vector<Segment> cuts = next_commit(EventTime{due.time_since_epoch()});
    Result<> written = cuts.empty() ? Result<>{} : append(cuts);
    const bool waits = !written || (cuts.empty() && is_needed(unwritten_.front()));
    if (waits && unwritten_bytes_ <= kMostUnwritten) return written;
    if (waits) given_up_from_ = std::min(given_up_from_, Instant{unwritten_.front().born.time_since_epoch()});
    for (std::size_t count = std::max<std::size_t>(cuts.size(), 1); count > 0;
         --count, unwritten_.pop_front())
      unwritten_bytes_ -= unwritten_.front().size;
  }
  return {};
}

Instant Keeper::first_unwritten() const {
  Instant first = kNever;
  for (const Segment& cut : unwritten_) {
    if (Instant{cut.born.time_since_epoch()} < first && is_needed(cut))
      first = Instant{cut.born.time_since_epoch()};
  }
  return first;
}

std::map<SegmentId, Bytes> Keeper::fetch(SegmentId first, SegmentId count) const {
  const SegmentId from = before_first_ + first;
  std::map<SegmentId, Bytes> media;
  for (auto file =
           std::ranges::lower_bound(files_, from, {}, [](const File& each) { return each.held.last.id; });
       file != files_.end() && file->held.first.id < from + count; ++file) {
    Chunk chunk = read_chunk(file->path, kAllSynced).value_or(Chunk{});
    for (Segment& cut : chunk.segments) {
      if (from <= cut.id && cut.id < from + count) media[cut.id - before_first_] = std::move(cut.media);
    }
  }
  return media;
}

bool Keeper::is_stored(TakeOffset source, std::size_t bytes) const {
  const auto stored = stored_.find(source.take);
  return stored != stored_.end() && contains(stored->second, offsets_of(source, bytes));
}

bool Keeper::is_needed(const Segment& cut) const {
  return cut.id >= first_held_ || !is_stored(cut.source, cut.size);
}

void Keeper::remove_published() {
  std::erase_if(files_, [&](const File& file) {
    if (file.held.last.id >= first_held_ || !is_stored(file.source, file.media_bytes)) return false;
    remove_kept(file.path);
    return true;
  });
}

Keeper::File* Keeper::file_for(SegmentId cut) {
  if (files_.empty()) return nullptr;
  File& last = files_.back();
  return last.is_open && last.held.last.id + 1 == cut && size_of(last.path) == last.bytes ? &last : nullptr;
}

std::vector<Segment> Keeper::next_commit(EventTime due) {
  std::vector<Segment> cuts;
  const File* file = file_for(unwritten_.front().id);
  for (std::size_t bytes = file != nullptr ? file->bytes : 0; const Segment& cut : unwritten_) {
    const bool follows = cuts.empty() || cut.id == cuts.back().id + 1;
    if (bytes >= file_bytes_ || !follows || cut.born >= due || !is_needed(cut)) break;
    cuts.emplace_back(cut).born += offset_;
    bytes += record_bytes(cut);
  }
  return cuts;
}

Result<> Keeper::append(std::span<const Segment> cuts) {
  const Path folder = kept_in(config_.data);
  const auto failure = [&] { return fail_errno("cannot keep unpublished input in {}", folder.string()); };
  std::size_t bytes = 0;
  for (const Segment& cut : cuts) bytes += cut.size;
  if (config_.retention.keep_bytes && file_for(cuts.front().id) == nullptr)
    keep_to_allowance(*config_.retention.keep_bytes);
  if (!make_room(bytes)) return failure();

  const Segment& first = cuts.front();
  File* const open = file_for(first.id);
  const bool is_new = open == nullptr;
  File file = is_new ? File{.path = chunk_path(folder, first.id, salt_),
                            .held{Held::Edge::of(first)},
                            .source = first.source}
                     : *open;
  if (!write_kept(file.path, file.bytes, cuts, disk_)) {
    auto failed = failure();
    // A sync that has failed may lie the next time, so the next try begins a new file.
    is_new ? void(::unlink(file.path.c_str())) : void(open->is_open = false);
    return failed;
  }
  FreedRoom::of(config_.data).note_stored(bytes);
  file.held.last = Held::Edge::of(cuts.back());
  note_held(file.path, file.held);
  file.media_bytes += bytes;
  const std::size_t offset = file.bytes;
  for (const Segment& cut : cuts) file.bytes += record_bytes(cut);
  file.is_open = file.bytes < file_bytes_;
  if (!config_.alone)
    commits_.push_back({file.path, offset, {cuts.begin(), cuts.end()}, file.held, !file.is_open});
  if (first.id != written_to_) written_from_ = first.id;
  written_to_ = cuts.back().id + 1;
  (is_new ? files_.emplace_back() : *open) = file;
  return {};
}

// Between files. Input from the time of a chunk goes only with that chunk, since an export may need it.
void Keeper::keep_to_allowance(std::uint64_t keep_bytes) {
  const OnlyKept kept{config_.data};
  if (kept.bytes_after(EventTime::min()) > 0)
    prune_archive(config_.data, keep_bytes, Zeros::kLeaveOut).or_else(warn);
  for (const Path& file : kept.beyond(keep_bytes)) give_up(file);
  forget_removed();
}

// Where the organizer has allowed it, the oldest kept input goes like the oldest segments.
bool Keeper::make_room(std::size_t bytes) {
  const Retention& retention = config_.retention;
  const std::uint64_t needed = bytes + (config_.alone || retention.oldest_gives_way ? 0 : kLeastRoom);
  const auto has_room = [&] { return disk_.free_bytes(config_.data).value_or(needed) >= needed; };
  if (!has_room() && retention.give_way_to_input(config_.data, bytes, disk_)) forget_removed();
  const bool enough = has_room();
  errno = ENOSPC;
  return enough;
}

void Keeper::give_up(const Path& file) {
  // A partner may have each file, so there each keeps a mark of its own.
  const bool shares_mark = config_.alone && std::ranges::count(files_, file, &File::path) > 0;
  if (shares_mark && given_up_.empty()) given_up_ = file;
  give_up_kept(file, shares_mark ? given_up_ : file);
}

void Keeper::forget_removed() {
  std::erase_if(files_, [](const File& file) { return !is_there(file.path); });
}

}  // namespace mixcast
