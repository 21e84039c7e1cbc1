#include <fcntl.h>
#include <srt/access_control.h>
#include <srt/srt.h>

#include <deque>
#include <map>
#include <thread>

#include "base/fair_share.h"
#include "origin/ingest/handshake_filter.h"
#include "origin/ingest/jitter_clock.h"
#include "origin/ingest/listeners.h"
#include "origin/ingest/rtp_payload.h"
#include "origin/ingest/socket.h"
#include "origin/ingest/srt_hole_judge.h"
#include "origin/ingest/srt_tap.h"
#include "platform/os/backlog.h"

namespace mixcast::ingest {
namespace {

// As many as libsrt's receive buffer holds. Its lists of losses are sized by this, and made for each caller
// before the passphrase is checked.
constexpr int kPacketsInFlight = 8192;
// Even so it holds 550 kB of each for two seconds.
constexpr double kCallsPerSecond = 20;
// How often, and for how long, we ask for a packet that may not exist.
constexpr Duration kAskingInterval = 100ms;
constexpr Duration kLongestAsking = 1500ms;
constexpr Duration kLeastLatency = SRT_LIVE_DEF_LATENCY_MS * 1ms;

struct Door {
  Door(Stage& shared, std::vector<Fd> sockets, std::string id)
      : stage(shared), filter(std::move(sockets), id), stream_id(std::move(id)) {}

  // Whether a caller is worth a key derivation. Each of our addresses asks on a thread of its own.
  // libsrt's cookie holds no secret, so forged addresses can use up the strangers' allowance.
  bool hears(const Address& caller, const char* id) {
    const std::lock_guard lock{mutex};
    return (!stream_id.empty() && id == stream_id ? invited : strangers).take(host_now(), {caller.ip});
  }

  // The stream key, which may change before that handshake has been accepted.
  std::string key_for(SRTSOCKET socket) {
    constexpr std::size_t kMostHandshakes = 1024;
    const std::lock_guard lock{mutex};
    const auto known = std::ranges::find(handshakes, socket, &Handshake::first);
    if (known != handshakes.end()) return known->second;
    if (handshakes.size() == kMostHandshakes) handshakes.pop_front();
    return handshakes.emplace_back(socket, stage.key()).second;
  }

  using Handshake = std::pair<SRTSOCKET, std::string>;

