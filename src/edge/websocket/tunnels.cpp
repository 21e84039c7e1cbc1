#include "edge/websocket/tunnels.h"

#include "platform/os/system.h"
#include "protocol/webrtc/signals.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxLetters = 4096;

}  // namespace

void TunnelMail::deliver(const Address& from, const Address& caller, Bytes message) {
  const std::lock_guard lock{mutex_};
  if (letters_.size() < kMaxLetters || message.empty())
    letters_.push_back({from, caller, std::move(message), host_now()});
}

std::vector<TunnelMail::Letter> TunnelMail::take() {
  const std::lock_guard lock{mutex_};
  return std::exchange(letters_, {});
}

void TunnelMail::note_visit(const Address& from) {
  const std::lock_guard lock{mutex_};
  if (visits_.size() < kMaxLetters) visits_.push_back(from);
}

std::vector<Address> TunnelMail::take_visits() {
  const std::lock_guard lock{mutex_};
  return std::exchange(visits_, {});
}

std::optional<Transmit> Tunnels::poll_transmit(Instant now, ByteSpan buffer) {
  if (std::exchange(mail_read_, now) != now) {
    for (TunnelMail::Letter& letter : mail_.take()) handle_letter(now, letter);
  }
  for (;;) {
    const auto transmit = host_.poll_transmit(now, buffer);
    if (!transmit || !open_.contains(transmit->to)) return transmit;
    pass_on(now, transmit->to, buffer.first(transmit->size));
  }
}

void Tunnels::send_reply(const Address& guest, const tracking::Reply& reply) {
  Bytes bytes(kMaxDatagram);
  bytes.resize(tracking::encode(channel_, reply, bytes));
  mail_.send(guest, std::move(bytes));
}

void Tunnels::handle_letter(Instant now, TunnelMail::Letter& letter) {
  const Address& from = letter.from;
  if (letter.message.empty()) {
    open_.erase(from);
    return handle_close(now, from);
  }
  open_.emplace(from, letter.caller);
  const Datagram datagram{from, letter.message, std::min(letter.arrived, now)};
  if (rtc::is_signal(letter.message)) {
    auto errand = rtc::serve_signal(from, letter.message);
    if (errand && errand->to == from) mail_.send(from, std::move(errand->message));
  } else if (is_tracker_datagram(letter.message)) {
    const auto message = tracking::decode(channel_, letter.message);
    const auto* request = message ? std::get_if<tracking::Request>(&*message) : nullptr;
    if (request != nullptr) handle_request(now, datagram, *request);
  } else if (may_link(from)) {
    host_.handle_datagram(now, datagram);
  }
}

void Tunnels::pass_on(Instant now, const Address& guest, ByteView datagram) {
  if (is_tracker_datagram(datagram)) {
    auto message = tracking::decode(channel_, datagram);
    auto* reply = message ? std::get_if<tracking::Reply>(&*message) : nullptr;
    if (reply != nullptr) handle_reply(now, guest, std::move(*reply));
  } else if (may_link(guest)) {
    mail_.send(guest, Bytes(datagram.begin(), datagram.end()));
  }
}

}  // namespace mixcast
