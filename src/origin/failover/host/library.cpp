#include "origin/failover/host/library.h"

#include <ranges>

#include "origin/archive/archive_reader.h"
#include "origin/failover/host/insist.h"

namespace mixcast::standby {
namespace {

// Some seconds of a stream. A server with less would fail as soon as it had taken over.
constexpr std::uint64_t kLeastRoom = 2 << 20;
// Enough for Stock::last.
constexpr std::uint64_t kReadAtStart = Stock::kLast * kMaxSegmentBytes;
// An eighth of a slow disk, so that the live stream's syncs seldom wait behind it.
constexpr Rate kVerifyRate = Rate::kbps(128'000);

}  // namespace

Library::Library(Path data, Retention retention, Mailbox& mailbox)
    : data_(std::move(data)),
      retention_(retention),
      mailbox_(mailbox),

      vouch_file_(VouchFile::open(data_).or_else(warn)) {
  reader_.post([this](const std::stop_token& stop) {
    if (auto chunks = insist_on([this] { return summarize_archive(data_); }, stop))
      take_stock(std::move(*chunks));
  });
}

// Damage is no failure here: what cannot be read is not held, and so is copied again. Only the newest chunks
// are read. The others count as whole until verify() finds otherwise.
void Library::take_stock(std::vector<ChunkSummary> chunks) {
  SegmentId from = 0;
  for (std::uint64_t bytes = 0; const ChunkSummary& chunk : std::views::reverse(chunks)) {
    if (std::exchange(bytes, bytes + chunk.file.bytes) < kReadAtStart) from = chunk.head.id;
  }
  Stock stock;
  std::erase_if(chunks, [&](const ChunkSummary& chunk) { return chunk.head.id >= from; });
  for (const ChunkSummary& chunk : chunks) {
    stock.held.add(from_to(chunk.head.id, std::min(chunk.last, from - 1)));
    if (Witness& last = stock.last_of_terms[term_of(chunk.head)]; chunk.last > last.number)
      last = {chunk.last, chunk.last_born};
  }
  std::ignore =
      read_archive(data_, [&](const Segment& segment) { return stock.add(segment), Result<>{}; }, {from});
  mailbox_.put(std::move(stock));
  verifier_.post([this, chunks = std::move(chunks)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock{mutex};
    for (auto chunk = chunks.rbegin(); chunk != chunks.rend() && !stop.stop_requested(); ++chunk) {
      verify(*chunk);
      std::condition_variable_any{}.wait_for(
          lock, stop, kVerifyRate.time_for(static_cast<std::int64_t>(chunk->file.bytes)),
          [] { return false; });
    }
  });
}

void Library::verify(const ChunkSummary& summary) {
  const auto chunk = read_chunk(summary.file.path, summary.file.synced);
  Numbers missing{from_to(summary.head.id, summary.last)};
  for (const Segment& segment : chunk ? std::span{chunk->segments} : std::span<const Segment>{})
    missing.subtract(segment.id);
  if (missing.empty() && !summary.indexed) add_to_index(data_, summarize(summary.file, *chunk));
  // Another chunk may have them. The Copier asks a partner for what these reads do not bring.
  for (const auto& each : missing) carry_out(Read{kNoLink, first(each), last(each)});
}

void Library::carry_out(const Read& read) {
  reader_.post([this, read](const std::stop_token& stop) {
    WasRead outcome{read};
    const auto collect = [&](const Segment& segment) {
      outcome.segments.push_back(segment);
      return Result<>{};
    };
    if (!stop.stop_requested()) outcome.failed = !read_intact(data_, collect, {read.first, read.last});
    if (std::ssize(outcome.segments) <= read.last - read.first) {
      const Notes notes = read_notes(data_).value_or(Notes{});
      outcome.pruned = notes.pruned;
      outcome.breaks = notes.breaks;
      Numbers lost = Numbers{from_to(read.first, read.last)} - notes.pruned;
      for (const Segment& segment : outcome.segments) lost.subtract(segment.id);
      if (!lost.empty() && !stop.stop_requested() && (!outcome.failed || read.link == kNoLink))
        warn(fmt::format("{} segments from {} on {} in {}", cardinality(lost), first(lost),
                         outcome.failed ? "cannot be read" : "are damaged or gone", data_.string()));
    }
    mailbox_.put(std::move(outcome));
  });
}

void Library::carry_out(Write write) {
  writer_.post([this, write = std::move(write)](const std::stop_token&) {
    mailbox_.put(WasWritten{store(write.copies)});
  });
}

void Library::carry_out(const Note& note) {
  writer_.post([this, note](const std::stop_token&) {
    mailbox_.put(WasNoted{note, write_note(data_, note).or_else(warn)});
  });
}

void Library::carry_out(const Vouch& vouch) {
  writer_.post([this, vouch](const std::stop_token&) {
    if (!vouch_file_) vouch_file_ = VouchFile::open(data_);
    if (vouch_file_) vouch_file_->renew(vouch.until);
  });
}

void Library::inspect(bool probe) {
  writer_.post([this, probe](const std::stop_token&) {
    if (probe || !takes_syncs_) takes_syncs_ = !vouch_file_ || vouch_file_->probe();
    mailbox_.put(Room{takes_syncs_ && (retention_.oldest_gives_way ||
                                       disk_.free_bytes(data_).value_or(kLeastRoom) >= kLeastRoom)});
  });
}

Result<> Library::store(std::span<const Segment> copies) {
  if (!copies_) {
    auto opened = Archive::open_copies(data_, disk_, retention_);
    if (!opened) return fail("{}", opened.error());
    copies_.emplace(std::move(*opened));
    last_copy_ = 0;
  }
  if (copies.front().id != last_copy_ + 1) {
    // The shelf learns of a floor only later, and an export would begin with these.
    const Numbers pruned = read_notes(data_).value_or(Notes{}).pruned;
    if (contains(pruned, from_to(copies.front().id, copies.back().id))) return {};
    copies_->end_chunk();
  }
  last_copy_ = copies.back().id;
  Result<> committed = copies_->commit(copies);
  if (!committed) copies_.reset();
  return committed;
}

}  // namespace mixcast::standby