  Stage& stage;
  HandshakeFilter filter;
  const std::string stream_id;
  std::mutex mutex;
  std::deque<Handshake> handshakes;
  FairRate strangers{kCallsPerSecond, 2s};
  FairRate invited{kCallsPerSecond, 2s};
};

std::string describe(const sockaddr* caller) { return "SRT from " + to_address(caller).to_string(); }

bool set_passphrase(SRTSOCKET socket, const std::string& text) {
  return srt_setsockflag(socket, SRTO_PASSPHRASE, text.data(), static_cast<int>(text.size())) == 0;
}

// Refusing within the handshake lets the encoder tell its user why. libsrt calls this once the caller has
// returned its cookie, and before it derives a key from the passphrase.
int screen_caller(void* context, SRTSOCKET socket, int, const sockaddr* caller, const char* stream_id) {
  Door& door = *static_cast<Door*>(context);
  const bool heard = door.hears(to_address(caller), stream_id);
  if (!heard) door.filter.mute(to_address(caller), stream_id == door.stream_id);
  if (heard && !door.stage.turns_away(describe(caller)) && set_passphrase(socket, door.key_for(socket))) {
    // With timed delivery off, libsrt only keeps these two for us.
    const auto latency_ms = static_cast<int>(wishes_of_caller().latency / 1ms);
    const int drop_delay = wishes_of_caller().dropping ? 0 : -1;
    srt_setsockflag(socket, SRTO_SNDDROPDELAY, &drop_delay, sizeof drop_delay);
    return srt_setsockflag(socket, SRTO_RCVLATENCY, &latency_ms, sizeof latency_ms);
  }
  srt_setrejectreason(socket, heard ? SRT_REJX_CONFLICT : SRT_REJX_OVERLOAD);
  return -1;
}

// libsrt checks the passphrase, and its log is the only place where it says so.
void tell_of_wrong_passphrase(void*, int, const char*, int, const char*, const char* message) {
  const std::string_view line{message};
  for (const SRT_REJECT_REASON reason : {SRT_REJ_BADSECRET, SRT_REJ_UNSECURE}) {
    if (line.find(fmt::format("rsp(REJECT): {}", 1000 + reason)) == std::string_view::npos) continue;
    tell_refusal("an SRT caller", "wrong passphrase");
  }
}

int option_of(SRTSOCKET socket, SRT_SOCKOPT option) {
  int value = 0;
  int size = sizeof value;
  return srt_getsockflag(socket, option, &value, &size) == 0 ? value : 0;
}

// libsrt also accepts callers that it has not asked for the passphrase, as with the old handshake. Only
// this state shows that it has unwrapped the caller's key with ours.
bool has_shown_passphrase(SRTSOCKET socket) { return option_of(socket, SRTO_RCVKMSTATE) == SRT_KM_S_SECURED; }

// Its settings for forward error correction. Empty if it has none.
std::string fec_of(SRTSOCKET socket) {
  std::array<char, 513> filter{};
  int size = filter.size() - 1;
  return srt_getsockflag(socket, SRTO_PACKETFILTER, filter.data(), &size) == 0 ? filter.data() : "";
}

std::optional<std::string_view> flaw_of(SRTSOCKET socket) {
  if (!has_shown_passphrase(socket)) return "no passphrase, or an SRT older than 1.3";
  // Otherwise libsrt leaves the reports of losses to the filter, which omits some after an outage.
  if (const std::string fec = fec_of(socket); !fec.empty() && fec.find("arq:always") == std::string::npos)
    return "its FEC would lose video; turn FEC off in the encoder, or give it arq:always";
  return std::nullopt;
}

// Puts an encoder's messages back in order, since libsrt keeps it only for those that ask. It goes by
// their packets' numbers: gosrt gives all messages one number, and a packet that FEC has rebuilt has none.
class Reorderer {
 public:
  Reorderer(SRTSOCKET socket, const std::string& who, Stage::Turn& turn)
      : who_(who),
        turn_(turn),
        clock_(std::max<Duration>(option_of(socket, SRTO_RCVLATENCY) * 1ms, kLeastLatency)),
        first_packet_(option_of(socket, SRTO_ISN)) {}

  void add(const SRT_MSGCTRL& about, ByteView message) {
    const std::int32_t ahead = packets_between(first_packet_ + next_, about.pktseq);
    if (ahead < 0) return;  // It had been given up.
    waiting_.try_emplace(next_ + ahead, Message{static_cast<std::uint32_t>(about.pktseq),
                                                about.msgno,
                                                static_cast<std::uint32_t>(about.srctime),
                                                {message.begin(), message.end()}});
    pass_on();
    if (waiting_.size() > kPacketsInFlight) skip_hole();
  }
  // Once libsrt has handed over all that it will ever have before that packet.
  void give_up_before(std::uint32_t packet) {
    while (!waiting_.empty() && packets_between(waiting_.begin()->second.packet, packet) > 0) skip_hole();
  }
  void finish() {
    while (!waiting_.empty()) skip_hole();
    announce_lateness(STDOUT_FILENO, false);
  }
  [[nodiscard]] std::int64_t passed() const { return next_; }

 private:
  struct Message {
    std::uint32_t packet;
    int number;
    std::uint32_t timestamp_us;
    Bytes bytes;
  };

  void pass_on() {
    for (; !waiting_.empty() &&
           (waiting_.begin()->first == next_ || waiting_.begin()->second.number == next_message_);
         ++next_) {
      next_ = waiting_.begin()->first;
      const Message message = std::move(waiting_.extract(waiting_.begin()).mapped());
      next_message_ = message.number + 1;  // Under a small MSS, a message has several packets.
      const bool was_late = clock_.is_late();
      const Instant due = clock_.due(host_now(), message.timestamp_us);
      if (clock_.is_late() != was_late) announce_lateness(STDOUT_FILENO, !was_late);
      turn_.note_line(clock_.is_prompt());
      turn_.write(without_rtp_header(message.bytes), due);
    }
  }
  void skip_hole() {
    turn_.lose(fmt::format("{} packet(s) of {}, which never came", waiting_.begin()->first - next_, who_));
    next_ = waiting_.begin()->first;
    pass_on();
  }

