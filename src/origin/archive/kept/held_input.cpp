#include "origin/archive/kept/held_input.h"

#include <fcntl.h>
#include <sys/file.h>

#include <map>

#include "media/restamp.h"
#include "media/ts_packet.h"
#include "origin/archive/kept/files.h"

namespace mixcast {
namespace {

constexpr std::size_t kLabelBytes = 9;
// The last stored picture may begin in the file before the last.
constexpr std::size_t kLastFiles = 2;

Fd locked(const Path& folder, int how) {
  Fd lock{::open(folder.c_str(), O_RDONLY | O_CLOEXEC)};
  return lock && flock(lock.get(), how | LOCK_NB) == 0 ? std::move(lock) : Fd{};
}

std::optional<std::int64_t> picture_time(const TsPacket& packet) {
  return (packet.pes_stream().value_or(0) & 0xf0) == 0xe0 ? packet.dts() : std::nullopt;
}

// The newest files that follow each other, up to what a power cut has left unwritten.
Result<Bytes> read_log(const Path& folder) {
  std::map<long, Path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator each{folder, error}; !error && each != end(each);
       each.increment(error)) {
    if (each->path().extension() == ".ts")
      files[std::strtol(each->path().stem().c_str(), nullptr, 10)] = each->path();
  }
  if (error) return fail("cannot list {}: {}", folder.string(), error.message());
  Bytes log;
  for (const auto& [number, path] : files) {
    if (!files.contains(number - 1)) log.clear();
    auto bytes = read_file(path, SIZE_MAX);
    if (!bytes) return bytes;
    for (const TsPacket packet : ts_packets(*bytes)) {
      if (packet.bytes()[0] != kTsSyncByte) {
        log.resize(log.size() - std::min(log.size(), kTsPacketBytes));
        return log;
      }
      log.insert(log.end(), packet.bytes().begin(), packet.bytes().end());
    }
  }
  return log;
}

// The last bytes that the disk has of a take without a gap, as one record with the latest birth. Its
// `previous` is the last segment that was stored by then.
Result<Segment> read_end_of(TakeId take, const Path& data) {
  const auto chunks = list_chunks(data);
  const auto spooled = list_kept(data);
  if (!chunks || !spooled) return fail("{}", !chunks ? chunks.error() : spooled.error());
  std::vector<std::vector<Path>> writers = by_writer({spooled->begin(), spooled->end()});
  writers.push_back(*chunks);
  Segment end;
  std::multimap<std::int64_t, Segment> records;
  for (const std::vector<Path>& files : writers) {
    for (const Path& file : std::span{files}.last(std::min(files.size(), kLastFiles))) {
      auto chunk = read_chunk(file);
      if (!chunk) return fail("{}", chunk.error());
      for (Segment& record : chunk->segments) {
        if (record.source.take != take) continue;
        end.previous = std::max(end.previous, &files == &writers.back() ? record.id : record.previous);
        end.born = std::max(end.born, record.born);
        const std::int64_t offset = record.source.offset;
        records.emplace(offset, std::move(record));
      }
    }
  }
  for (const auto& [offset, record] : records) {
    if (!end.source || offset > end.source.plus(end.media.size()).offset) {
      end.source = record.source;
      end.media.clear();
    }
    const std::int64_t had =
        std::min(end.source.plus(end.media.size()).offset - offset, std::ssize(record.media));
    end.media.insert(end.media.end(), record.media.begin() + had, record.media.end());
  }
  return end;
}

// What is stored of the log's tracks, from the start of the last picture on.
Bytes last_picture_in(ByteView stored, ByteView log) {
  std::set<int> pids;
  for (const TsPacket packet : ts_packets(log)) pids.insert(packet.pid());
  Bytes last;
  for (const TsPacket packet : ts_packets(stored)) {
    if (!pids.contains(packet.pid())) continue;
    if (picture_time(packet)) last.clear();
    if (picture_time(packet) || !last.empty())
      last.insert(last.end(), packet.bytes().begin(), packet.bytes().end());
  }
  return last;
}

Bytes shifted(ByteView packets, std::int64_t ticks) {
  Bytes copy{packets.begin(), packets.end()};
  for (std::size_t at = 0; ticks != 0 && at < copy.size(); at += kTsPacketBytes)
    shift_timestamps(ByteSpan{copy}.subspan(at, kTsPacketBytes), ticks);
  return copy;
}

// A standby may have moved its timestamps (see Reserve). Then the bytes must fit in just one place.
Bytes rest_after(ByteView last, ByteView log) {
  const std::int64_t time = picture_time(TsPacket{last.first(kTsPacketBytes)}).value_or(0);
  std::map<std::int64_t, std::size_t> ends;  // By the shift.
  for (std::size_t at = 0; at + last.size() <= log.size(); at += kTsPacketBytes) {
    const auto logged = picture_time(TsPacket{log.subspan(at, kTsPacketBytes)});
    if (logged && std::ranges::equal(shifted(log.subspan(at, last.size()), time - *logged), last))
      ends[time - *logged] = at + last.size();
  }
  const auto end = ends.size() == 1 ? ends.begin() : ends.find(0);
  return end != ends.end() ? shifted(log.subspan(end->second), end->first) : Bytes{};
}

// One for each picture, born at the pace of the timestamps.
std::vector<Segment> cuts_after(const Segment& end, ByteView log) {
  constexpr std::int64_t kLongestStep = kTsTicksPerSecond / 10;
  std::vector<Segment> cuts;
  const Bytes last = last_picture_in(end.media, log);
  if (last.empty()) return cuts;
  Segment next{.born = end.born, .previous = end.previous, .source = end.source.plus(end.media.size())};
  std::int64_t reached = picture_time(TsPacket{ByteView{last}.first(kTsPacketBytes)}).value_or(0);
  for (const Bytes rest = rest_after(last, log); const TsPacket packet : ts_packets(rest)) {
    const std::int64_t time = picture_time(packet).value_or(reached);
    const std::int64_t step = ticks_between(std::exchange(reached, time), time);
    next.born += Duration{1s} * std::clamp<std::int64_t>(step, 0, kLongestStep) / kTsTicksPerSecond;
    if (cuts.empty() || step != 0 || cuts.back().size == kMaxSegmentBytes) cuts.push_back(next);
    cuts.back().media.insert(cuts.back().media.end(), packet.bytes().begin(), packet.bytes().end());
    cuts.back().size += kTsPacketBytes;
    next.source = next.source.plus(kTsPacketBytes);
  }
  return cuts;
}

}  // namespace

