#include <map>
#include <thread>

#include "base/fair_share.h"
#include "origin/ingest/flv_remuxer.h"
#include "origin/ingest/listeners.h"
#include "origin/ingest/rtmp_session.h"
#include "origin/ingest/socket.h"

namespace mixcast::ingest {
namespace {

constexpr std::size_t kMaxStrangers = 128;
constexpr double kCallsPerSecond = 100;  // Each takes a thread.
// An encoder shows its key within six round trips.
constexpr Duration kKeyLimit = 10s;

// The sockets of callers that have not shown the key yet. Shared between threads.
class Strangers {
 public:
  void add(const Address& from, int socket) {
    const std::lock_guard lock{mutex_};
    deadlines_[socket] = host_now() + kKeyLimit;
    if (const auto evicted = places_.add({from.ip}, socket)) shutdown(*evicted, SHUT_RDWR);
  }
  // Before the socket is closed, since its number will be used again.
  void remove(int socket) {
    const std::lock_guard lock{mutex_};
    deadlines_.erase(socket);
    places_.remove(socket);
  }
  void hang_up_on_the_late() {
    const std::lock_guard lock{mutex_};
    const Instant now = host_now();
    for (const auto& [socket, deadline] : deadlines_) {
      if (now >= deadline) shutdown(socket, SHUT_RDWR);
    }
  }

 private:
  std::mutex mutex_;
  FairTable<int> places_{kMaxStrangers};
  std::map<int, Instant> deadlines_;
};

// Fails with what the encoder should be told.
Result<> publish(RtmpSession& session, const std::string& who, Stage::Turn& turn, const InputPlan& plan) {
  FlvRemuxer remuxer{plan.languages};
  Instant next_report = kLongAgo;
  const auto tell_of_malformed = [&] {
    const int count = remuxer.take_left_out();
    if (count == 0) return;
    tell(fmt::format("left out {} malformed frame(s) of {}", count, who));
    next_report = host_now() + 10s;
  };
  session.on_reading = [&](bool waits) {
    turn.expect_more(waits);
    // A sender with a queue fills its TCP segments, so they end with a message only by chance.
    turn.note_line(!waits && !session.is_in_mid_message());
  };
  Result<> outcome;
  while (const auto message = outcome ? session.read_media() : std::nullopt) {
    outcome = remuxer.remux(*message).map([&](const Bytes& packets) { turn.write_in_time(packets); });
    if (const auto name = remuxer.take_dropped_data()) {
      tell(fmt::format("left out the {} messages of {}: send cues and captions by SRT, or inside the video",
                       *name, who));
    }
    if (host_now() >= next_report) tell_of_malformed();
  }
  turn.write_in_time(remuxer.finish());
  tell_of_malformed();
  if (!outcome) tell_refusal(who, outcome.error());
  if (const auto& why = session.breakage()) {
    if (session.has_slipped()) {
      turn.lose(fmt::format("the rest of {}: {}", who, *why));
      return fail("{}", *why);
    }
    tell_broken_off(who, *why);
  }
  return outcome;
}

using Tls = http::CurrentPair;  // Empty for plain RTMP.

void serve(Fd caller, const std::string& who, const Tls& tls, Stage& stage, Strangers& strangers) {
  const int socket = caller.get();
  RtmpSession session{std::move(caller)};
  if (tls) session.use_tls(*tls());
  const auto key = session.await_publish();
  strangers.remove(socket);
  if (!key) return;
  if (!stage.is_key(*key)) {
    tell_refusal(who, "wrong stream key");
    return session.refuse("Wrong stream key.");
  }
  stage.wait_while_faltering();
  auto turn = stage.claim(
      who, [&] { session.hang_up(); }, key);
  if (!turn)
    return session.refuse(stage.is_key(*key) ? "Another encoder is already publishing."
                                             : "Wrong stream key.");
  session.accept();
  const Result<> outcome = publish(session, who, *turn, stage.plan());
  turn.reset();
  if (!outcome) session.refuse(fmt::format("The stream is refused: {}.", outcome.error()));
}

[[noreturn]] void accept_encoders(const Fd& listening, const Tls& tls, Stage& stage) {
  limit_silence(listening, 1s);
  FairRate calls{kCallsPerSecond};
  for (Strangers strangers;; strangers.hang_up_on_the_late()) {
    SocketAddress from{};
    socklen_t from_size = sizeof from;
    Fd caller{accept4(listening.get(), &from.any, &from_size, SOCK_CLOEXEC)};
    if (caller.get() < 0 || !calls.take(host_now(), {to_address(from).ip})) continue;
    limit_silence(caller, kDropAfterSilence);
    strangers.add(to_address(from), caller.get());
    std::thread{serve, std::move(caller), (tls ? "RTMPS from " : "RTMP from ") + to_address(from).to_string(),
                tls,   std::ref(stage),   std::ref(strangers)}
        .detach();
  }
}

}  // namespace

Result<Listener> listen_rtmp(const Address& address, http::CurrentPair tls, Stage& stage) {
  return open_port(SOCK_STREAM, address).map([&](const std::shared_ptr<Fd>& port) -> Listener {
    return [port, tls = std::move(tls), &stage] { accept_encoders(*port, tls, stage); };
  });
}

}  // namespace mixcast::ingest