  const std::string& who_;
  Stage::Turn& turn_;
  JitterClock clock_;
  const int first_packet_;
  std::map<std::int64_t, Message> waiting_;
  std::int64_t next_ = 0;  // Counts packets.
  int next_message_ = 0;
};

// A read that is blocked at the close throws a message away, so none may block.
class Receiver {
 public:
  Receiver(SRTSOCKET socket, Reorderer& reorderer) : socket_(socket), reorderer_(reorderer) {
    const bool blocks = false;
    srt_setsockflag(socket, SRTO_RCVSYN, &blocks, sizeof blocks);
    const int events = SRT_EPOLL_IN | SRT_EPOLL_ERR;
    srt_epoll_add_usock(poller_, socket, &events);
  }
  Receiver(const Receiver&) = delete;
  ~Receiver() { srt_epoll_release(poller_); }

  // Whether a message came within that time, and was passed on.
  bool receive(Duration patience) {
    for (const Instant until = host_now() + patience; open_ && host_now() < until;) {
      const std::uint32_t acknowledged = SrtTap::acknowledged();
      SRT_MSGCTRL about = srt_msgctrl_default;
      const int size =
          srt_recvmsg2(socket_, reinterpret_cast<char*>(message_.data()), message_.size(), &about);
      if (size > 0) {
        reorderer_.add(about, ByteView{message_}.first(static_cast<std::size_t>(size)));
        return true;
      }
      open_ = srt_getlasterror(nullptr) == SRT_EASYNCRCV;
      if (open_ && option_of(socket_, SRTO_RCVDATA) == 0) reorderer_.give_up_before(acknowledged);
      SrtTap::tend();
      SRT_EPOLL_EVENT event{};
      if (open_) srt_epoll_uwait(poller_, &event, 1, 10);
    }
    return false;
  }
  [[nodiscard]] bool open() const { return open_; }

