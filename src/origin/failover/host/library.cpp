#include "origin/failover/host/library.h"

#include "origin/archive/archive_reader.h"
#include "origin/archive/incomplete.h"

namespace mixcast::standby {
namespace {

// Some seconds of a stream. A server with less would fail as soon as it had taken over.
constexpr std::uint64_t kLeastRoom = 2 << 20;

}  // namespace

Library::Library(Path data, Retention retention, Mailbox& mailbox, OnCopied on_copied)
    : data_(std::move(data)),
      retention_(retention),
      mailbox_(mailbox),
      on_copied_(std::move(on_copied)),
      vouch_file_(VouchFile::open(data_).or_else(warn)) {
  reader_.post([this](const std::stop_token& stop) { take_stock(stop); });
}

// Damage is no failure here: what cannot be read is not held, and so is copied again.
void Library::take_stock(const std::stop_token& stop) {
  Stock stock;
  std::ignore = read_archive(data_, [&](const Segment& segment) -> Result<> {
    stock.add(segment);
    return stop.stop_requested() ? Result<>{fail("stopped")} : Result<>{};
  });
  mailbox_.put(std::move(stock));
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
    }
    mailbox_.put(std::move(outcome));
  });
}

void Library::carry_out(Write write) {
  writer_.post([this, write = std::move(write)](const std::stop_token&) {
    mailbox_.put(WasWritten{apply_mark().and_then([&] { return store(write.copies); })});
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

void Library::carry_out(const Mark& mark) {
  writer_.post([this, mark](const std::stop_token&) {
    mark_ = mark;
    apply_mark().or_else(warn);
    mailbox_.put(WasMarked{});
  });
}

void Library::inspect(bool probe) {
  writer_.post([this, probe](const std::stop_token&) {
    if (probe || !takes_syncs_) takes_syncs_ = !vouch_file_ || vouch_file_->probe();
    const bool writable = apply_mark().has_value() && takes_syncs_;
    mailbox_.put(Room{writable && (retention_.oldest_gives_way ||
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
  committed ? void(std::ranges::for_each(copies, on_copied_)) : copies_.reset();
  return committed;
}

Result<> Library::apply_mark() {
  if (!mark_) return {};
  const auto& why = mark_->why_incomplete;
  return (why ? mark_incomplete(data_, *why) : mark_complete(data_)).map([&] { mark_.reset(); });
}

}  // namespace mixcast::standby
