#include "lab/sim/webrtc/basic_tab.h"

#include <charconv>

namespace mixcast::lab::webrtc {

constexpr Duration kTick = 20ms;

bool BasicTab::Gathering::note(const Address& server, const Address& seen_as) {
  if (std::erase(stun, server) == 0) return false;
  if (std::ranges::count(seen, seen_as) == 0) seen.push_back(seen_as);
  return stun.empty();
}

void BasicTab::handle_wakeup(Instant now) {
  now_ = now;
  const bool is_held = now < held_until_;
  if (!is_held) {
    for (auto& [id, message] : std::exchange(unread_, {})) read(id, message);
    if (now >= viewer_.next_wakeup()) viewer_.handle_wakeup(now);
  }
  if (now < next_tick_) return;
  next_tick_ = now + kTick;
  if (is_held) return tick();
  switchboard_.tick(now);
  edge_watch_.tick(now, viewer_, switchboard_);
  viewer_.set_reaches_browsers(switchboard_.reaches_browsers() && !secluded_);
  tick();
}

std::optional<Transmit> BasicTab::poll_transmit(Instant now, ByteSpan buffer) {
  now_ = now;
  switchboard_.set_shard(viewer_.trackers().shard());
  while (outbox_.empty()) {
    if (now < held_until_) return std::nullopt;
    viewer_.set_held_back(switchboard_.held_back());
    const auto transmit = viewer_.poll_transmit(now, buffer);
    if (!transmit && (!viewer_.finished() || !any_connection())) return std::nullopt;
    if (!transmit) switchboard_.handle_close(*any_connection());
    if (!transmit || (secluded_ && transmit->to.browser)) continue;
    const ByteView datagram = buffer.first(transmit->size);
    sending_ = *transmit;
    switchboard_.send(now, transmit->to, datagram, viewer_.introducers().of(transmit->to, datagram),
                      *transmit);
    sending_ = {};
  }
  return outbox_.take(buffer);
}

// The user name is the connection's number, and the password makes the two ends differ.
void BasicTab::offer(Id id, const Gathering& gathering) {
  const Address first = gathering.seen.empty() ? Address::v4(0, 0) : gathering.seen.front();
  std::string sdp = fmt::format("a=ice-ufrag:{}\na=ice-pwd:{:024}\na=fingerprint:sha-256 {:095}\n",
                                static_cast<int>(id), first.v4_ip() + (std::uint64_t{first.port} << 32), 0);
  for (const Address& seen : gathering.seen) {
    std::string candidate = seen.to_string();
    candidate[candidate.find(':')] = ' ';
    sdp += fmt::format("a=candidate:1 1 udp 1 {} typ srflx\n", candidate);
  }
  switchboard_.handle_offer(now_, id, sdp);
}

std::optional<BasicTab::Answer> BasicTab::read_answer(const std::string& sdp) {
  const auto theirs = browser::Endpoint::from_offer(sdp);
  if (!theirs || theirs->candidates.empty()) return std::nullopt;
  const auto& [host, port] = theirs->candidates.front();
  const auto address = Address::parse(host + ":" + port);
  std::uint32_t connection = 0;
  const char* const end = theirs->user.data() + theirs->user.size();
  // A real browser's call goes unanswered: its user name is no number, and its address may be a name.
  if (!address || std::from_chars(theirs->user.data(), end, connection).ptr != end) return std::nullopt;
  return Answer{{*address, static_cast<std::uint16_t>(connection)},
                sdp.find("setup:passive") != std::string::npos};
}

void BasicTab::note_open(Id id) {
  heard_ = now_;
  if (const auto to = switchboard_.handle_open(now_, id)) viewer_.note_channel_open(now_, *to);
}

void BasicTab::deliver(Id id, ByteSpan message) {
  if (message.empty()) return;
  if (now_ >= held_until_ && unread_.empty()) return read(id, message);
  unread_.emplace_back(id, Bytes(message.begin(), message.end()));
}

void BasicTab::read(Id id, ByteSpan message) {
  heard_ = now_;
  // A worker has no stamps from the kernel.
  if (const auto from = switchboard_.handle_message(now_, id, message))
    viewer_.handle_datagram(now_, {.from = *from, .bytes = message, .arrived = now_});
}

}  // namespace mixcast::lab::webrtc
