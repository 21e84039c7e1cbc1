#pragma once

#include <list>
#include <optional>
#include <span>
#include <vector>

#include "base/fair_share.h"
#include "protocol/transport/fast_path.h"
#include "protocol/webrtc/endpoint.h"
#include "protocol/webrtc/signals.h"

namespace mixcast::browser {

enum class ConnectionId : std::int32_t {};

// The page's RTCPeerConnections, each with one data channel. None of these calls back before it returns.
class Connections {
 public:
  virtual ~Connections() = default;
  // To a native host. The page knows their common credentials, so that it can dial while we are loading.
  virtual void dial(ConnectionId id, const Address& host) = 0;
  // For another browser. It learns its public address from each of `stun`, and its offer comes back through
  // handle_offer().
  virtual void create(ConnectionId id, std::span<const Address> stun) = 0;
  virtual void connect(ConnectionId id, const std::string& answer) = 0;
  virtual void send(ConnectionId id, ByteView message) = 0;
  // To another browser, as the payload of an RTP packet, which no window holds back. False if it cannot now.
  virtual bool send_rtp(ConnectionId /*id*/, ByteView /*message*/) { return false; }
  virtual void close(ConnectionId id) = 0;
  [[nodiscard]] virtual std::size_t buffered(ConnectionId id) const = 0;
};

// What a browser has in place of a UDP socket: a data channel for each address that it talks to. The first
// datagram opens one, and one that falls idle is closed, so the viewer above knows nothing of them.
//
// A native host is simply dialed. Another browser is *called* by way of the host that named it:
//
//   caller                 introducer                 callee
//     | -- pass on: call ----> | -- passed on: call ---> |     each holds the sender's Endpoint
//     | <- passed on: reply -- | <- pass on: reply ----- |
//     | <========== ICE, DTLS and SCTP, directly ======> |
class Switchboard {
 public:
  // `expects_calls`: it keeps connections ready for them. Through a tunnel there are none.
  Switchboard(Connections& connections, std::vector<Address> trackers, bool expects_calls);

  // The shard that the viewer has been referred to. It counts as a tracker.
  void set_shard(const std::optional<Address>& shard) { shard_ = shard; }

  // Without an introducer, a datagram for a browser goes only over a channel that is there already. Of
  // `about`, only `omitted` and `coded` are used.
  void send(Instant now, const Address& to, ByteView datagram, const std::optional<Address>& introducer,
            const Transmit& about = {});
  // Whether to send by RTP where that works. It is off until this is called.
  void allow_rtp(bool allowed) { allows_rtp_ = allowed; }
  // The sender, if the message is a datagram for the viewer.
  [[nodiscard]] std::optional<Address> handle_message(Instant now, ConnectionId id, ByteView message);
  void handle_offer(Instant now, ConnectionId id, std::string_view sdp);
  // The host at its other end, unless it was open before.
  std::optional<Address> handle_open(Instant now, ConnectionId id);
  void handle_close(ConnectionId id);
  // What waits in the channels' buffers now, and which are bypassed. It is valid until the next call.
  [[nodiscard]] std::span<const HeldBack> held_back();
  // Of the open channels to browsers.
  struct LinkCount {
    int all = 0;
    int by_rtp = 0;  // Outward.
  };
  [[nodiscard]] LinkCount browser_links() const;
  // False behind a symmetric NAT: no channel to a browser has opened, and either several have answered a
  // call, or two trackers see one connection at different ports.
  [[nodiscard]] bool reaches_browsers() const { return reached_browser_ || unreached_ < kUnreachedLimit; }
  // Pings a host, unless it just has. Returns when that host was last heard.
  Instant probe(Instant now, const Address& host);
  // Call it at least every 50 ms.
  void tick(Instant now);

 private:
  static constexpr int kUnreachedLimit = 3;

  struct Channel {
    ConnectionId id{};
    Address address;
    bool open = false;
    bool drained = true;  // Its buffer was empty, and nothing has been sent since.
    Instant created;
    Instant used;   // By a datagram, either way.
    Instant heard;  // Anything.
    Instant unanswered_since = kNever;
    Duration answer_time{};
    Instant repeat_at = kLongAgo;  // The call, or the ping.
    Bytes waiting;                 // The newest datagram from before it opened.
    TokenBucket signals;
    std::size_t credit = 0;  // Bytes that have come on it, and have not yet paid for a call.
    bool paid = false;       // We have sent it as many.
    bool doubted = false;    // As a STUN server.
    // Toward a browser.
    FastPath rtp;
    Address introducer;
    Address stun;  // Who has told us our address.
    std::optional<Endpoint> ours;
    std::optional<Endpoint> theirs;
    Instant overdue = kNever;  // Both endpoints are known, so it should be open by then.
  };

  // A connection that finds its public address before any call needs it. That saves each side a round trip.
  struct Spare {
    ConnectionId id{};
    Instant created;
    Address stun;
    std::optional<Endpoint> ours;
  };

  void keep_spares(Instant now, std::size_t count);
  void add_spare(Instant now, std::span<const Address> stun);
  Channel* add(Instant now, const Address& address, const Address& introducer, const Address& payer);
  void handle_signal(Instant now, Channel& from, ByteView message);
  void handle_call(Instant now, Channel& introducer, const rtc::Envelope& envelope);
  void connect(Instant now, Channel& channel);
  [[nodiscard]] Address stun_server(Instant now) const;
  void doubt(const Address& stun);
  void pass_on(const rtc::Errand& errand);
  void describe_ourselves(Instant now, Channel& channel);
  void repeat(Instant now, Channel& channel);
  void ping(Instant now, Channel& channel);
  void tend_rtp(Instant now, Channel& channel);
  void handle_rtp_signal(Channel& from, rtc::Signal signal);
  void send_on(Channel& channel, ByteView message);
  void send_if_open(const Address& to, ByteView message);
  void close(const Channel& channel);
  [[nodiscard]] bool is_over(Instant now, const Channel& channel) const;
  [[nodiscard]] bool is_worth_calling() const;
  [[nodiscard]] bool is_tracker(const Address& address) const;
  [[nodiscard]] Channel* find(const Address& address);
  [[nodiscard]] Channel* find(ConnectionId id);

  Connections& connections_;
  std::vector<Address> trackers_;
  std::optional<Address> shard_;
  bool expects_calls_;
  bool allows_rtp_ = false;
  std::list<Channel> channels_;
  std::vector<Channel*> undrained_;
  std::vector<HeldBack> held_back_;  // Those that are bypassed come first.
  std::size_t bypassed_ = 0;
  std::vector<Spare> spares_;  // Oldest first.
  bool tested_nat_ = false;
  std::int32_t created_ = 0;
  int unreached_ = 0;
  bool reached_browser_ = false;
  TokenBucket dials_;
  FairRate answers_;
  FairTable<ConnectionId> places_;  // Of all channels but the trackers'.
};

}  // namespace mixcast::browser