 private:
  const SRTSOCKET socket_;
  Reorderer& reorderer_;
  const int poller_ = srt_epoll_create();
  std::array<std::uint8_t, SRT_LIVE_MAX_PLSIZE> message_{};
  bool open_ = true;
};

void pass_on(SRTSOCKET socket, const Address& encoder, const std::string& who, Stage::Turn& turn) {
  Reorderer reorderer{socket, who, turn};
  const SrtTap tap{encoder, socket, static_cast<std::uint32_t>(option_of(socket, SRTO_ISN)),
                   option_of(socket, SRTO_SNDDROPDELAY) >= 0};
  Receiver receiver{socket, reorderer};
  Instant heard = host_now();
  while (receiver.receive(kDropAfterSilence)) heard = host_now();
  // An encoder that is silent, but still there, may be waiting for us to confirm its last packets.
  for (Instant answered = host_now(); receiver.open() && host_now() < answered + kLongestAsking;) {
    SrtTap::ask_for(option_of(socket, SRTO_ISN) + reorderer.passed());
    if (receiver.receive(kAskingInterval)) answered = host_now();
  }
  reorderer.finish();
  const int held = option_of(socket, SRTO_RCVDATA);
  if (held > 0)
    turn.lose(fmt::format("the last {} packet(s) of {}: the first of them never came", held, who));
  // Neither libsrt nor an encoder's goodbye says how much was sent. Only the silence before the end tells.
  if (host_now() - heard >= kYieldAfterSilence) tell_broken_off(who, "it fell silent");
}

void serve(SRTSOCKET socket, SocketAddress from, Stage& stage, const std::optional<std::string>& key) {
  const std::string who = describe(&from.any);
  stage.wait_while_faltering();
  if (const auto turn = stage.claim(
          who, [socket] { srt_close(socket); }, key))
    pass_on(socket, to_address(from), who, *turn);
  srt_close(socket);
}

[[noreturn]] void accept_encoders(SRTSOCKET listening, Door& door) {
  for (;;) {
    SocketAddress from{};
    int size = sizeof from;
    const SRTSOCKET socket = srt_accept(listening, &from.any, &size);
    if (socket == SRT_INVALID_SOCK) continue;
    if (const auto flaw = flaw_of(socket)) {
      tell_refusal(describe(&from.any), *flaw);
      srt_close(socket);
    } else {
      std::thread{serve, socket, from, std::ref(door.stage), door.key_for(socket)}.detach();
    }
  }
}

bool configure(SRTSOCKET port, const std::string& passphrase) {
  // What comes too late to play is still owed to the archive, so nothing is dropped. Then nothing may be held
  // for the latency either: libsrt 1.5.1 would hang for good at a hole that outlasts it.
  // SRTO_NAKREPORT must stay on, or a sender repeats all that is unconfirmed, and swamps its own line.
  const bool off = false;
  return set_passphrase(port, passphrase) && srt_setsockflag(port, SRTO_TLPKTDROP, &off, sizeof off) == 0 &&
         srt_setsockflag(port, SRTO_TSBPDMODE, &off, sizeof off) == 0 &&
         srt_setsockflag(port, SRTO_FC, &kPacketsInFlight, sizeof kPacketsInFlight) == 0;
}

// Returns why it got no connection, or nothing after one that it has served.
std::string call_once(const SrtCall& call, Stage& stage) {
  const SRTSOCKET socket = srt_create_socket();
  const SocketAddress to = to_socket_address(call.encoder, call.encoder.is_v4());
  const auto key = call.passphrase.empty() ? std::optional{stage.key()} : std::nullopt;
  const bool connected =
      configure(socket, key.value_or(call.passphrase)) &&
      srt_setsockflag(socket, SRTO_STREAMID, call.stream_id.data(),
                      static_cast<int>(call.stream_id.size())) == 0 &&
      srt_setsockflag(socket, SRTO_RCVLATENCY, &call.latency_ms, sizeof call.latency_ms) == 0 &&
      srt_connect(socket, &to.any, sizeof to) != SRT_ERROR;
  std::string why{connected ? flaw_of(socket).value_or("")
                            : srt_rejectreason_str(srt_getrejectreason(socket))};
  why.empty() ? serve(socket, to, stage, key) : void(srt_close(socket));
  return why;
}

[[noreturn]] void call_forever(const SrtCall& call, Stage& stage) {
  for (std::string told;; std::this_thread::sleep_for(1s)) {
    const std::string why = call_once(call, stage);
    if (std::exchange(told, why) != why && !why.empty())
      tell_trouble(fmt::format("the SRT call to {} has failed ({}); it is repeated until it succeeds",
                               call.encoder.to_string(), why));
  }
}

Result<SRTSOCKET> listen_on(const Fd& udp, Door& door) {
  const SRTSOCKET port = srt_create_socket();
  const bool listening =
      configure(port, door.stage.key()) && srt_listen_callback(port, screen_caller, &door) == 0 &&
      srt_bind_acquire(port, fcntl(udp.get(), F_DUPFD_CLOEXEC, 0)) == 0 && srt_listen(port, 4) == 0;
  if (!listening) return fail("{}", srt_getlasterror_str());
  return port;
}

}  // namespace

Listener call_srt(SrtCall call, Stage& stage) {
  srt_startup();
  srt_setloghandler(nullptr, tell_of_wrong_passphrase);
  return [call = std::move(call), &stage] { call_forever(call, stage); };
}

Result<Listener> listen_srt(const Address& address, std::string stream_id, Stage& stage) {
  srt_startup();
  srt_setloghandler(nullptr, tell_of_wrong_passphrase);
  auto sockets = open_port_at_each_address(address);
  if (!sockets) return fail("{}", sockets.error());
  const auto door = std::make_shared<Door>(stage, std::move(*sockets), std::move(stream_id));
  std::vector<SRTSOCKET> ports;
  for (const Fd& udp : door->filter.sockets()) {
    const auto port = listen_on(udp, *door);
    if (!port) return fail("cannot listen for SRT on {}: {}", address.to_string(), port.error());
    ports.push_back(*port);
  }
  return [ports, door] {
    std::vector<std::jthread> threads;
    for (const SRTSOCKET port : ports) threads.emplace_back(accept_encoders, port, std::ref(*door));
    for (;; std::this_thread::sleep_for(250ms)) door->filter.unmute_the_due();
  };
}

}  // namespace mixcast::ingest
