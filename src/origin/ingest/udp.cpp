#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "origin/ingest/listeners.h"
#include "origin/ingest/rtp_payload.h"
#include "origin/ingest/socket.h"
#include "origin/ingest/udp_spares.h"
#include "platform/net/sender_list.h"

namespace mixcast::ingest {
namespace {

// An encoder that restarts has another port, and begins before its predecessor is known to have gone.
constexpr Duration kLongestWait = kYieldAfterSilence + kFalteringAfterSilence;
constexpr std::size_t kMostWaitingBytes = 32 << 20;
constexpr std::size_t kMostWaiting = 32'768;
constexpr int kLookMs = 50;
constexpr std::string_view kNotListed =
    "UDP has no key, and this sender is not listed. If it is your encoder, add ?from=IP to --input";

struct Datagram {
  Address from;
  Instant arrived;
  Bytes bytes;
};

std::string describe(const Address& sender) { return "UDP from " + sender.to_string(); }

// UDP has no connections: the publisher is whoever sent first, until it falls silent.
class UdpPublisher {
 public:
  using Filter = std::function<bool(const Address& sender)>;

  UdpPublisher(Filter admits, Stage& stage) : admits_(std::move(admits)), stage_(stage) {}

  void receive(Datagram datagram) {
    if (is_on_air(datagram.from)) {
      for (; !waiting_.empty(); refuse_oldest()) spares_.note_beside(waiting_.front().from, datagram.arrived);
      last_on_air_ = datagram.arrived;
      return write(datagram.bytes);
    }
    if (!admits_(datagram.from)) return refuse(datagram.from, kNotListed);
    waiting_bytes_ += datagram.bytes.size();
    waiting_.push_back(std::move(datagram));
    const Instant now = waiting_.back().arrived;
    while (now - waiting_.front().arrived > kLongestWait || waiting_.size() > kMostWaiting ||
           waiting_bytes_ > kMostWaitingBytes)
      refuse_oldest();
  }

  // After a pause of ours, the publisher's datagrams may still wait in the socket.
  void tend(bool socket_is_empty) {
    if (socket_is_empty && turn_ && turn_->silent()) turn_.reset();
    if (waiting_.empty() || turn_ || stage_.is_taken()) {
      while (socket_is_empty && !waiting_.empty() && host_now() - waiting_.front().arrived > kLongestWait)
        refuse_oldest();
      return;
    }
    sender_ = waiting_.back().from;
    if (std::exchange(spares_, {}).ran_until(sender_, last_on_air_)) {
      // It may lag behind the publisher, so even what came after that one's end may be a repeat.
      while (waiting_.size() > 1) take_oldest();
      tell(fmt::format("{} ran beside the last encoder and takes over, after a gap", describe(sender_)));
    }
    turn_ =
        stage_.claim_since(describe(sender_), std::ranges::find(waiting_, sender_, &Datagram::from)->arrived);
    while (!waiting_.empty()) is_on_air(waiting_.front().from) ? write(take_oldest().bytes) : refuse_oldest();
  }

  // Others must not put off an End, unless they are about to take over.
  void expect_more(bool waits) {
    if (turn_) turn_->expect_more(waits || (!waiting_.empty() && turn_->falters()));
  }
  [[nodiscard]] bool is_on_air(const Address& from) const { return turn_ && from == sender_; }

 private:
  void write(ByteView bytes) { turn_->write(turn_->is_in_mid_packet() ? bytes : without_rtp_header(bytes)); }
  Datagram take_oldest() {
    Datagram oldest = std::move(waiting_.front());
    waiting_.pop_front();
    waiting_bytes_ -= oldest.bytes.size();
    return oldest;
  }
  void refuse_oldest() { refuse(take_oldest().from, kTaken); }
  void refuse(const Address& from, std::string_view why) {
    if (host_now() < next_refusal_) return;
    next_refusal_ = host_now() + 1s;
    tell_refusal(describe(from), why);
  }

  Filter admits_;
  Stage& stage_;
  std::unique_ptr<Stage::Turn> turn_;
  Address sender_;
  Instant last_on_air_ = kLongAgo;
  UdpSpares spares_;
  std::deque<Datagram> waiting_;  // Of other senders.
  std::size_t waiting_bytes_ = 0;
  Instant next_refusal_ = kLongAgo;
};

// Of the datagram that was read last. The first call turns the kernel's stamps on.
Instant arrival_at(const Fd& port) {
  timeval stamp{};
  if (ioctl(port.get(), SIOCGSTAMP, &stamp) != 0) return host_now();
  return host_now() -
         std::max<Duration>(wall_clock() - EventTime{stamp.tv_sec * 1s + stamp.tv_usec * 1us}, 0s);
}

[[noreturn]] void receive_forever(const Fd& port, UdpPublisher publisher) {
  Bytes buffer(65'536);
  for (pollfd readable{port.get(), POLLIN};; poll(&readable, 1, kLookMs)) {
    SocketAddress from{};
    socklen_t from_size = sizeof from;
    const ssize_t size =
        recvfrom(port.get(), buffer.data(), buffer.size(), MSG_DONTWAIT, &from.any, &from_size);
    if (size > 0)
      publisher.receive({to_address(from), arrival_at(port), {buffer.begin(), buffer.begin() + size}});
    const bool none_waits = poll(&readable, 1, 0) == 0;
    publisher.tend(none_waits);
    publisher.expect_more(!none_waits && size > 0 && publisher.is_on_air(to_address(from)));
  }
}

}  // namespace

Result<Listener> listen_udp(const Address& address, const std::string& senders, Stage& stage) {
  UdpPublisher::Filter admits = [address](const Address& from) {
    return is_multicast(address) || !is_public(from);
  };
  if (!senders.empty()) {
    const auto list = SenderList::parse(senders);
    if (!list) return fail("{}", list.error());
    admits = std::bind_front(&SenderList::has, *list);
  }
  return open_udp_input(address).map([&](const std::shared_ptr<Fd>& port) -> Listener {
    arrival_at(*port);
    return [port, admits, &stage] { receive_forever(*port, {admits, stage}); };
  });
}

}  // namespace mixcast::ingest
