#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/node.h"
#include "crypto/crypto.h"

namespace mixcast {

// What the origin has signed about its present run.
struct Beacon {
  SegmentId first_segment = 0;
  Duration delay{};
  PeerId origin{};
  std::optional<SegmentId> end;  // Once the event is over: one past its last segment.
};

// What a viewer tells the trackers about itself.
struct Presence {
  bool receiving = false;  // It has the stream, so others may be sent to it.
  int spare_lanes = 0;     // How many more standing orders it could take.
  // For the control room; all over the last few seconds.
  Rate upload_capacity;
  Rate upload_used;
  Duration decode_age{};
  double on_time_share = 1;
};

// Hosts to dial. Each has been told to punch toward us, if it needs to.
struct Candidates {
  std::vector<Contact> contacts;
};
// A host that is about to dial us.
struct Introduction {
  Contact caller;
};
struct RetryLater {
  Duration after{};
  std::string reason;
};
using TrackerNews = std::variant<Candidates, Introduction, RetryLater>;

// A viewer's dealings with all of its trackers, and its reading of the event clock.
class TrackerClient {
 public:
  TrackerClient(Instant now, const Crypto& crypto, const ChannelId& channel, std::vector<Address> trackers,
                PeerId self, const Seed& seed);

  void set_presence(const Presence& presence);
  // Safe to call at any rate: it paces and repeats its own requests. A new client asks by itself.
  void want_candidates(Instant now);
  // A verified segment proves that the event clock has reached its birth.
  void note_birth(Instant now, EventTime born);
  // Tells the trackers to forget us.
  void leave(Instant now);

  void handle_datagram(Instant now, const Datagram& datagram);
  void handle_wakeup(Instant now);
  [[nodiscard]] std::optional<TrackerNews> poll_news();
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  [[nodiscard]] Instant next_wakeup() const;

  // Both are known before the first Candidates, and stay known.
  [[nodiscard]] const std::optional<Beacon>& beacon() const;
  [[nodiscard]] std::optional<EventTime> event_time(Instant now) const;
  // Where the trackers last saw the origin.
  [[nodiscard]] std::optional<Contact> origin() const;
  [[nodiscard]] std::uint64_t dropped() const;
};

}  // namespace mixcast
