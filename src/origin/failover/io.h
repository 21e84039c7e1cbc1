#pragma once

#include <deque>
#include <variant>

#include "base/address.h"
#include "origin/archive/old_formats.h"
#include "origin/failover/copy_messages.h"
#include "origin/failover/registrar.h"

// All that a member wants done outside, and all that it is told of the outcome. Its logic owns no socket,
// thread, clock or file: host/ carries these out on a real server, and lab/failover in a simulation.
namespace mixcast::standby {

// An ordered stream of messages between two holders of the event's key. The member numbers those that it
// dials, oddly. The driver gives even numbers to those that it answers, which begin with their first message.
enum class LinkId : std::uint64_t {};
constexpr bool is_dialed(LinkId link) { return static_cast<std::uint64_t>(link) % 2 == 1; }
// For a read that only checks the disk.
inline constexpr LinkId kNoLink{UINT64_MAX};

struct Dial {
  LinkId link;
  Address partner;
};
// Either way.
struct LinkMessage {
  LinkId link;
  Bytes bytes;
};
// Either way.
struct HangUp {
  LinkId link;
  std::string why;
};

struct Read {
  LinkId link;
  SegmentId first = 0;
  SegmentId last = 0;
};
// Without those that are damaged or have been pruned.
struct WasRead {
  Read read;
  std::vector<Segment> segments;
  Numbers pruned;              // Of the archive, as it is now.
  bool failed = false;         // The disk refused a read, so the others may still be there.
  std::set<SegmentId> breaks;  // They come with `pruned`: whoever lacks those segments cannot find them.
};

// Its numbers are consecutive.
struct Write {
  std::vector<Segment> copies;
};
struct WasWritten {
  Result<> outcome;
};
struct WasNoted {
  Note note;
  Result<> outcome;
};
// Until then, its newest segment passes for the event's.
struct Vouch {
  Instant until;
};
// Once, when the driver has read through the archive.
struct Stock {
  static constexpr std::size_t kLast = 256;

  // In the order of their numbers.
  void add(const Segment& segment) {
    held.add(segment.id);
    last_of_terms[term_of(segment)] = {segment.id, segment.born};
    last.push_back(segment);
    if (last.size() > kLast) last.pop_front();
  }

  Numbers held;
  std::map<Term, Witness> last_of_terms;
  std::deque<Segment> last;  // For the splice.
};
// Several times a second.
struct Room {
  bool enough = false;
};
struct EtcdAnswer {
  Result<Record> record;
};

using Output = std::variant<EtcdCall, Dial, LinkMessage, HangUp, Read, Write, Note, Vouch>;
using Input = std::variant<EtcdAnswer, LinkMessage, HangUp, WasRead, WasWritten, WasNoted, Stock, Room>;

}  // namespace mixcast::standby
