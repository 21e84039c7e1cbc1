#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/segment.h"
#include "base/term.h"
#include "origin/failover/serving.h"

namespace mixcast::standby {

// New for each process, so that one that restarts has to be elected again.
enum class MemberId : std::uint64_t {};

// A server's place among an event's servers, in the order of their addresses. It deals the terms out in turn,
// as Paxos does ballot numbers, so two servers never hold one term, whatever etcd or a disk has forgotten.
struct Rank {
  Term index = 0;
  Term count = 1;

  [[nodiscard]] constexpr bool owns(Term term) const { return term != 0 && (term - 1) % count == index; }
  [[nodiscard]] constexpr Term first_after(Term term) const {
    return term + 1 + (index + count - term % count) % count;
  }
};
static_assert(Rank{0, 2}.first_after(0) == 1 && Rank{0, 2}.first_after(1) == 3 &&
              Rank{1, 3}.first_after(3) == 5);

// Some of an event's servers, with one bit for each rank.
using Servers = std::uint64_t;
constexpr Servers server_of(Term rank) { return Servers{1} << rank % 64; }

// How far a recording has come.
struct Progress {
  SegmentId number = 0;  // The highest.
  EventTime born;        // The latest birth.
  EventId event;         // The one with the highest ordinal.

  void add(const Progress& other) {
    *this = {std::max(number, other.number), std::max(born, other.born),
             other.event.ordinal > event.ordinal ? other.event : event};
  }
  bool operator==(const Progress&) const = default;
};

// How far the holder has come with an end that is in the record.
enum class Ending { kSeen, kUnseen, kStored };

// All that etcd holds of an event. It changes only by compare-and-swap. The holder renews it while it acts.
struct Record {
  Term term = 0;
  MemberId holder{};
  Progress published;  // By this a server with an old disk can tell that it is behind.
  bool reaches_audience = false;
  std::int64_t revision = 0;  // Zero if there is none. In a proposal: that of the record which it replaces.
  // Unless it is zero, the holder publishes from this number on without waiting for a second disk.
  SegmentId alone_from = 0;
  bool ended = false;     // Any member may add that.
  Servers without = 0;    // The holder waits for all others' disks.
  Term first_term = 0;    // Of this event.
  bool by_input = false;  // It has ended with the holder's input, and not by the organizer.
  bool has_tickets = false;
  Ending ending = Ending::kSeen;
  // The last number of an earlier event that is known to have ended. `first_term` may be a blind guess.
  SegmentId ended_at = 0;
  // When the organizer pressed End. It outlasts `ended` while that may be on no disk, and nothing follows it.
  EventTime end_time;
  EventNumber event = 0;  // That the holder serves, and that `ended` is about.

  bool operator==(const Record&) const = default;
};

// The value in etcd, which lacks the revision.
[[nodiscard]] std::string to_text(const Record& record);
[[nodiscard]] Result<Record> parse_record(std::string_view text);

}  // namespace mixcast::standby
