#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "base/ladder.h"
#include "base/segment.h"
#include "protocol/mesh/supply/conduct.h"
#include "protocol/tracking/client/tracker_client.h"
#include "protocol/transport/transport.h"

namespace mixcast {

class HeldSegment;

// Which rung of a ladder the person wants.
struct RungWish {
  std::string name;  // It keeps to this one, and is shed rather than moved. Empty: the best that it can have.
  int max_height = 0;   // Of its screen. 0: no limit.
  bool hidden = false;  // Nobody sees the picture. If it uploads nothing, it then takes only the audio.
};

struct ViewerConfig {
  ChannelId channel{};
  std::vector<Address> trackers;
  std::optional<Rate> max_upload;   // Zero: push nothing.
  Duration least_delay{};           // It plays at least this far behind live, for fewer glitches.
  Duration most_delay = kMaxDelay;  // And at most this far, whatever the event asks.
  Duration startup{};  // How long its process has run already. Promise 4 counts from the process's start.
  bool omit_media = false;  // For simulations: segments are manifests that stand for their media.
  // A monotonic clock that only times the scheduler for ViewerStats. No decision depends on it.
  Duration (*stopwatch)() = nullptr;
  std::shared_ptr<Conduct> conduct;
  // If it is windowed, the driver must call Viewer::set_held_back().
  const Transport* transport = &kUdp;
  // Makes it a relay: it is told its uplink, and serves every lane to as many hosts as that allows.
  std::optional<Rate> relay_uplink;
  // For an edge: it always orders its lanes sealed, so that its shards can seal theirs.
  bool wants_seals = false;
  bool reports_elsewhere = false;  // See Presence.
  std::string ticket;              // For an event that needs one.
  // A ticket's seat belongs to a link key. A viewer that comes back with the same one has its seat at once.
  std::optional<Key> link_secret;
  RungWish rung;
  bool all_rungs = false;  // For a server: it fetches every rung of a ladder, and plays the top one.
  // Optional. It gets each segment or piece once that is verified, and the one that ends the event.
  std::function<void(Instant, const HeldSegment&)> on_verified;
  std::uint16_t lan_port = 0;  // Of its socket, if that sends and receives broadcasts.
};

struct DelayRange {
  Duration least{};
  Duration most = kMaxDelay;
  // A page's buffer lies behind the viewer, and hides its pace. So it goes back to `least` within moments,
  // and keeps to `most` even in step.
  bool is_hidden = false;
};

// What a source of whole segments beside the mesh, a safety net, does for a viewer.
struct Backing {
  bool works = false;        // So a viewer that is shed plays on.
  bool carries = false;      // It brings much of the stream, so a picture says nothing of the lanes.
  DelayRange delay;          // At which it can bring a segment in time.
  Rate claim;                // On the organizer's cap.
  bool shares_line = false;  // It is taking a part of the downlink.
};

struct Decoded {
  SegmentId segment = 0;
  // Of the packet that completed it: its age when all is well, and what it owes the rest of its age to.
  Duration flight{};
  wire::Holdup holdup = wire::Holdup::kNone;
  Duration age{};
  Rung rung = kWholeStream;
  SegmentId piece = 0;  // Under which the store of that rung holds it.
};

enum class SwitchReason : std::uint8_t { kRoom, kShortage, kDownlink, kChoice };
constexpr std::string_view name_of(SwitchReason reason) {
  return std::array{"room", "shortage", "downlink", "choice"}[static_cast<std::size_t>(reason)];
}
struct Switched {
  Rung from = kWholeStream;
  SwitchReason reason = SwitchReason::kChoice;
};

// To be written out now. A driver that cannot do so by `latest` reports it as skipped instead.
struct Played {
  Segment segment;
  Instant latest;
  Duration age{};
  Rung rung = kWholeStream;  // In a ladder, the segment is its version in this rung, and may be empty.
  std::optional<Switched> switched;  // The segment before was of another rung.
};
struct Skipped {
  SegmentId from = 0;
  SegmentId to = 0;
};
// The event is over and all of it has been played or skipped.
struct Ended {};
using ViewerEvent = std::variant<Decoded, Played, Skipped, RetryLater, Ended>;

struct LaneStats {
  std::optional<Address> supplier;
  int hops = 0;    // From the origin.
  Duration age{};  // Of its packets on arrival.
  int receivers = 0;
};

// Whom a relay may serve outside the mesh: everyone, those with a ticket from `issuer`, or nobody.
struct EntryRule {
  bool open = false;
  std::optional<Key> issuer;
};

struct ViewerStats {
  // Since the start.
  std::uint64_t coded_received = 0;
  std::uint64_t coded_redundant = 0;
  std::uint64_t coded_repairs = 0;  // Of those received, how many answered a repair order.
  std::uint64_t server_bytes = 0;   // Their rows, from the origin or an edge,
  std::uint64_t peer_bytes = 0;     // and from all others.
  std::uint64_t lan_bytes = 0;      // The video that mates have brought it.
  std::uint64_t coded_sent = 0;
  std::uint64_t bytes_sent = 0;     // Whole IP packets.
  std::uint64_t control_bytes = 0;  // Of those, all but coded packets.
  std::uint64_t dropped = 0;        // Malformed, replayed and forged datagrams.
  std::uint64_t poisoned = 0;       // Segments that failed verification.
  std::uint64_t banned = 0;
  std::uint64_t played = 0;
  std::uint64_t skipped = 0;
  // Now.
  int neighbors = 0;
  bool open = false;  // Strangers have reached it.
  Rate uplink;
  Rate stream_rate;
  Duration decode_age{};    // Typical of recent segments.
  Duration delay{};         // At which it plays; zero until it does.
  Duration deserted_for{};  // Without video and without a tracker.
  std::optional<ticket::Flaw> ticket_flaw;
  EntryRule entry;
  bool waiting = false;  // For a place, since upload is short.
  int home_lane = 0;
  std::vector<LaneStats> lanes;
  // Since the last call of take_stats(), and at most 256.
  std::vector<Duration> schedule_times;
  std::vector<Address> convicts;
};

}  // namespace mixcast
