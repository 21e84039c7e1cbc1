#include "roles/tunnels.h"

#include "os/system.h"
#include "rtc/signals.h"

namespace mixcast {
namespace {

constexpr std::size_t kMaxLetters = 4096;
constexpr int kMaxGuests = 20'000;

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

Tunnels::Tunnels(Viewer& viewer, const ChannelId& channel, TunnelMail& mail)
    : viewer_(viewer),
      mail_(mail),
      channel_(channel),
      cookies_(real_crypto(), fresh_seed()),
      desk_(real_crypto(), channel, fresh_seed(), kMaxGuests) {}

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
  if (letter.message.empty()) {
    open_.erase(from);
    return desk_.release(from);
  }
  open_.insert(from);
  if (rtc::is_signal(letter.message)) {
    auto errand = rtc::serve_signal(from, letter.message);
    if (errand && errand->to == from) mail_.send(from, std::move(errand->message));
  } else if (is_tracker_datagram(letter.message)) {
    const auto message = tracking::decode(channel_, letter.message);
    const auto* request = message ? std::get_if<tracking::Request>(&*message) : nullptr;
    if (request != nullptr) request->leaving ? desk_.release(from) : stand_in(now, from, *request);
  } else {
    viewer_.handle_datagram(now, {from, letter.message, std::min(letter.arrived, now)});
  }
}

void Tunnels::stand_in(Instant now, const Address& from, const tracking::Request& request) {
  tracking::Reply reply = viewer_.trackers().stand_in(now, request, rtc::tunnel_end());
  if (reply.refusal == tracking::Refusal::kNone && viewer_.trackers().beacon()->tickets)
    check_ticket(now, from, request, reply);
  Bytes bytes(kMaxDatagram);
  bytes.resize(tracking::encode(channel_, reply, bytes));
  mail_.send(from, std::move(bytes));
}

// TCP has proved the address. The cookie is only there to tie a sealed ticket to it.
void Tunnels::check_ticket(Instant now, const Address& from, const tracking::Request& request,
                           tracking::Reply& reply) {
  const TrackerClient& trackers = viewer_.trackers();
  reply.cookie = cookies_.issue(now, from);
  reply.proven = cookies_.check(now, from, request.cookie).has_value();
  if (!reply.proven) return;
  if (const auto* secrets = trackers.wallet().secrets()) desk_.set_secrets(*secrets);
  desk_.sweep(now, 0);
  reply.refusal =
      desk_.admit(now, {trackers.beacon()->tickets, reply.time, wall_clock()}, from, request, reply);
}

}  // namespace mixcast
