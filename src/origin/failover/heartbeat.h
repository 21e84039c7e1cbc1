#pragma once

#include <optional>

#include "base/crypto/crypto.h"
#include "origin/failover/record.h"

namespace mixcast::standby {

enum class Role : std::uint8_t {
  kStandby,
  kElected,  // It has won, and gives its predecessor a moment to say where it stopped.
  kActing,
  kDeposed,  // It has lost, and is storing its last segments.
  kEnded,    // It has ended the event.
};

// How a standby's input relates to the published stream (docs/spec/joining.md).
enum class Match : std::uint8_t {
  kNone,     // A takeover would go on at a keyframe.
  kSeeking,  // The two have not run side by side for long enough to tell.
  kTied,     // A takeover would be exact.
};

// The gravest thing that keeps a member from serving the event.
enum class Flaw : std::uint8_t {
  kNone,
  kNoEtcd,
  kNoRoom,      // On its disk, or that hangs.
  kBehind,      // It lacks some of the recording, and could not make that good from its own input.
  kNoClock,     // No tracker has told it the event's.
  kOutOfReach,  // Neither a viewer nor a tracker on another host has answered it lately.
  kNoInput,
  kNoCopies,      // The acting origin's segments do not reach its disk as they are published.
  kUnknownPast,   // Its disk ends inside an event, and neither etcd nor a partner says how far that has come.
  kLostViewers,   // It acts, and all its neighbors have fallen silent.
  kDropsTickets,  // The event needs tickets, and it would ask for none.
  kOtherTickets,  // It would ask for tickets that the acting origin does not.
};

// What a member confirms to the acting origin. See Clearance.
struct Receipt {
  Term term = 0;  // Only that term's origin may go by it.
  // These are on its disk, and none that is higher.
  SegmentId first = 0;
  SegmentId last = 0;
  SegmentId taken = 0;  // The highest that has come, on its disk or not.
  bool level = false;   // It has all that is older too, and the link for copies works.

  bool operator==(const Receipt&) const = default;
};

// How far a server has followed the API. A partner that cannot reach etcd learns from it that it is behind.
struct ApiProgress {
  std::uint32_t key_version = 0;
  std::uint32_t event = 0;

  void add(const ApiProgress& other) {
    *this = {std::max(key_version, other.key_version), std::max(event, other.event)};
  }
  bool operator==(const ApiProgress&) const = default;
};

// What a member says of itself.
struct State {
  Role role = Role::kStandby;
  Flaw flaw = Flaw::kNoEtcd;
  Term term = 0;          // Its latest.
  SegmentId last = 0;     // That term's last number, once it will use no more.
  Term heir = 0;          // The one term that may go on from that number.
  Term highest_term = 0;  // Of all that it knows of.
  Term rank = 0;
  Term servers = 2;
  Progress stored;  // On its disk.
  Duration input_silence{};
  Duration input_span{};  // How far back its reserve reaches without a break.
  bool has_input = false;
  bool expects_input = false;   // Its input is open, and has at most had a hiccup.
  bool incomplete = false;      // As Member::incomplete() says.
  bool wants_end = false;       // The event is over for this member.
  bool end_is_ordered = false;  // By the organizer, here or at a partner, and not by the end of an input.
  bool is_ending = false;       // It acts, and ends the event with its input, unless it has been replaced.
  bool wants_office = false;    // The organizer has asked for a handover here.
  bool withholds = false;       // It acts, but has neither a partner's receipt nor leave to do without.
  Match match = Match::kNone;
  bool may_trail = false;  // It acts, but a replaced origin may have published beyond its newest segment.
  MemberId successor{};    // It asks this one to take over.
  Receipt receipt;
  Duration viewer_silence{};  // Since a neighbor, or a caller of its own tracker, last answered it.
  bool is_wanted = false;     // It acts, without a tracker of its own, and the trackers count viewers.
  Term acting_term = 0;       // Its own if it acts, or else that of a partner which it hears acting.
  Term accepts = 0;           // It has been named as successor, and asks the holder for this term.
  std::uint64_t gate = 0;     // Stands for the tickets that it would ask of viewers. Zero for none.
  EventTime ended;            // When it has ended the event, if it has.
  Term numbered_in = 0;       // The term whose numbers its own used last. A handover passes them on.
  Duration disk_age{};        // Its disk knows nothing of what it did before.
  ApiProgress api;
  Head head;
  bool rests = false;  // Its event is behind it. It holds no office, and only replicates.

  // Whether it could take over now, and lose no frame.
  [[nodiscard]] bool ready() const { return role == Role::kStandby && flaw == Flaw::kNone; }
  [[nodiscard]] bool acts() const { return role == Role::kActing || role == Role::kElected; }
  [[nodiscard]] bool owns(Term any) const { return Rank{rank, servers}.owns(any); }
  bool operator==(const State&) const = default;
};

// What the organizer can ask of the election.
enum class Request : std::uint8_t {
  kNone,
  kHandOver,  // To a standby that is ready.
  kForce,     // This server is to act, fit or not, and to publish, confirmed or not.
};

// Members question each other on the mesh's own UDP port. Question and answer are alike, and as long.
struct Heartbeat {
  bool answer = false;
  std::uint64_t stamp = 0;  // An answer echoes it, and so proves that it is fresh.
  MemberId sender{};
  std::uint64_t serial = 0;
  // From `mixcast handover`. It holds only while `state.highest_term` is the highest, so a replay is void.
  Request request = Request::kNone;
  State state;
};

// Of all that partners say to each other, copies included. In every version a heartbeat begins with its type
// and this, and ends with its tag.
constexpr std::uint8_t kPartnerVersion = 9;
constexpr std::uint8_t kHeartbeatType = 0xf0;
constexpr bool is_heartbeat(ByteView datagram) { return !datagram.empty() && datagram[0] == kHeartbeatType; }

// Whoever holds the event's key is a partner.
[[nodiscard]] Key partner_key(const EventKey& event, std::string_view purpose);
// For values in etcd, to which others than partners may be able to write.
[[nodiscard]] std::string with_tag(const Key& key, std::string_view text);
// Nothing unless with_tag() has made it.
[[nodiscard]] std::optional<std::string_view> without_tag(const Key& key, std::string_view value);

// Returns the datagram's size.
[[nodiscard]] std::size_t encode(const Key& key, const Heartbeat& heartbeat, ByteSpan buffer);
// For a true heartbeat of another version: what its sender runs, in the organizer's words.
[[nodiscard]] std::optional<std::string> version_mismatch(const Key& key, ByteView datagram);
// Nothing if it is malformed or forged.
[[nodiscard]] std::optional<Heartbeat> decode(const Key& key, ByteView datagram);

}  // namespace mixcast::standby
