// What guests say in `broadcast`'s WebSockets, to its tracker and its origin. Each piece of the input is one
// message, led by a byte that picks the guest and the kind.
#include "edge/shared_port.h"
#include "edge/websocket/origin_tunnels.h"
#include "fuzz/harness/pieces.h"
#include "lab/stand_in_crypto.h"
#include "protocol/mesh/origin.h"

using namespace mixcast;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr EventTime kWallClock{500'000h};
  constexpr Rate kUplink = Rate::kbps(20'000);
  const Crypto& crypto = lab::stand_in_crypto();
  const EventKey key = crypto.event_key({});
  const Address self = Address::v4(1, 7700);
  Instant now{};  // Before every letter, whose arrival is read from the real clock.
  Origin origin{now, crypto, {{.key = key, .trackers = {self}, .wall_clock = kWallClock}, kUplink}, {1}};
  SharedPort port{origin, {now, crypto, {key.channel, kWallClock, 100, 64, self}, {2}}, self, {self}};
  TunnelMail mail;
  OriginTunnels tunnels{port, key.channel, mail, kUplink};
  tunnels.on_request = std::bind_front(&Tracker::note_caller, &port.tracker());
  std::map<Address, tracking::Cookie> cookies;
  mail.send = [&](const Address& guest, const Bytes& bytes) {
    const auto message = tracking::decode(key.channel, bytes);
    if (const auto* reply = message ? std::get_if<tracking::Reply>(&*message) : nullptr)
      cookies[guest] = reply->cookie;
  };
  const auto turn = [&] {
    tunnels.handle_wakeup(now += 100ms);
    for (std::array<std::uint8_t, kMaxDatagram> buffer; tunnels.poll_transmit(now, buffer);) {
    }
  };
  for (int i = 0; i < 5; ++i) turn();

  for (const Bytes& piece : fuzz::pieces_of({data, size})) {
    if (piece.empty()) continue;
    const Address guest = guest_address(1 + piece[0] % 8);
    Bytes message{piece.begin() + 1, piece.end()};
    if (piece[0] >= 128) {  // A true request with the guest's cookie, whose end is overwritten.
      Bytes request(kMaxDatagram);
      request.resize(tracking::encode(key.channel, tracking::Request{.cookie = cookies[guest]}, request));
      message.resize(std::min(message.size(), request.size()));
      std::ranges::copy(message, request.end() - std::ssize(message));
      message = request;
    }
    mail.deliver(guest, Address::v4(100 + piece[0] % 3, 1), message);
    turn();
  }
  return 0;
}
