#include "standby/channel.h"

#include <netinet/tcp.h>
#include <poll.h>

#include "net/socket_address.h"

namespace mixcast::standby {
namespace {

constexpr Duration kPatience = 3s;
constexpr int kStopCheckMs = 100;
constexpr std::size_t kLongestMessage = 1 << 20;
constexpr int kOn = 1;

Fd open_socket(const Address& address) {
  return Fd{::socket(address.is_v4() ? AF_INET : AF_INET6, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
}

bool is_ready(const Fd& socket, short event, int patience_ms) {
  pollfd wanted{socket.get(), event};
  return poll(&wanted, 1, patience_ms) > 0;
}

}  // namespace

Result<Fd> Channel::listen(const Address& address) {
  Fd socket = open_socket(address);
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &kOn, sizeof kOn);
  const SocketAddress at = to_socket_address(address, address.is_v4());
  if (::bind(socket.get(), &at.any, sizeof at) == 0 && ::listen(socket.get(), SOMAXCONN) == 0) return socket;
  return fail_errno("cannot listen on TCP {}", address.to_string());
}

Fd Channel::accept(const Fd& listener) {
  if (!is_ready(listener, POLLIN, kStopCheckMs)) return {};
  return Fd{accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
}

Result<Channel> Channel::answer(Fd socket, const Key& key, std::stop_token stop) {
  return greet({std::move(socket), std::move(stop)}, key, false);
}

Result<Channel> Channel::dial(const Address& to, const Key& key, std::stop_token stop) {
  Fd socket = open_socket(to);
  const SocketAddress at = to_socket_address(to, to.is_v4());
  if (::connect(socket.get(), &at.any, sizeof at) != 0 && errno != EINPROGRESS)
    return fail_errno("cannot connect");
  return greet({std::move(socket), std::move(stop)}, key, true);
}

Result<Channel> Channel::greet(Channel channel, const Key& key, bool caller) {
  setsockopt(channel.socket_.get(), IPPROTO_TCP, TCP_NODELAY, &kOn, sizeof kOn);
  const Seed ours = fresh_seed();
  Seed theirs;
  return channel.write(ours).and_then([&] { return channel.read(theirs); }).map([&] {
    const Crypto& crypto = real_crypto();
    const Key shared = crypto.hmac(key, caller ? crypto.hash(ours, theirs) : crypto.hash(theirs, ours));
    channel.sending_key_ = crypto.derive(shared, caller ? "caller" : "answerer");
    channel.receiving_key_ = crypto.derive(shared, caller ? "answerer" : "caller");
    return std::move(channel);
  });
}

Result<> Channel::send(ByteView message) {
  Bytes frame(4 + message.size() + sizeof(Tag));
  Writer out{frame};
  out.u32(message.size());
  out.bytes(message);
  real_crypto().seal(sending_key_, sent_++, {}, ByteSpan{frame}.subspan(4));
  return write(frame);
}

Result<Bytes> Channel::receive() {
  std::array<std::uint8_t, 4> length;
  if (auto got = read(length); !got) return fail("{}", got.error());
  const std::size_t size = Reader{length}.u32();
  if (size > kLongestMessage) return fail("it is no partner");
  Bytes message(size + sizeof(Tag));
  if (auto got = read(message); !got) return fail("{}", got.error());
  if (!real_crypto().open(receiving_key_, received_++, {}, message)) return fail("it has another key");
  message.resize(size);
  return message;
}

bool Channel::has_more() const { return is_ready(socket_, POLLIN, 0); }

Result<> Channel::await(short event) const {
  for (const Instant deadline = host_now() + kPatience; !stop_.stop_requested() && host_now() < deadline;) {
    if (is_ready(socket_, event, kStopCheckMs)) return {};
  }
  return fail("no answer");
}

Result<> Channel::write(ByteView bytes) {
  while (!bytes.empty()) {
    if (auto ready = await(POLLOUT); !ready) return ready;
    const ssize_t count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN && errno != EINTR) return fail_errno("cannot send");
    bytes = bytes.subspan(std::max<ssize_t>(count, 0));
  }
  return {};
}

Result<> Channel::read(ByteSpan bytes) {
  while (!bytes.empty()) {
    if (auto ready = await(POLLIN); !ready) return ready;
    const ssize_t count = ::recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (count == 0) return fail("it has hung up");
    if (count < 0 && errno != EAGAIN && errno != EINTR) return fail_errno("cannot receive");
    bytes = bytes.subspan(std::max<ssize_t>(count, 0));
  }
  return {};
}

}  // namespace mixcast::standby
