#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/node.h"
#include "crypto/crypto.h"

namespace mixcast {

struct AnnouncerConfig {
  EventKey key;
  std::vector<Address> trackers;
  Duration delay{};
  EventTime wall_clock;                  // This host's wall clock at `now`. It may be wrong.
  std::optional<EventTime> last_stored;  // The birth of the newest segment on disk. The disk may be old.
};

// The origin's dealings with the trackers: it establishes the event clock and a safe first number, then keeps
// them supplied with its beacon.
class Announcer {
 public:
  Announcer(Instant now, const Crypto& crypto, AnnouncerConfig config, PeerId self, const Seed& seed);

  // How many more standing orders the origin could take.
  void set_spare_lanes(int count);
  // `end` is one past the event's last segment.
  void end_event(Instant now, SegmentId end);

  void handle_datagram(Instant now, const Datagram& datagram);
  void handle_wakeup(Instant now);
  // A host that is about to dial us.
  [[nodiscard]] std::optional<Contact> poll_introduction();
  // Something that the operator should know: why we wait, or that another origin uses our key.
  [[nodiscard]] std::optional<std::string> poll_warning();
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  [[nodiscard]] Instant next_wakeup() const;

  // Known once it is safe to publish.
  [[nodiscard]] std::optional<SegmentId> first_segment() const;
  // Only once first_segment() is known.
  [[nodiscard]] EventTime event_time(Instant now) const;
  [[nodiscard]] std::uint64_t dropped() const;
};

}  // namespace mixcast
