#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "edge/tracker/tracker.h"
#include "lab/network/nat.h"
#include "protocol/tracking/announcer/announcer.h"
#include "protocol/tracking/client/tracker_client.h"

namespace mixcast::tracker_test {

using lab::NatKind;

// The true wall clock at time 0.
inline constexpr EventTime kEpoch{1'800'000'000s};

struct Line {
  Duration delay = 10ms;  // One way, between the host and the middle of the network.
  Duration uplink_queue{};
  NatKind nat = NatKind::kNone;
  double drift = 0;  // Of the host's clock.
  bool cut = false;
  bool browser = false;  // Its address is marked so, as if its datagrams came through data channels.
};

struct Packet {
  Address from;
  Address to;
  Bytes bytes;
};

// Runs one of the three roles, or nothing, and records what it said.
struct Host {
  lab::HostId id = 0;
  Line line;
  lab::Nat nat{line.nat};
  Contact contact;
  Duration clock_zero{};
  Duration wakeup = Duration::max();

  std::unique_ptr<Tracker> tracker;
  std::unique_ptr<Announcer> origin;
  std::unique_ptr<TrackerClient> viewer;

  std::vector<Candidates> batches;
  std::vector<Contact> callers;
  std::vector<RetryLater> retries;
  std::vector<tracking::Verdicts> verdicts;
  std::vector<std::string> warnings;
  std::vector<Packet> inbox;  // Only while it runs nothing.
  std::int64_t bytes_sent = 0;
};

struct OriginOptions {
  Duration wall_clock_error{};
  std::optional<EventTime> last_stored;
  bool key_is_new = false;
  bool tickets = false;
  Rate net_cap;
  std::optional<Address> own_tracker;
  Term last_term = 0;
  SegmentId last_number = 0;
  std::optional<EventTime> last_moment;
  bool trackers_are_partners = false;
  bool elected = false;
  bool tracker_credentials = false;
};

// Trackers, origins and viewers on a small simulated network, with real cryptography.
class World {
 public:
  explicit World(int trackers = 2, TrackerConfig limits = {});

  Host& add_host(Line line = {});
  Host& add_viewer(Line line = {}, std::string ticket = {});
  // It keeps to one tracker, at first to `home`.
  Host& add_browser(int home, Line line = {}, std::string ticket = {});
  // Viewers that join 20 ms apart and then report `presence`.
  std::vector<Host*> add_audience(int count, Line line = {},
                                  Presence presence = {.receiving = true, .spare_lanes = 6});
  Host& add_origin(OriginOptions options = {});
  // At the same address, under a new id.
  void restart_origin(Host& host, OriginOptions options);
  // An origin that the trackers have heard.
  Host& start_event();
  void restart_tracker(int index, Duration wall_clock_error = {});
  void restart_trackers(Duration wall_clock_error = {});
  void kill(Host& host);

  void run_for(Duration span);
  // How long it took until `done`, or `limit`.
  Duration run_until(const std::function<bool()>& done, Duration limit = 10s);
  // Makes a call at the host's own time, then drives it.
  void call(Host& host, const std::function<void(Instant)>& action);
  // The candidates that one request brings.
  std::vector<Contact> ask(Host& viewer);
  void inject(Packet packet);

  [[nodiscard]] Host& tracker(int index) { return hosts_[index]; }
  [[nodiscard]] Host& host_at(const Address& address) { return hosts_.at(address.v4_ip() - kFirstIp); }
  [[nodiscard]] Instant clock_of(const Host& host) const;
  // Of a viewer or an origin.
  [[nodiscard]] EventTime event_time(const Host& host) const;
  [[nodiscard]] const EventKey& key() const { return key_; }

  std::function<void(const Packet&)> wiretap;

 private:
  static constexpr std::uint32_t kFirstIp = 0x0a000001;

  Seed next_seed();
  void drive(Host& host);
  void send(Host& host, const Transmit& transmit, ByteView buffer);
  void deliver(Packet packet);

  EventKey key_;
  TrackerConfig limits_;
  std::vector<Address> trackers_;
  std::deque<Host> hosts_;
  std::multimap<Duration, std::function<void()>> agenda_;
  Duration now_{};
  Random random_{1};
};

}  // namespace mixcast::tracker_test
