#include "roles/tunnels.h"

#include "os/system.h"
#include "rtc/signals.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxLetters = 4096;

}  // namespace

void TunnelMail::deliver(const Address& from, Bytes message) {
  const std::lock_guard lock{mutex_};
  if (letters_.size() < kMaxLetters || message.empty())
    letters_.push_back({from, std::move(message), host_now()});
}

std::vector<TunnelMail::Letter> TunnelMail::take() {
  const std::lock_guard lock{mutex_};
  return std::exchange(letters_, {});
}

std::optional<Transmit> Tunnels::poll_transmit(Instant now, ByteSpan buffer) {
  if (std::exchange(mail_read_, now) != now) {
    for (TunnelMail::Letter& letter : mail_.take()) handle_letter(now, letter);
  }
  for (;;) {
    const auto transmit = viewer_.poll_transmit(now, buffer);
    if (!transmit || !open_.contains(transmit->to)) return transmit;
    mail_.send(transmit->to, Bytes(buffer.data(), buffer.data() + transmit->size));
  }
}

void Tunnels::handle_letter(Instant now, TunnelMail::Letter& letter) {
  const Address& from = letter.from;
  if (letter.message.empty()) return void(open_.erase(from));
  open_.insert(from);
  if (rtc::is_signal(letter.message)) {
    auto errand = rtc::serve_signal(from, letter.message);
    if (errand && errand->to == from) mail_.send(from, std::move(errand->message));
  } else if (is_tracker_datagram(letter.message)) {
    Bytes reply(kMaxDatagram);
    reply.resize(viewer_.trackers().stand_in(now, letter.message, rtc::tunnel_end(), reply));
    if (!reply.empty()) mail_.send(from, std::move(reply));
  } else {
    viewer_.handle_datagram(now, {from, letter.message, std::min(letter.arrived, now)});
  }
}

}  // namespace mixcast
