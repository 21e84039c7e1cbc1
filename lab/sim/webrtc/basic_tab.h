#pragma once

#include "lab/sim/webrtc/packets.h"
#include "protocol/mesh/viewer.h"
#include "protocol/webrtc/switchboard.h"
#include "viewer/wasm/edge_watch.h"

namespace mixcast::lab::webrtc {

// A browser around a viewer. The Switchboard is the real one, so calls, their introducers and their limits
// are too. Below it, a subclass stands for Chromium's connections.
class BasicTab : public Node, protected browser::Connections {
 public:
  BasicTab(Viewer& viewer, const std::vector<Address>& trackers)
      : switchboard_(*this, trackers, true), viewer_(viewer) {}

  // As behind a symmetric NAT, once it has found that out.
  void seclude() { secluded_ = true; }

  // As Chromium can. Every tab receives it.
  void allow_rtp(bool allowed) { switchboard_.allow_rtp(allowed); }

  // Its worker stands still, and messages wait for it. Its connections go on.
  void hold_worker(Instant until) { held_until_ = until; }

  void handle_wakeup(Instant now) final;
  void handle_stop(Instant now) final { viewer_.handle_stop(now_ = now); }
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer) final;
  [[nodiscard]] Instant next_wakeup() const final {
    return std::min(unread_.empty() ? std::max(viewer_.next_wakeup(), held_until_) : held_until_, next_tick_);
  }
  [[nodiscard]] bool finished() const final { return viewer_.finished(); }

  // A simulated datagram lacks its media, so its size does not tell.
  void note_coded(Instant now) { edge_watch_.note_datagram(now, kMaxDatagram); }
  // When a channel last opened or brought a message.
  [[nodiscard]] Instant heard() const { return heard_; }
  [[nodiscard]] bool edge_is_lost(Instant now) const { return edge_watch_.is_lost(now); }

 protected:
  using Id = browser::ConnectionId;

  // Chromium's.
  static constexpr Duration kCreation = 20ms;
  static constexpr Duration kFirstChecks = 50ms;
  static constexpr Duration kResend = 250ms;
  static constexpr Duration kSctpResend = 1s;
  static constexpr Duration kCheckInterval = 2500ms;
  // The page's.
  static constexpr Duration kGatherLimit = 700ms;
  static constexpr std::size_t kMostBuffered = 64 * 1024;

  // A connection's search for its public addresses.
  struct Gathering {
    Instant began;
    std::vector<Address> stun;  // Those that have not answered yet.
    std::vector<Address> seen;  // By the others.

    // Whether that was the last answer.
    bool note(const Address& server, const Address& seen_as);
  };
  struct Answer {
    Route route;
    bool leads = false;  // We begin the handshakes.
  };

  // Every 20 ms.
  virtual void tick() = 0;
  [[nodiscard]] virtual std::optional<Id> any_connection() const = 0;

  void offer(Id id, const Gathering& gathering);
  [[nodiscard]] static std::optional<Answer> read_answer(const std::string& sdp);
  void note_open(Id id);
  void deliver(Id id, ByteSpan message);

  browser::Switchboard switchboard_;
  Outbox outbox_;
  Transmit sending_;  // What the viewer is handing over just now.
  Instant now_;

 private:
  void read(Id id, ByteSpan message);

  Viewer& viewer_;
  std::vector<std::pair<Id, Bytes>> unread_;
  Instant held_until_ = kLongAgo;
  EdgeWatch edge_watch_;
  Instant heard_ = kLongAgo;
  Instant next_tick_ = kLongAgo;
  bool secluded_ = false;
};

}  // namespace mixcast::lab::webrtc
