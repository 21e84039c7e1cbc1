#include "lab/sim/webrtc/tab_cpu.h"

#include <cmath>

#include "lab/sim/webrtc/association.h"

namespace mixcast::lab::webrtc {
namespace {

// Of each second, at one wakeup a second and at 1 Mbit/s.
constexpr double kWakingMs = 11;
constexpr double kCarryingMs = 20.5;
constexpr double kBytesInMegabit = 125'000;
constexpr Duration kCheck = 1250us;  // A connection makes one in 2.5 s.
constexpr Duration kOpening = 19ms;
constexpr std::uint8_t kFirstDtlsFlight = 2;
constexpr Duration kTogether = 1ms;

}  // namespace

void TabCpu::note_sent(Duration now, ByteView packet, std::size_t size) {
  if (Kind{packet[0]} == Kind::kCheck) charge(now, kCheck);
  if (charge_for(now, packet, size) && now - sent_ >= kTogether) wake(sent_ = now);
}

void TabCpu::note_received(Duration now, int from, ByteView packet, std::size_t size) {
  if (!charge_for(now, packet, size)) return;
  if (std::exchange(sender_, from) != from || now - received_ >= kTogether) wake(received_ = now);
}

bool TabCpu::charge_for(Duration now, ByteView packet, std::size_t size) {
  Reader in{packet};
  const Kind kind{in.u8()};
  in.u16();  // The connection.
  if (kind == Kind::kHandshake && in.u8() == kFirstDtlsFlight) charge(now, kOpening);
  if (kind != Kind::kRtp && (kind != Kind::kSctp || Association::Header::read(in).number == 0)) return false;
  const std::size_t bytes = size - (kind == Kind::kRtp ? kRtpOverhead : kSctpOverheadBetweenBrowsers);
  charge(now, from_ms(kCarryingMs * static_cast<double>(bytes) / kBytesInMegabit));
  return true;
}

// W of them cost sqrt(W) together.
void TabCpu::wake(Duration now) {
  wakeups_ = wakeups_ * std::max(1 - to_seconds(now - std::exchange(woke_, now)), 0.0) + 1;
  charge(now, from_ms(kWakingMs / std::sqrt(wakeups_)));
}

void TabCpu::charge(Duration now, Duration work) {
  worked_ += work;
  paid_off_ = std::max(paid_off_, now) + from_ms(to_ms(work) / budget_);
}

}  // namespace mixcast::lab::webrtc
