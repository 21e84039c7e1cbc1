#pragma once

#include <array>
#include <deque>

#include "base/node.h"

// What simulated data channels put on the network. Each packet is as large as the real one that it stands
// for, but holds only what the model needs.
namespace mixcast::lab::webrtc {

// The first byte. Nothing else uses DTLS's range in a simulation.
enum class Kind : std::uint8_t {
  kGather = 0x20,  // STUN: which address do you see?
  kGathered,
  kCheck,  // STUN: ICE's test of a path, repeated while it is in use.
  kChecked,
  kHandshake,  // One flight of the rest of ICE, of DTLS or of SCTP's opening.
  kSctp,
  kClose,
  kRtp,
};

constexpr bool is_webrtc(ByteView bytes) { return bytes[0] >= 0x20 && bytes[0] <= 0x3f; }

// UDP payloads.
inline constexpr std::size_t kGatherBytes = 20;
inline constexpr std::size_t kGatheredBytes = 32;
inline constexpr std::size_t kCheckBytes = 100;
inline constexpr std::size_t kCheckedBytes = 64;
inline constexpr std::size_t kCloseBytes = 39;
inline constexpr std::size_t kSctpOverhead = 65;
inline constexpr std::size_t kSctpOverheadBetweenBrowsers = 50;  // They agree on shorter records.
inline constexpr std::size_t kRtpOverhead = 22;
// The leader sends the even flights, and the other end answers each with the next. The last pair is SCTP's.
inline constexpr std::array<std::size_t, 10> kFlightsToNativeHost{100, 64,  1200, 60, 1200,
                                                                  650, 550, 70,   90, 150};
inline constexpr std::array<std::size_t, 8> kFlightsToBrowser{100, 64, 1200, 1200, 690, 180, 130, 60};

// Whether it is the flight that a native host answers with its key exchange and signature.
constexpr bool opens_channel(ByteView bytes) { return Kind{bytes[0]} == Kind::kHandshake && bytes[3] == 4; }

// Where a packet goes. A real connection has a port of its own. Here a host has one, so it has a number.
struct Route {
  Address address;
  std::uint16_t connection = 0;  // As the browser at the far end numbers it, or else the one at the near end.
};

class Outbox {
 public:
  // `fill` writes what follows the kind and the connection. `size` is that of the real packet.
  void add(const Route& route, Kind kind, std::size_t size, auto fill, bool coded = false) {
    std::array<std::uint8_t, kMaxDatagram> buffer;
    Writer out{buffer};
    out.u8(static_cast<std::uint8_t>(kind));
    out.u16(route.connection);
    fill(out);
    packets_.push_back({{route.address, out.size(), size - out.size(), coded},
                        {buffer.begin(), buffer.begin() + out.size()}});
  }
  void add(const Route& route, Kind kind, std::size_t size) {
    add(route, kind, size, [](Writer&) {});
  }

  // A real packet.
  void add(const Address& to, ByteView bytes) {
    packets_.push_back({{to, bytes.size()}, {bytes.begin(), bytes.end()}});
  }

  [[nodiscard]] bool empty() const { return packets_.empty(); }
  [[nodiscard]] Transmit take(ByteSpan buffer) {
    const auto [transmit, bytes] = std::move(packets_.front());
    packets_.pop_front();
    copy_bytes(bytes, buffer);
    return transmit;
  }

 private:
  std::deque<std::pair<Transmit, Bytes>> packets_;
};

}  // namespace mixcast::lab::webrtc
