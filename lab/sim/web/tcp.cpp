#include "lab/sim/web/tcp.h"

#include <utility>

namespace mixcast::lab::web {
namespace {

enum Kind : std::uint8_t { kData, kAck, kReset };

constexpr std::size_t kHeaderBeyondUdp = 24;
constexpr std::size_t kMss = kMaxDatagram - kHeaderBeyondUdp;
constexpr Duration kFirstTimeout = 1s;
constexpr Duration kLeastTimeout = 200ms;
constexpr double kDecrease = 0.7;
constexpr int kPacketsPerAck = 2;
constexpr std::size_t kNamedInAck = 4;

}  // namespace

void Tcp::send(Instant now, Bytes content, std::size_t size) {
  MIXCAST_CHECK(!content.empty() && content.size() <= kMss);
  for (std::size_t left = std::max(size, content.size()); left > 0 && !closed_;) {
    const std::size_t part = std::min(left, kMss);
    left -= part;
    unacked_.push_back(
        {.content = std::exchange(content, {}), .size = part, .ends_message = left == 0, .queued = now});
  }
}

void Tcp::abort() {
  owes_reset_ = owes_reset_ || !closed_;
  closed_ = true;
}

bool Tcp::handle_packet(Instant now, Reader& packet) {
  const std::uint8_t kind = packet.u8();
  closed_ = closed_ || kind == kReset;
  if (!closed_) kind == kAck ? handle_ack(now, packet) : handle_data(packet);
  return !closed_ && kind != kAck;
}

// A timeout only probes. The window shrinks if the answer shows a loss, so a hiccup costs none, as with
// F-RTO.
void Tcp::tick(Instant now) {
  if (flight_.empty() || closed_) return;
  detect_losses(now);
  const Duration timeout = rtt_ ? *rtt_ + std::max(*rtt_, kLeastTimeout) : kFirstTimeout;
  if (flight_.empty() || now - progress_ < timeout * ((2 << timeouts_) - 1)) return;
  ++timeouts_;
  lost_.insert(first_unacked_);
  probe_due_ = true;
}

std::optional<Transmit> Tcp::poll_transmit(Instant now, ByteSpan buffer) {
  const bool acks = unacknowledged_ >= kPacketsPerAck;
  const bool has_room = static_cast<double>(flight_.size()) < window_ || probe_due_;
  window_limited_ = (window_limited_ && !flight_.empty()) || (has_data() && !has_room);
  if (closed_ ? !owes_reset_ : !acks && !(has_data() && has_room)) return std::nullopt;

  Writer out{buffer};
  out.u8(kTcp);
  out.u16(number_);
  Transmit transmit{.to = peer_, .omitted = kHeaderBeyondUdp};
  if (std::exchange(owes_reset_, false)) {
    out.u8(kReset);
  } else if (acks) {
    unacknowledged_ = 0;
    out.u8(kAck);
    out.u32(next_expected_);
    for (const std::uint32_t transmission : recent_) out.u32(transmission);
  } else {
    write_data(now, out, transmit);
  }
  transmit.size = out.size();
  transmit.omitted -= out.size();
  return transmit;
}

std::optional<Bytes> Tcp::poll_message() {
  if (messages_.empty()) return std::nullopt;
  Bytes message = std::move(messages_.front());
  messages_.pop_front();
  return message;
}

Duration Tcp::backlog(Instant now) const { return unacked_.empty() ? 0ms : now - unacked_.front().queued; }

void Tcp::handle_ack(Instant now, Reader& packet) {
  const std::uint32_t cumulative = packet.u32();
  while (packet.remaining() > 0) {
    const auto found = flight_.find(packet.u32());
    if (found == flight_.end()) continue;
    unacked_[found->second.sequence - first_unacked_].acked = true;
    newest_acked_ = std::max(newest_acked_, found->first);
    latest_rtt_ = now - found->second.sent;
    rtt_ = rtt_ ? *rtt_ + (latest_rtt_ - *rtt_) / 8 : latest_rtt_;
  }
  for (; first_unacked_ < next_unsent_ && (first_unacked_ < cumulative || unacked_.front().acked);
       ++first_unacked_)
    unacked_.pop_front();
  std::erase_if(lost_, [&](std::uint32_t sequence) { return is_acked(sequence); });
  const auto acked = static_cast<double>(
      std::erase_if(flight_, [&](const auto& each) { return is_acked(each.second.sequence); }));
  if (acked == 0) return;
  progress_ = now;
  timeouts_ = 0;
  if (window_limited_) window_ += window_ < threshold_ ? acked : acked / window_;
  detect_losses(now);
}

void Tcp::handle_data(Reader& packet) {
  if (recent_.size() == kNamedInAck) recent_.erase(recent_.begin());
  recent_.push_back(packet.u32());
  const std::uint32_t sequence = packet.u32();
  const bool ends_message = packet.u8() != 0;
  const ByteView content = packet.bytes(packet.remaining());
  unacknowledged_ += ends_message || sequence != next_expected_ || !arrived_.empty() ? kPacketsPerAck : 1;
  if (sequence >= next_expected_)
    arrived_[sequence] = {.content = {content.begin(), content.end()}, .ends_message = ends_message};
  for (; !arrived_.empty() && arrived_.begin()->first == next_expected_; ++next_expected_) {
    Packet next = std::move(arrived_.extract(arrived_.begin()).mapped());
    if (!next.content.empty()) partial_ = std::move(next.content);
    if (next.ends_message) messages_.push_back(std::exchange(partial_, {}));
  }
}

void Tcp::detect_losses(Instant now) {
  while (!flight_.empty() && flight_.begin()->first < newest_acked_) {
    const InFlight oldest = flight_.begin()->second;
    if (now - oldest.sent <= latest_rtt_ + rtt_.value_or(0ms) / 4) return;
    flight_.erase(flight_.begin());
    lost_.insert(oldest.sequence);
    if (oldest.sent < reduced_) continue;
    reduced_ = now;
    window_ = threshold_ = std::max(window_ * kDecrease, 2.0);
  }
}

void Tcp::write_data(Instant now, Writer& out, Transmit& transmit) {
  const std::uint32_t sequence = lost_.empty() ? next_unsent_++ : lost_.extract(lost_.begin()).value();
  const Packet& packet = unacked_[sequence - first_unacked_];
  if (flight_.empty()) progress_ = now;
  probe_due_ = false;
  flight_[++transmissions_] = {sequence, now};
  out.u8(kData);
  out.u32(transmissions_);
  out.u32(sequence);
  out.u8(packet.ends_message ? 1 : 0);
  out.bytes(packet.content);
  transmit.omitted += packet.size;
}

bool Tcp::has_data() const { return !lost_.empty() || next_unsent_ - first_unacked_ < unacked_.size(); }

bool Tcp::is_acked(std::uint32_t sequence) const {
  return sequence < first_unacked_ || unacked_[sequence - first_unacked_].acked;
}

}  // namespace mixcast::lab::web
