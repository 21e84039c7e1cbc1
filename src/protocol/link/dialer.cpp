#include "protocol/link/dialer.h"

#include <utility>

#include "protocol/link/timing.h"

namespace mixcast::linking {
namespace {

// In all, not at a time: others suggest addresses, and could otherwise keep us dialing for ever.
constexpr int kMaxAddressesPerPeer = 3;
// At an address that only a punch has named. Together they are less than three times its size.
constexpr int kKnocksPerPunch = 2;

}  // namespace

Dialer::Dialer(const Crypto& crypto, const Seed& seed, bool in_browser, Noise& noise, Table& table,
               Outbox& outbox)
    : crypto_(crypto),
      in_browser_(in_browser),
      token_key_(crypto.derive(seed, "link tokens")),
      noise_(noise),
      table_(table),
      outbox_(outbox) {}

template <typename Predicate>
void Dialer::end_if(Predicate is_over) {
  std::erase_if(dials_, [&](const Dial& dial) {
    if (!is_over(dial)) return false;
    if (dial.step != Step::kProbe) table_.release(dial.route);  // Otherwise it is the link's by now.
    return true;
  });
  if (dials_.empty()) dials_.shrink_to_fit();
}

void Dialer::dial(Instant now, const Contact& peer, int knocks) {
  if (table_.is_linked(peer.id) || std::ranges::count(dials_, peer, &Dial::peer) > 0) return;
  const auto sibling = std::ranges::find(dials_, peer.id, [](const Dial& dial) { return dial.peer.id; });
  const int tried = sibling == dials_.end() ? 0 : sibling->addresses_tried;
  const auto route = tried < kMaxAddressesPerPeer ? table_.reserve(now, peer) : std::nullopt;
  if (!route) return;
  dials_.push_back({.peer = peer, .route = *route, .token = next_token(), .knocks_left = knocks});
  for (Dial& dial : dials_) {
    if (dial.peer.id == peer.id) dial.addresses_tried = tried + 1;
  }
  begin(now, dials_.back(), Step::kKnock);
}

void Dialer::skip_knock(Instant now, const Address& callee) {
  for (Dial& dial : dials_) {
    if (dial.step == Step::kKnock && dial.peer.address == callee) greet(now, dial);
  }
}

void Dialer::cancel(int slot) {
  end_if([&](const Dial& dial) { return dial.route.slot == slot; });
}

bool Dialer::is_dialing(PeerId peer) const {
  return std::ranges::any_of(dials_, [&](const Dial& dial) { return dial.peer.id == peer; });
}

bool Dialer::expects(const Address& from, Token token) const {
  const auto dial = std::ranges::find(dials_, token, &Dial::token);
  return dial != dials_.end() && dial->peer.address == from;
}

void Dialer::handle_challenge(Instant now, const Challenge& challenge) {
  Dial& dial = *std::ranges::find(dials_, challenge.token, &Dial::token);
  if (dial.step != Step::kKnock) return;
  dial.cookie = challenge.cookie;
  greet(now, dial);
}

std::optional<Opening> Dialer::handle_welcome(Instant now, const Welcome& welcome) {
  Dial& dial = *std::ranges::find(dials_, welcome.token, &Dial::token);
  if (dial.step != Step::kHello) return std::nullopt;
  const auto keys = noise_.finish(dial.offer, welcome.reply, dial.peer.id);
  if (!keys) {
    end_if([&](const Dial& other) { return other.token == welcome.token; });
    return std::nullopt;
  }
  const Opening opening{.slot = dial.route.slot, .round_trip = now - dial.step_began};
  table_.open(dial.route, dial.peer, Session{*keys, in_browser_ && dial.peer.address.browser}).awaits_peer =
      true;
  begin(now, dial, Step::kProbe);
  end_if([&](const Dial& other) { return other.route.slot == opening.slot && other.token != welcome.token; });
  return opening;
}

// Anyone can forge a punch, so it may only speed up a knock, or add a port of the host that we are dialing
// anyway.
void Dialer::handle_punch(Instant now, const Address& from, const Punch& punch) {
  const auto knocking = std::ranges::find_if(dials_, [&](const Dial& dial) {
    return dial.step == Step::kKnock && dial.peer.id == punch.sender && dial.peer.address.ip == from.ip;
  });
  if (knocking == dials_.end()) return;
  if (knocking->peer.address != from) {
    dial(now, {.address = from, .id = punch.sender}, kKnocksPerPunch);
  } else if (!std::exchange(knocking->punched, true)) {
    send(now, *knocking);
  }
}

void Dialer::handle_wakeup(Instant now) {
  end_if([&](const Dial& dial) { return now >= expiry_of(dial); });
  for (Dial& dial : dials_) {
    if (now >= dial.resend_at) send(now, dial);
  }
}

Instant Dialer::next_wakeup() const {
  Instant next = kNever;
  for (const Dial& dial : dials_) next = std::min({next, dial.resend_at, expiry_of(dial)});
  return next;
}

void Dialer::greet(Instant now, Dial& dial) {
  dial.offer = noise_.offer(dial.route);
  begin(now, dial, Step::kHello);
}

void Dialer::begin(Instant now, Dial& dial, Step step) {
  dial.step = step;
  dial.step_began = now;
  send(now, dial);
}

void Dialer::send(Instant now, Dial& dial) {
  dial.resend_at = now + kResendInterval;
  switch (dial.step) {
    case Step::kKnock:
      if (dial.knocks_left-- > 0) outbox_.send(dial.peer.address, Knock{dial.token, dial.peer.id});
      return;
    case Step::kHello:
      return outbox_.send(dial.peer.address, Hello{dial.token, dial.cookie, dial.offer.greeting});
    case Step::kProbe:
      return outbox_.send(dial.peer.address, table_[dial.route.slot].session, Probe{});
  }
}

// A knock from or at a browser waits for a data channel, which takes five to nine round trips to open.
Instant Dialer::expiry_of(const Dial& dial) const {
  const bool waits = dial.step == Step::kKnock && (in_browser_ || dial.peer.address.browser);
  return dial.step_began + (waits ? 3 : 1) * kStepTimeout;
}

Token Dialer::next_token() {
  std::array<std::uint8_t, 8> count;
  Writer{count}.u64(tokens_++);
  const Tag tag = crypto_.mac(token_key_, count);
  return Token{Reader{tag}.u64()};
}

}  // namespace mixcast::linking
