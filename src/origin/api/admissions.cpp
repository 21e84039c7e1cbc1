#include "origin/api/admissions.h"

#include "base/crypto/hex.h"

namespace mixcast::api {
namespace {

constexpr Duration kClockDoubt = 2s;

EventTime by_wall_clock(Instant time) { return wall_clock() - (host_now() - time); }

bool is_stored(const Ledger& blamed, const Path& data) {
  const auto stored = read_ledger(data);
  return stored && std::ranges::all_of(blamed.events(),
                                       [&](const auto& each) { return (*stored)[each.first].old_key; });
}

}  // namespace

Result<Ledger> Admissions::judge(const Snapshot& now, const Ledger& events, Duration clock_offset) const {
  Ledger found;
  if (now.lacks_key) return found;
  const auto all = list_admissions(data_);
  if (!all) return fail("{}", all.error());
  for (const auto& [file, time, digest] : *all) {
    bool is_settled = now.current_at > kLongAgo;
    if (digest == sha256_hex(bytes_of(now.stream_key))) {
      is_settled = time < by_wall_clock(now.key_checked_at);
    } else if (const auto replaced = now.settings.key_replaced_at(digest);
               is_settled && replaced &&
               time > std::max(*replaced, by_wall_clock(old_key_held_at_)) + kClockDoubt) {
      auto blamed = blame(time + clock_offset, events);
      if (!blamed) return blamed;
      found.add(*blamed);
      is_settled = is_stored(*blamed, data_);
    }
    if (is_settled) ::unlink(file.c_str());
  }
  return found;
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
