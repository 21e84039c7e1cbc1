#include <sodium.h>

#include <deque>
#include <thread>

#include "ingest/flv_remuxer.h"
#include "ingest/listeners.h"
#include "ingest/rtmp_session.h"
#include "ingest/socket.h"

namespace mixcast::ingest {
namespace {

// Callers that have not shown the key yet. One more hangs up on the oldest, so idlers cannot keep OBS out.
constexpr std::size_t kMaxStrangers = 16;

bool same_secret(const std::string& given, const std::string& wanted) {
  return given.size() == wanted.size() && sodium_memcmp(given.data(), wanted.data(), wanted.size()) == 0;
}

void publish(RtmpSession& session, const std::string& who, Stage::Turn& turn) {
  FlvRemuxer remuxer;
  while (const auto message = session.read_media()) {
    const auto packets = remuxer.remux(*message);
    if (!packets) return tell_refusal(who, packets.error());
    turn.write(*packets);
  }
}

// `stranger` keeps our place among those who may be hung up on.
void serve(std::shared_ptr<Fd> stranger, const std::string& who, const std::string& stream_key,
           Stage& stage) {
  RtmpSession session{Fd{dup(stranger->get())}};
  const auto key = session.await_publish();
  stranger.reset();
  if (!key) return;
  if (!same_secret(*key, stream_key)) {
    tell_refusal(who, "wrong stream key");
    return session.refuse("Wrong stream key.");
  }
  stage.wait_while_faltering();
  const auto turn = stage.claim(who, [&] { session.hang_up(); });
  if (!turn) return session.refuse("Another encoder is already publishing.");
  session.accept();
  publish(session, who, *turn);
}

void make_room(std::deque<std::weak_ptr<Fd>>& strangers) {
  std::erase_if(strangers, [](const auto& stranger) { return stranger.expired(); });
  if (strangers.size() < kMaxStrangers) return;
  if (const auto oldest = strangers.front().lock()) shutdown(oldest->get(), SHUT_RDWR);
  strangers.pop_front();
}

[[noreturn]] void accept_encoders(int listening, const std::string& stream_key, Stage& stage) {
  std::deque<std::weak_ptr<Fd>> strangers;
  for (;;) {
    SocketAddress from{};
    socklen_t from_size = sizeof from;
    auto caller = std::make_shared<Fd>(accept4(listening, &from.any, &from_size, SOCK_CLOEXEC));
    if (caller->get() < 0) continue;
    limit_silence(*caller, kDropAfterSilence);
    make_room(strangers);
    strangers.push_back(caller);
    std::thread{serve, std::move(caller), "RTMP from " + to_address(from).to_string(), stream_key,
                std::ref(stage)}
        .detach();
  }
}

}  // namespace

Result<Listener> listen_rtmp(const Address& address, std::string stream_key, Stage& stage) {
  return open_port(SOCK_STREAM, address).map([&](const std::shared_ptr<Fd>& port) -> Listener {
    return [port, stream_key, &stage] { accept_encoders(port->get(), stream_key, stage); };
  });
}

}  // namespace mixcast::ingest
