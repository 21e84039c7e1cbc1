#include "origin/ingest/handshake_filter.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <utility>

#include "base/bytes.h"
#include "origin/ingest/rtmp_chunks.h"

namespace mixcast::ingest {
namespace {

// The kernel gives a socket's filter 20 kB, the old and the new one together.
constexpr std::size_t kMaxMuted = 128;

std::uint32_t key_of(const Address& address) {
  if (address.is_v4()) return address.v4_ip();
  Reader in{address.ip};
  return static_cast<std::uint32_t>(read_big_endian(in, 4) ^ read_big_endian(in, 2));
}

}  // namespace

HandshakeFilter::HandshakeFilter(std::vector<Fd> sockets, std::string_view stream_id)
    : sockets_(std::move(sockets)) {
  for (int shift = 0; const char each : stream_id.substr(0, 4))
    id_word_ |= std::uint32_t{static_cast<std::uint8_t>(each)} << std::exchange(shift, shift + 8);
}

void HandshakeFilter::mute(const Address& caller, bool had_stream_id) {
  const std::lock_guard lock{mutex_};
  if (muted_.size() == kMaxMuted && !muted_.contains(key_of(caller))) return;
  const bool wholly = had_stream_id || id_word_ == 0;
  const auto [site, is_new] = muted_.emplace(key_of(caller), Muted{host_now() + 1s});
  if (!is_new && (site->second.wholly || !wholly)) return;
  site->second.wholly = wholly;
  attach();
}

void HandshakeFilter::unmute_the_due() {
  const std::lock_guard lock{mutex_};
  if (std::erase_if(muted_, [now = host_now()](const auto& site) { return now >= site.second.until; }) > 0)
    attach();
}

void HandshakeFilter::attach() const {
  constexpr std::uint32_t kPayload = 8, kHandshake = 0x8000;
  constexpr auto kIp = static_cast<std::uint32_t>(SKF_NET_OFF);
  constexpr sock_filter kPass = BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), kDrop = BPF_STMT(BPF_RET | BPF_K, 0);
  std::vector<sock_filter> program = {
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kPayload),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kHandshake, 1, 0),
      kPass,
      // An IPv4 header has the source at byte 12, and an IPv6 header at byte 8.
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIp),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, 0x60, 2, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kIp + 12),
      BPF_STMT(BPF_JMP | BPF_JA, 4),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kIp + 8),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kIp + 12),
      BPF_STMT(BPF_ALU | BPF_XOR | BPF_X, 0),
  };
  for (std::uint32_t left = muted_.size(); const auto& [key, muted] : muted_) {
    const sock_filter to_the_end = BPF_STMT(BPF_JMP | BPF_JA, 2 * --left + 1);
    program.insert(program.end(),
                   {BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, key, 0, 1), muted.wholly ? kDrop : to_the_end});
  }
  // A call's first step costs libsrt no memory. In the second, libsrt puts the stream id right after its
  // options.
  constexpr std::uint32_t kStepAt = kPayload + 36, kFirstStep = 1, kStreamIdAt = kPayload + 84;
  program.insert(program.end(), {kPass, BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kStepAt),
                                 BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kFirstStep, 2, 0),
                                 BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kStreamIdAt),
                                 BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, id_word_, 0, 1), kPass, kDrop});
  const sock_fprog filter{static_cast<unsigned short>(program.size()), program.data()};
  for (const Fd& socket : sockets_)
    setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
}

}  // namespace mixcast::ingest
