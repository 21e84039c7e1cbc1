// A browser's neighbors send it any signals. It uses only connections that it has, and writes no line of
// theirs.
#include "protocol/webrtc/switchboard.h"

#include <set>

#include "fuzz/harness/pieces.h"

using namespace mixcast;
using browser::ConnectionId;

namespace {

struct Page final : browser::Connections {
  void dial(ConnectionId id, const Address& host) override {
    create(id, {});
    connected.insert(id);
  }
  void create(ConnectionId id, std::span<const Address>) override {
    MIXCAST_CHECK(live.insert(id).second && live.size() < 64 + (has_spares ? 8 : 0));
  }
  void connect(ConnectionId id, const std::string& answer) override {
    MIXCAST_CHECK(live.contains(id) && connected.insert(id).second);
    MIXCAST_CHECK(std::ranges::count(answer, '\n') == std::ranges::count(answer, '='));
    MIXCAST_CHECK(std::ranges::count(answer, '\n') <= 14 + int{browser::Endpoint::kMaxCandidates});
  }
  void send(ConnectionId id, ByteView) override { MIXCAST_CHECK(live.contains(id)); }
  std::size_t buffered(ConnectionId) const override { return 0; }
  void close(ConnectionId id) override { MIXCAST_CHECK(live.erase(id) == 1); }

  bool has_spares = false;
  std::set<ConnectionId> live;
  std::set<ConnectionId> connected;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const Address tracker = Address::v4(1, 1);
  Instant now{1h};
  Page page;
  page.has_spares = size % 2 == 1;
  browser::Switchboard board{page, {tracker}, page.has_spares};
  board.send(now, tracker, {}, {});
  for (const Bytes& piece : fuzz::pieces_of({data, size})) {
    Reader in{piece};
    const std::uint8_t step = in.u8();
    const ConnectionId id{step % 4 + 1};
    const ByteView rest = in.bytes(in.remaining());
    if (step < 0x80) std::ignore = board.handle_message(now, id, rest);
    if (step >> 4 == 0x8) board.handle_offer(now, id, std::string{rest.begin(), rest.end()});
    if (step >> 4 == 0x9) board.handle_offer(now, id, "a=ice-ufrag:a\na=ice-pwd:b\na=fingerprint:sha-256 c");
    if (step >> 4 == 0xa) board.send(now, Reader{rest}.address(), rest, tracker);
    if (step >> 4 == 0xb) board.handle_close(id);
    if (step >= 0xc0) board.tick(now += (step - 0xc0) * 40ms);
  }
  return 0;
}
