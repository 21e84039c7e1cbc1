#include "origin/api/admissions.h"

#include "base/crypto/hex.h"
#include "origin/archive/disk.h"

namespace mixcast::api {
namespace {

constexpr Duration kClockDoubt = 2s;
constexpr Duration kTimeToNote = 500ms;

EventTime by_wall_clock(Instant time) { return wall_clock() - (host_now() - time); }

Note doubt_of(const AdmittedEncoder& encoder) {
  return {NoteKind::kOldKey, encoder.time.time_since_epoch() / 1ms};
}

bool is_stored(const Ledger& blamed, const Path& data) {
  const auto stored = read_ledger(data);
  return stored && std::ranges::all_of(blamed.events(),
                                       [&](const auto& each) { return (*stored)[each.first].old_key; });
}

}  // namespace

void Admissions::add(const std::string& name) {
  const std::scoped_lock lock{untold_mutex_};
  if (auto encoder = parse_admission(folder() / name)) named_.push_back(std::move(*encoder));
}

Result<std::vector<AdmittedEncoder>> Admissions::list() {
  return list_admissions(data_).map([&](std::vector<AdmittedEncoder> all) {
    const std::scoped_lock lock{untold_mutex_};
    std::erase_if(named_, [&](const AdmittedEncoder& each) {
      return std::ranges::count(all, each.file, &AdmittedEncoder::file) > 0;
    });
    all.insert(all.end(), named_.begin(), named_.end());
    return all;
  });
}

void Admissions::doubt_unwritten() {
  if (const std::scoped_lock lock{untold_mutex_}; named_.empty()) return;
  for (const AdmittedEncoder& each : list().value_or(std::vector<AdmittedEncoder>{})) {
    const Note doubt = doubt_of(each);
    if (each.time < wall_clock() - kTimeToNote && !is_there(each.file) && !is_there(data_ / name_of(doubt)) &&
        write_note(data_, doubt))
      tell(doubt);
  }
}

Result<Ledger> Admissions::judge(const Snapshot& now, const Ledger& events, Duration clock_offset) {
  Ledger found;
  if (now.lacks_key) return found;
  const auto all = list();
  if (!all) return fail("{}", all.error());
  for (const AdmittedEncoder& encoder : *all) {
    const auto& [file, time, digest] = encoder;
    bool had_old_key = false;
    bool is_settled = now.current_at > kLongAgo;
    if (digest == sha256_hex(bytes_of(now.stream_key))) {
      is_settled = time < by_wall_clock(now.key_checked_at);
    } else if (const auto replaced = now.settings.key_replaced_at(digest);
               is_settled && replaced &&
               time > std::max(*replaced, by_wall_clock(old_key_held_at_)) + kClockDoubt) {
      auto blamed = blame(time + clock_offset, events);
      if (!blamed) return blamed;
      found.add(*blamed);
      had_old_key = true;
      is_settled = is_stored(*blamed, data_);
    }
    if (is_settled) settle(encoder, had_old_key);
  }
  return found;
}

void Admissions::settle(const AdmittedEncoder& encoder, bool had_old_key) {
  const Note doubt = doubt_of(encoder);
  const std::scoped_lock lock{mutex_};
  if (had_old_key || doubts_.contains(doubt) || is_there(data_ / name_of(doubt))) {
    const Note verdict = had_old_key ? doubt : Note{NoteKind::kMet, doubt.number};
    if (!write_note(data_, verdict)) return;
    tell(verdict);
  }
  ::unlink(encoder.file.c_str());
  const std::scoped_lock untold{untold_mutex_};
  std::erase_if(named_, [&](const AdmittedEncoder& each) { return each.file == encoder.file; });
}

void Admissions::doubt_all() {
  const std::scoped_lock lock{mutex_};
  for (const AdmittedEncoder& each : list().value_or(std::vector<AdmittedEncoder>{})) {
    tell(*doubts_.insert(doubt_of(each)).first);
  }
}

void Admissions::tell(const Note& note) {
  const std::scoped_lock lock{untold_mutex_};
  untold_.push_back(note);
}

std::vector<Note> Admissions::take_notes() {
  const std::scoped_lock lock{untold_mutex_};
  return std::exchange(untold_, {});
}

// A server that had missed an End too may have stored that video in the event before.
Result<Ledger> Admissions::blame(EventTime time, const Ledger& events) const {
  return read_catalog(data_).map([&](const Catalog& catalog) {
    Ledger blamed;
    blamed.add(std::min(events.running_at(time), events.newest()), {.old_key = true});
    for (const Catalog::Entry& video : catalog.events()) {
      if (video.began <= time && time <= video.last_born) blamed.add(video.number, {.old_key = true});
    }
    return blamed;
  });
}

}  // namespace mixcast::api