Result<HeldInputFolder> HeldInputFolder::create(const Path& data) {
  Disk disk;
  const Path path = held_input_in(data);
  Fd lock{create_folders(path, disk) ? ::open(path.c_str(), O_RDONLY | O_CLOEXEC) : -1};
  if (!lock || flock(lock.get(), LOCK_EX | LOCK_NB) != 0) return fail_errno("cannot use {}", path.string());
  return HeldInputFolder{path, std::move(lock)};
}

HeldInputFolder::~HeldInputFolder() {
  if (std::error_code ignored; lock_) std::filesystem::remove_all(path_, ignored);
}

Result<> label_held_input(const Path& data, TakeId take, bool alone) {
  if (!is_there(held_input_in(data))) return {};
  Bytes label(kLabelBytes);
  Writer out{label};
  out.u64(static_cast<std::uint64_t>(take));
  out.u8(alone ? 1 : 0);
  Disk disk;
  const Path path = held_input_in(data) / "take";
  const Fd file{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644)};
  if (file && disk.write(file, 0, label) && disk.sync(file) && disk.sync_entry(path)) return {};
  return fail_errno("cannot write {}", path.string());
}

Result<std::vector<Segment>> read_held_input(const Path& data) {
  const Path folder = held_input_in(data);
  if (!is_there(folder / "take")) return {};
  if (!locked(folder, LOCK_SH) && errno == EWOULDBLOCK) return {};
  const auto label = read_file(folder / "take", kLabelBytes);
  const auto log = read_log(folder);
  if (!is_there(folder / "take")) return {};  // A start has spooled it meanwhile.
  if (!label || !log) return fail("{}", !label ? label.error() : log.error());
  Reader in{*label};
  const TakeId take{in.u64()};
  const bool alone = in.u8() != 0;
  if (take == TakeId{}) return {};
  return read_end_of(take, data).map([&](Segment end) {
    end.previous = alone ? end.previous : 0;
    std::vector<Segment> cuts = cuts_after(end, *log);
    for (SegmentId id = highest_kept(data); Segment & cut : cuts) cut.id = ++id;
    return cuts;
  });
}

Result<> spool_held_input(const Path& data) {
  if (!locked(held_input_in(data), LOCK_SH)) return {};
  const auto cuts = read_held_input(data);
  if (!cuts) return fail("{}", cuts.error());
  if (Disk disk; !cuts->empty()) {
    const Path file = chunk_path(kept_in(data), cuts->front().id, Salt{Reader{fresh_seed()}.u64()});
    if (!write_kept(file, 0, *cuts, disk)) {
      auto failed = fail_errno("cannot write {}", file.string());
      ::unlink(file.c_str());
      return failed;
    }
    note_held(file, {Held::Edge::of(cuts->front()), Held::Edge::of(cuts->back())});
    if (cuts->front().previous == 0) seal_kept(file);
  }
  std::error_code ignored;
  std::filesystem::remove(held_input_in(data) / "take", ignored);
  std::filesystem::remove_all(held_input_in(data), ignored);
  return {};
}

}  // namespace mixcast
