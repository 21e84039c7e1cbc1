#include "protocol/webrtc/gateway.h"

#include <utility>

#include "protocol/webrtc/signals.h"
#include "protocol/webrtc/stun.h"

namespace mixcast::rtc {
namespace {

// Well inside the 200 ms for which SCTP may hold an acknowledgement.
constexpr Duration kTick = 40ms;
constexpr Duration kSweepInterval = 1s;
constexpr Duration kHandshakeLimit = 5s;
// Browsers test their path at least every 6 s (RFC 7675).
constexpr Duration kSilenceLimit = 15s;
constexpr Duration kCookieEpoch = 16s;
constexpr std::size_t kMaxOutbox = 4096;

// A handshake takes about 0.3 ms. So they take at most 1% of a viewer's core, and half of a server's.
int handshakes_per_second(int max_channels) { return std::clamp(max_channels / 2, 30, 1500); }
// A few for each handshake, and for browsers that ask for their address before they call each other.
int replies_per_second(int max_channels) {
  return 8 * handshakes_per_second(max_channels) + max_channels / 4;
}
// A joiner is a stranger for about six round trips. This is room for 1,500 a second that are 200 ms away.
int most_strangers(int max_channels) { return std::min(max_channels / 2, 2048); }
// Each holds up to 88 kB, so the places beyond the first 384 are only for sites that have few.
constexpr std::size_t kStrangersOfAnySite = 384;
constexpr std::size_t kFewStrangers = 24;
// Room for a carrier's address.
constexpr std::size_t kMostMembersPerSite = 1000;
// Channels that hold parts of a message, up to 8 kB each. An honest browser sends those back to back.
constexpr std::size_t kMostReassembling = 1024;
// Of a channel's checks, so many are answered whatever others send.
constexpr double kChecksPerSecond = 5;
// And so many of a member's lookups of its own address. Each connection that it has to another browser
// repeats one every 10 s, from a port of its own.
constexpr double kLookupsPerSecond = 5;

// Searches for the channel that a record from a new port belongs to. Each may look at all of a site's.
constexpr double kMovesPerSecond = 200;
constexpr int kMostTries = 32;  // Of keys, in one search.

Address marked(Address address, bool browser) {
  address.browser = browser;
  return address;
}

}  // namespace

Gateway::Gateway(Node& node, const Crypto& crypto, int max_channels, const Seed& seed, Audience audience)
    : node_(node),
      crypto_(crypto),
      cookie_key_(crypto.derive(seed, "DTLS cookies")),
      audience_(std::move(audience)),
      replies_(replies_per_second(max_channels)),
      handshakes_(handshakes_per_second(max_channels)),
      moves_(kMovesPerSecond),
      // With room for all, so that no iterator is invalidated by a newcomer.
      channels_(max_channels + 1, AddressHash{derive_random(crypto, seed, "channels").next()}),
      households_(max_channels, channels_.hash_function()),
      strangers_(most_strangers(max_channels)),
      members_(max_channels - most_strangers(max_channels)),
      reassembling_(kMostReassembling) {}

void Gateway::handle_datagram(Instant now, const Datagram& datagram) {
  const bool stun = is_stun(datagram.bytes);
  if (!stun && !is_dtls(datagram.bytes)) return node_.handle_datagram(now, datagram);
  auto channel = channel_at(datagram.from);
  if (channel == channels_.end()) channel = follow_move(now, datagram);
  const bool known = channel != channels_.end();
  payer_ = {now, datagram.from, known};
  if (stun) return handle_stun(now, datagram);
  // A new connection may come from the port of one that ended without a word.
  if (is_client_hello(datagram.bytes) && (!known || channel->second.dtls.established())) {
    handle_hello(now, datagram);
  } else if (known) {
    handle_record(now, datagram, channel);
  }
}

Gateway::Channels::iterator Gateway::channel_at(const Address& wire) {
  const auto moved = moved_.find(wire);
  const auto found = channels_.find(moved != moved_.end() ? moved->second : wire);
  return found != channels_.end() && found->second.wire == wire ? found : channels_.end();
}

// A NAT may give a connection a new port. The browser cannot tell, since any port passes ICE's checks. So a
// member's channel follows its newest record, but never to another host, at which a forger could aim it.
Gateway::Channels::iterator Gateway::follow_move(Instant now, const Datagram& datagram) {
  const Address& to = datagram.from;
  if (datagram.bytes[0] != Records::kApplicationData || !households_.contains({to.ip}) ||
      !moves_.take(now, to))
    return channels_.end();
  int tries = kMostTries;
  const auto name = members_.next_to_go_at(to, [&](const Address& each) {
    const DtlsSession& dtls = channels_.at(each).dtls;
    return each.ip == to.ip && dtls.may_come_next(datagram.bytes) && tries-- > 0 &&
           dtls.is_authentic(datagram.bytes);
  });
  if (!name) return channels_.end();
  const auto channel = channels_.find(*name);
  moved_.erase(std::exchange(channel->second.wire, to));
  if (to != *name) moved_.emplace(to, *name);
  return channel;
}

void Gateway::handle_wakeup(Instant now) {
  if (paid_ && now >= paid_->next_release()) paid_->release(now, outbox_);
  if (now >= next_tick_) tick(now);
  if (now >= node_.next_wakeup()) node_.handle_wakeup(now);
}

std::optional<Transmit> Gateway::poll_transmit(Instant now, ByteSpan buffer) {
  while (outbox_.empty()) {
    if (const std::int64_t bytes = std::exchange(overhead_, 0); bytes > 0) node_.note_overhead(now, bytes);
    if (const auto transmit = node_.poll_transmit(now, buffer)) {
      if (!transmit->to.browser) return transmit;
      overhead_ -= static_cast<std::int64_t>(transmit->size) + transmit->to.header_bytes();
      if (const auto wrapped = wrap_for_member(*transmit, buffer)) return wrapped;
      take_in(now, transmit->to, buffer.first(transmit->size));
      payer_.reset();
      send_message(transmit->to, buffer.first(transmit->size));
    } else if (urgent_acks_.empty()) {
      return std::nullopt;
    } else {
      for (const Address& address : std::exchange(urgent_acks_, {})) acknowledge(now, address);
    }
  }
  const auto [to, bytes] = std::move(outbox_.front());
  outbox_.pop_front();
  copy_bytes(bytes, buffer);
  overhead_ += std::ssize(bytes) + to.header_bytes();
  return Transmit{.to = to, .size = bytes.size()};
}

// The way of nearly all video: a message that fits one packet goes back into its buffer, past the outbox.
std::optional<Transmit> Gateway::wrap_for_member(const Transmit& message, ByteSpan buffer) {
  const Address name = marked(message.to, false);
  if (last_receiver_ == nullptr || last_receiver_->first != name) {
    const auto found = channels_.find(name);
    last_receiver_ = found != channels_.end() ? &*found : nullptr;
  }
  if (last_receiver_ == nullptr || last_receiver_->second.stranger) return std::nullopt;
  Channel& channel = last_receiver_->second;
  if (!Sctp::takes_one_packet(message.size)) return std::nullopt;
  std::size_t size = 0;
  const auto seal = [&](ByteView packet) { size = channel.dtls.seal(packet, buffer); };
  channel.sctp.send_message(buffer.first(message.size), std::ref(seal));
  if (size == 0) return std::nullopt;
  overhead_ += static_cast<std::int64_t>(size) + channel.wire.header_bytes();
  return Transmit{.to = channel.wire, .size = size};
}

// A bare request is shorter than its answer, so only those get one whose site has proved itself.
void Gateway::handle_stun(Instant now, const Datagram& datagram) {
  const auto request = parse_binding_request(datagram.bytes);
  if (!request) return;
  const auto channel = channel_at(datagram.from);
  const bool known = channel != channels_.end();
  if (known && channel->second.dtls.established()) channel->second.expires = now + kSilenceLimit;
  const Bytes reply = binding_reply(*request, datagram.from);
  // Anyone can forge these, so only those within a channel's or a member's allowance count as proven.
  payer_->proven =
      known ? channel->second.checks.take(now, 1, kChecksPerSecond) : take_lookup(now, datagram.from);
  if (payer_->proven) return wire_to(datagram.from)(reply);
  const bool proven =
      datagram.from.is_loopback() || members_.held_by(datagram.from) + strangers_.held_by(datagram.from) > 0;
  if (reply.size() > datagram.bytes.size() && !proven) return;
  if (replies_.take(now, datagram.from)) wire_to(datagram.from)(reply);
}

bool Gateway::take_lookup(Instant now, const Address& from) {
  const auto found = households_.find({from.ip});
  return found != households_.end() &&
         found->second.lookups.take(now, 1, kLookupsPerSecond * found->second.members);
}

void Gateway::handle_hello(Instant now, const Datagram& datagram) {
  if (!replies_.take(now, datagram.from)) return;
  if (!listener_) listener_.emplace();
  // The last epoch's is good too, since a caller takes a second challenge for a repeat of the first.
  const std::array cookies{cookie_for(now, datagram.from), cookie_for(now - kCookieEpoch, datagram.from)};
  auto session = listener_->listen(datagram.bytes, cookies, [&](ByteView challenge) {
    if (challenge.size() <= datagram.bytes.size()) wire_to(datagram.from)(challenge);
  });
  if (!session) return;
  payer_->proven = true;
  if (const auto old = channel_at(datagram.from); old != channels_.end()) close(old);
  if (const auto namesake = channels_.find(datagram.from); namesake != channels_.end()) close(namesake);
  if (!admit(now, datagram.from)) return;
  const auto channel = channels_.emplace(
      datagram.from, Channel{std::move(*session), datagram.from, now, now + kHandshakeLimit});
  handle_record(now, {.from = datagram.from, .arrived = datagram.arrived}, channel.first);
}

void Gateway::handle_record(Instant now, const Datagram& datagram, Channels::iterator found) {
  const Address& name = found->first;
  Channel& channel = found->second;
  const int unacknowledged = channel.sctp.unacknowledged();
  channel.dtls.receive(datagram.bytes, wire_to(channel.wire), [&](ByteSpan packet) {
    channel.expires = now + kSilenceLimit;
    channel.sctp.handle_packet(packet, records_of(*found), [&](ByteSpan message) {
      handle_message(now, {marked(name, true), message, datagram.arrived}, channel);
    });
  });
  if (channel.dtls.ended() || channel.sctp.ended()) return close(found);
  note_fragments(name, channel.sctp);
  // Every second packet, as SCTP asks, unless an answer takes the acknowledgement along.
  if (unacknowledged < 2 && channel.sctp.unacknowledged() >= 2) urgent_acks_.push_back(name);
  if (channel.sctp.unacknowledged() > 0 || !channel.dtls.established()) {
    unsettled_.insert(name);
    next_tick_ = std::min(next_tick_, now + kTick);
  }
}

void Gateway::handle_message(Instant now, const Datagram& message, Channel& channel) {
  if (!is_signal(message.bytes)) return node_.handle_datagram(now, message);
  if (!channel.signals.take(now, 1, kSignalsPerSecond)) return;
  const auto errand = serve_signal(message.from, message.bytes);
  if (!errand || (channel.stranger && errand->to != message.from)) return;
  const auto callee = channels_.find(marked(errand->to, false));
  if (errand->to == message.from || (callee != channels_.end() && !callee->second.stranger))
    return send_message(errand->to, errand->message);
  node_.forward(now, errand->to, errand->message);
}

void Gateway::note_fragments(const Address& address, const Sctp& sctp) {
  reassembling_.remove(address);
  if (!sctp.has_fragments()) return;
  if (const auto evicted = reassembling_.add(address, address)) channels_.at(*evicted).sctp.drop_fragments();
}

// In a crowd of equals the handshakes under way are left to finish. But a stranger that has had its time
// gives way to anyone.
bool Gateway::admit(Instant now, const Address& caller) {
  const std::size_t held = strangers_.held_by(caller);
  const bool crowded =
      strangers_.size() >= kStrangersOfAnySite && std::max(held + 1, strangers_.most_held()) > kFewStrangers;
  const auto in_the_way =
      crowded || strangers_.is_full() ? channels_.find(*strangers_.next_to_go()) : channels_.end();
  const bool has_room = in_the_way == channels_.end() || strangers_.most_held() > held + 1 ||
                        now - in_the_way->second.opened > kHandshakeLimit;
  if (!has_room || !handshakes_.take(now, caller)) return false;
  if (in_the_way != channels_.end()) close(in_the_way);
  std::ignore = strangers_.add(caller, caller);
  return true;
}

// What the node sends to a stranger shows whether it has taken it in.
void Gateway::take_in(Instant now, const Address& browser, ByteView message) {
  const Address address = marked(browser, false);
  if (!strangers_.contains(address) || !(is_link_datagram(message) || (audience_ && audience_(now, browser))))
    return;
  if (members_.held_by(address) >= kMostMembersPerSite || !members_.has_room_for(address)) return;
  strangers_.remove(address);
  channels_.at(address).stranger = false;
  ++households_[{address.ip}].members;
  if (const auto evicted = members_.add(address, address)) close(channels_.find(*evicted));
}

Tag Gateway::cookie_for(Instant now, const Address& caller) const {
  std::array<std::uint8_t, 32> buffer;
  Writer out{buffer};
  out.address(caller);
  out.u64(now.time_since_epoch() / kCookieEpoch);
  return crypto_.mac(cookie_key_, out.written());
}

void Gateway::send_message(Address to, ByteView message) {
  const auto channel = channels_.find(marked(to, false));
  if (channel != channels_.end()) channel->second.sctp.send_message(message, records_of(*channel));
}

void Gateway::acknowledge(Instant now, const Address& address) {
  payer_ = {now, address};
  const auto channel = channels_.find(address);
  if (channel != channels_.end()) channel->second.sctp.acknowledge(records_of(*channel));
}

void Gateway::tick(Instant now) {
  std::erase_if(unsettled_, [&](const Address& address) {
    DtlsSession& dtls = channels_.at(address).dtls;
    payer_ = {now, address};
    dtls.established() ? acknowledge(now, address) : dtls.resend(wire_to(address));
    return dtls.established();
  });
  if (now >= next_sweep_) {
    next_sweep_ = now + kSweepInterval;
    for (auto next = channels_.begin(); next != channels_.end();) {
      if (const auto channel = next++; now >= channel->second.expires) close(channel);
    }
  }
  next_tick_ = !unsettled_.empty() ? now + kTick : channels_.empty() ? kNever : next_sweep_;
}

void Gateway::close(Channels::iterator channel) {
  (channel->second.stranger ? strangers_ : members_).remove(channel->first);
  if (const Address ip{channel->first.ip}; !channel->second.stranger && --households_[ip].members == 0)
    households_.erase(ip);
  reassembling_.remove(channel->first);
  unsettled_.erase(channel->first);
  moved_.erase(channel->second.wire);
  last_receiver_ = nullptr;
  channels_.erase(channel);
}

DatagramSink Gateway::wire_to(const Address& address) {
  return [this, &address](ByteView datagram) {
    if (outbox_.size() >= kMaxOutbox || datagram.size() > kMaxDatagram) return;
    if (paid_ && payer_) return paid_->send(*payer_, address, datagram, outbox_);
    outbox_.emplace_back(address, Bytes{datagram.begin(), datagram.end()});
  };
}

Sctp::Send Gateway::records_of(Channels::value_type& channel) {
  return
      [this, &channel](ByteView packet) { channel.second.dtls.write(packet, wire_to(channel.second.wire)); };
}

}  // namespace mixcast::rtc
