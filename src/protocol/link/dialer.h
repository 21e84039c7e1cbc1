#pragma once

#include <climits>
#include <vector>

#include "protocol/link/noise.h"
#include "protocol/link/outbox.h"
#include "protocol/link/table.h"

namespace mixcast::linking {

// A handshake that has just become a link.
struct Opening {
  int slot = 0;
  Duration round_trip{};
};

// The calling side of handshakes. It alone resends; the other side only ever answers.
//
//   knock -> challenge,   hello -> welcome (the link opens here),   probe (and there) -> echo
class Dialer {
 public:
  Dialer(const Crypto& crypto, const Seed& seed, bool in_browser, Noise& noise, Table& table, Outbox& outbox);

  // Each address of a peer gets a dial of its own, so that a false one cannot spoil the true one.
  void dial(Instant now, const Contact& peer, int knocks = INT_MAX);
  void skip_knock(Instant now, const Address& callee);
  void cancel(int slot);
  [[nodiscard]] bool is_dialing(PeerId peer) const;

  // Whether a challenge or a welcome belongs to one of our dials. Only then may it be handled.
  [[nodiscard]] bool expects(const Address& from, Token token) const;
  void handle_challenge(Instant now, const Challenge& challenge);
  // Nothing if it is a repeat. A forged one ends its dial.
  [[nodiscard]] std::optional<Opening> handle_welcome(Instant now, const Welcome& welcome);
  void handle_punch(Instant now, const Address& from, const Punch& punch);

  void handle_wakeup(Instant now);
  [[nodiscard]] Instant next_wakeup() const;

 private:
  enum class Step { kKnock, kHello, kProbe };

  struct Dial {
    Contact peer;
    Route route;
    Token token{};
    Step step{};
    Instant step_began;
    Instant resend_at;
    int addresses_tried = 0;  // By all dials to this peer.
    int knocks_left = 0;
    bool punched = false;
    Cookie cookie{};
    Noise::Offer offer;
  };

  [[nodiscard]] Instant expiry_of(const Dial& dial) const;
  void greet(Instant now, Dial& dial);
  void begin(Instant now, Dial& dial, Step step);
  void send(Instant now, Dial& dial);
  template <typename Predicate>
  void end_if(Predicate is_over);
  [[nodiscard]] Token next_token();

  const Crypto& crypto_;
  bool in_browser_;
  Key token_key_;
  std::uint64_t tokens_ = 0;
  Noise& noise_;
  Table& table_;
  Outbox& outbox_;
  std::vector<Dial> dials_;
};

}  // namespace mixcast::linking
