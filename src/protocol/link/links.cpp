#include "protocol/link/links.h"

#include "base/amplification.h"
#include "protocol/link/site.h"
#include "protocol/link/timing.h"

namespace mixcast {
namespace {

// The cookie in a probe is tied to the peer, as the one in a challenge is to the dial.
linking::Token token_of(PeerId peer) { return linking::Token{static_cast<std::uint64_t>(peer)}; }

}  // namespace

Links::Links(const Crypto& crypto, const LinkConfig& config, const Seed& seed)
    : crypto_(crypto),
      table_(config.max_links, linking::most_per_site(config.max_links, config.serves_carriers)),
      outbox_(crypto, config.max_links),
      in_browser_(config.in_browser),
      noise_(crypto, config.channel, seed, config.secret),
      gate_(crypto, seed, config.max_links, table_.per_site()),
      dialer_(crypto, seed, config.in_browser, noise_, table_, outbox_),
      answerer_(config.in_browser, noise_, gate_, table_, outbox_),
      puncher_(noise_.self(), outbox_) {
  MIXCAST_CHECK(config.max_links <= linking::Route::kSlots);
}

void Links::dial(Instant now, const Contact& peer) {
  // A host in our LAN may be out of reach at its public address.
  if (peer.id == self() || (dialer_.is_dialing(peer.id) && !peer.address.is_private())) return;
  if (table_.is_full()) answerer_.make_room(now);
  dialer_.dial(now, peer);
  update_next_wakeup();
}

void Links::skip_knock(Instant now, const Address& callee) {
  dialer_.skip_knock(now, callee);
  update_next_wakeup();
}

void Links::punch(Instant now, const Contact& peer) {
  puncher_.punch(now, peer.address);
  update_next_wakeup();
}

bool Links::pay_for_dial(LinkId payer, const Address& to) {
  return pay(payer, to, linking::kKnocks, linking::Knock::kBytes);
}

bool Links::pay_for_punch(LinkId payer, const Address& to) {
  return pay(payer, to, linking::kPunches, linking::Punch::kBytes);
}

void Links::close(LinkId link) {
  if (table_[link].awaits_peer) end_dials(link);
  table_.close(link);
}

Transmit Links::seal(LinkId link, ByteSpan buffer, std::size_t plaintext_size, Rung rung) {
  Slot& slot = table_[link];
  const std::size_t size = kLinkHeaderBytes + plaintext_size + kLinkTagBytes;
  MIXCAST_CHECK(slot.open && size <= std::min(buffer.size(), kMaxDatagram));
  slot.session.seal(crypto_, linking::Content::kMessage, buffer.first(size), rung);
  return {.to = slot.peer.address, .size = size};
}

std::optional<LinkId> Links::poll_displaced() {
  const std::optional<LinkId> link = table_.displaced();
  if (link) answerer_.cancel(*link);  // Its peer could keep the slot by dialing again.
  return link;
}

std::optional<Welcomed> Links::poll_welcomed() {
  const linking::Answerer::Answer* answer = answerer_.take_new();
  return answer != nullptr ? std::optional{Welcomed{answer->route, answer->peer}} : std::nullopt;
}

std::optional<Transmit> Links::seal(const Welcomed& to, ByteSpan buffer, std::size_t plaintext_size,
                                    Rung rung) {
  linking::Answerer::Answer* answer = answerer_.find(to.route);
  if (answer == nullptr) return std::nullopt;
  const std::size_t size = kLinkHeaderBytes + plaintext_size + kLinkTagBytes;
  answer->session.seal(crypto_, linking::Content::kMessage, buffer.first(size), rung);
  return Transmit{.to = answer->peer.address, .size = size};
}

std::optional<LinkMessage> Links::handle_datagram(Instant now, const Datagram& datagram) {
  const auto header = linking::parse_header(datagram.bytes);
  const auto unsealed = header ? unseal(now, *header, datagram.bytes) : std::nullopt;
  if (!unsealed) {
    if (header || !handle_handshake(now, datagram)) ++dropped_;
    return std::nullopt;
  }
  const LinkId link = header->route.slot;
  Slot& slot = table_[link];
  slot.credit += kAmplification * (std::ssize(datagram.bytes) + datagram.from.header_bytes());
  if (slot.awaits_peer) end_dials(link);
  if (header->content == linking::Content::kProbe) {
    if (!handle_probe(now, datagram.from, link, unsealed->plaintext)) ++dropped_;
    return std::nullopt;
  }
  if (datagram.from != slot.peer.address && unsealed->newest) probe_new_address(now, datagram.from, slot);
  return LinkMessage{
      .link = link, .counter = unsealed->counter, .plaintext = unsealed->plaintext, .rung = header->rung};
}

void Links::handle_wakeup(Instant now) {
  if (now < next_wakeup_) return;
  dialer_.handle_wakeup(now);
  answerer_.handle_wakeup(now);
  puncher_.handle_wakeup(now);
  update_next_wakeup();
}

bool Links::handle_handshake(Instant now, const Datagram& datagram) {
  const auto handshake = linking::parse_handshake(datagram.bytes);
  if (!handshake) return false;
  const bool used =
      std::visit([&](const auto& body) { return handle(now, datagram.from, body); }, *handshake);
  update_next_wakeup();
  return used;
}

bool Links::handle(Instant now, const Address& from, const linking::Knock& knock) {
  if (knock.callee != self() || !gate_.admit_reply(now, from)) return false;
  outbox_.send(from, linking::Challenge{knock.token, gate_.cookie(now, from, knock.token)});
  return true;
}

bool Links::handle(Instant now, const Address& from, const linking::Challenge& challenge) {
  if (!dialer_.expects(from, challenge.token)) return false;
  dialer_.handle_challenge(now, challenge);
  return true;
}

bool Links::handle(Instant now, const Address& from, const linking::Hello& hello) {
  if (!from.browser && !gate_.honors(now, from, hello.token, hello.cookie)) return false;
  const Contact caller{.address = from, .id = noise_.claimed_sender(hello.greeting)};
  if (caller.id == self()) return false;
  if (!prevails_over(caller.id) || !dialer_.is_dialing(caller.id))
    return answerer_.handle_hello(now, caller, hello);
  dialer_.dial(now, caller);  // The address that we have may be a dead end. This one is not.
  return true;
}

bool Links::handle(Instant now, const Address& from, const linking::Welcome& welcome) {
  if (!dialer_.expects(from, welcome.token)) return false;
  const auto opening = dialer_.handle_welcome(now, welcome);
  if (!opening) return false;
  const Contact& callee = peer(opening->slot);
  if (prevails_over(callee.id)) answerer_.cancel(opening->slot);
  opened_ = {.link = opening->slot, .peer = callee, .round_trip = opening->round_trip};
  return true;
}

bool Links::handle(Instant now, const Address& from, const linking::Punch& punch) {
  dialer_.handle_punch(now, from, punch);
  return true;
}

// A link moves only to an address that has returned our cookie. Otherwise a peer could forge its source
// address and aim the stream at a stranger.
bool Links::handle_probe(Instant now, const Address& from, LinkId link, ByteView plaintext) {
  Slot& slot = table_[link];
  const auto probe = linking::parse_probe(plaintext);
  if (!probe) return false;
  if (!probe->echo) {
    if (!gate_.admit_reply(now, from)) return false;
    outbox_.send(from, slot.session, {.echo = true, .cookie = probe->cookie});
  } else if (from != slot.peer.address) {
    return gate_.honors(now, from, token_of(slot.peer.id), probe->cookie) && table_.move(link, from);
  }
  return true;
}

std::optional<linking::Unsealed> Links::unseal(Instant now, const linking::Header& header,
                                               ByteSpan datagram) {
  if (datagram.size() > kMaxDatagram) return std::nullopt;
  Slot* slot = table_.find(header.route);
  return slot ? slot->session.unseal(crypto_, header, datagram) : unseal_first(now, header, datagram);
}

// The first datagram under the keys of an answer proves who dialed, and opens the link.
std::optional<linking::Unsealed> Links::unseal_first(Instant now, const linking::Header& header,
                                                     ByteSpan datagram) {
  linking::Answerer::Answer* answer = answerer_.find(header.route);
  const auto unsealed = answer ? answer->session.unseal(crypto_, header, datagram) : std::nullopt;
  if (!unsealed) return std::nullopt;
  opened_ = {.link = header.route.slot, .peer = answer->peer, .round_trip = now - answer->sent};
  answerer_.confirm(header.route);
  end_dials(header.route.slot);
  return unsealed;
}

void Links::probe_new_address(Instant now, const Address& address, Slot& slot) {
  if (now < slot.next_probe) return;
  slot.next_probe = now + linking::kResendInterval;
  outbox_.send(address, slot.session, {.cookie = gate_.cookie(now, address, token_of(slot.peer.id))});
}

// A browser is sent nothing unless it has agreed to a channel.
bool Links::pay(LinkId payer, const Address& to, int datagrams, int bytes_each) {
  const int price = to.browser    ? 0
                    : in_browser_ ? kIceCheckBytes
                                  : datagrams * (bytes_each + to.header_bytes());
  std::int64_t& credit = table_[payer].credit;
  if (credit < price) return false;
  credit -= price;
  return true;
}

void Links::end_dials(LinkId link) {
  table_[link].awaits_peer = false;
  dialer_.cancel(link);
  update_next_wakeup();
}

void Links::update_next_wakeup() {
  next_wakeup_ = std::min({dialer_.next_wakeup(), answerer_.next_wakeup(), puncher_.next_wakeup()});
}

}  // namespace mixcast
