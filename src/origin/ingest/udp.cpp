#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "origin/ingest/listeners.h"
#include "origin/ingest/rtp_payload.h"
#include "origin/ingest/socket.h"
#include "origin/ingest/udp_spares.h"
#include "platform/net/sender_list.h"
#include "platform/os/backlog.h"

namespace mixcast::ingest {
namespace {

// For a publisher of another protocol to have gone.
constexpr Duration kLongestWait = kYieldAfterSilence + kFalteringAfterSilence;
constexpr std::size_t kMostWaitingBytes = 32 << 20;
constexpr std::size_t kMostWaiting = 32'768;
constexpr int kLookMs = 50;
// What waits is due on the disk within 0.4 s, like all input.
constexpr Duration kLongestUnlogged = 150ms;
constexpr std::string_view kNotListed =
    "UDP has no key, and this sender is not listed. If it is your encoder, add ?from=IP to --input";

struct Datagram {
  Address from;
  Instant arrived;
  Bytes bytes;
};

std::string describe(const Address& sender) { return "UDP from " + sender.to_string(); }

// UDP has no connections: the publisher is whoever sent first, until it falls silent. What others send waits.
// If the publisher is heard again, they ran beside it and are refused. Otherwise each follows in its turn.
class UdpPublisher {
 public:
  using Filter = std::function<bool(const Address& sender)>;

  UdpPublisher(Filter admits, Stage& stage) : admits_(std::move(admits)), stage_(stage) {}

  void receive(Datagram datagram) {
    if (!admits_(datagram.from)) return refuse(datagram.from, kNotListed);
    let_successors_in(datagram.arrived);
    waiting_bytes_ += datagram.bytes.size();
    waiting_.push_back(std::move(datagram));
    if (is_on_air(waiting_.back().from)) return pass_on();
    while (waiting_.size() > kMostWaiting || waiting_bytes_ > kMostWaitingBytes) refuse_oldest();
  }

  // After a pause of ours, the publisher's datagrams may still wait in the socket.
  void tend(bool socket_is_empty) {
    const Instant now = host_now();
    if (socket_is_empty) let_successors_in(is_awaited() && hurry_is_announced(STDOUT_FILENO) ? kNever : now);
    if (socket_is_empty && turn_ && turn_->silent()) turn_.reset();
    if (!turn_ && !waiting_.empty() && !stage_.is_taken()) hand_over();
    while (!turn_ && !waiting_.empty() && now - waiting_.front().arrived > kLongestWait) refuse_oldest();
    if (waiting_.empty() || now < std::max(waiting_.front().arrived, logged_at_) + kLongestUnlogged) return;
    if (socket_is_empty && !stage_.is_taken(kLongestUnlogged)) log_successors(now);
  }

  void expect_more(bool in_socket) { stage_.expect_datagrams(turn_ && (in_socket || is_awaited())); }
  [[nodiscard]] bool is_on_air(const Address& from) const { return turn_ && from == sender_; }

 private:
  // Others must not put off an End, unless they may be about to take over.
  [[nodiscard]] bool is_awaited() const {
    return turn_ && !waiting_.empty() && (turn_->falters() || !spares_.any_ran_until(last_on_air_));
  }
  [[nodiscard]] bool may_succeed(const Datagram& each) const {
    return !spares_.ran_until(each.from, last_on_air_) && std::ranges::count(each.bytes, kTsSyncByte) > 0;
  }
  [[nodiscard]] auto find_successor() const {
    return std::ranges::find_if(waiting_, std::bind_front(&UdpPublisher::may_succeed, this));
  }
  // One that began before its predecessor's last datagram is a spare.
  void log_successors(Instant now) {
    logged_at_ = now;
    std::map<Address, Instant> last_heard;
    for (const Datagram& each : waiting_) last_heard[each.from] = each.arrived;
    std::vector<Stage::Successor> streams;
    std::optional<Address> sender;
    for (const Datagram& each : waiting_) {
      if (each.from != sender && sender && each.arrived < last_heard[*sender]) last_heard.erase(each.from);
      if (each.from != sender && (!last_heard.contains(each.from) || !may_succeed(each))) continue;
      if (std::exchange(sender, each.from) != each.from) streams.push_back({each.arrived});
      Bytes& stream = streams.back().stream;
      const bool is_in_mid_packet = stream.size() % kTsPacketBytes != 0;
      std::ranges::copy(is_in_mid_packet ? ByteView{each.bytes} : without_rtp_header(each.bytes),
                        std::back_inserter(stream));
    }
    stage_.log_successors(streams);
  }
  // By the times of arrival, so that the silence of one that has waited is not waited for again.
  void let_successors_in(Instant now) {
    while (turn_ && now >= last_on_air_ + kYieldAfterSilence && find_successor() != waiting_.end())
      hand_over();
  }
  void hand_over() {
    turn_.reset();
    const auto successor = find_successor();
    sender_ = successor != waiting_.end() ? successor->from : waiting_.back().from;
    if (spares_.ran_until(sender_, last_on_air_)) {
      // It may lag behind the publisher, so even what came after that one's end may be a repeat.
      while (waiting_.size() > 1) take_oldest();
      tell(fmt::format("{} ran beside the last encoder and takes over, after a gap", describe(sender_)));
    }
    spares_.forget(sender_);
    turn_ =
        stage_.claim_since(describe(sender_), std::ranges::find(waiting_, sender_, &Datagram::from)->arrived);
    if (turn_) pass_on();
  }
  // Up to the publisher's last datagram.
  void pass_on() {
    for (auto left = std::ranges::count(waiting_, sender_, &Datagram::from); left > 0;) {
      const Datagram oldest = take_oldest();
      if (oldest.from == sender_) {
        --left;
        last_on_air_ = oldest.arrived;
        write(oldest.bytes);
      } else {
        spares_.note_beside(oldest.from, oldest.arrived);
        refuse(oldest.from, kTaken);
      }
    }
  }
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
  Instant logged_at_ = kLongAgo;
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
