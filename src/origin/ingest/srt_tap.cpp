#include "origin/ingest/srt_tap.h"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <mutex>
#include <utility>
#include <vector>

#include "origin/ingest/srt_hole_judge.h"
#include "origin/ingest/srt_window.h"
#include "platform/net/socket_address.h"
#include "platform/os/system.h"

namespace mixcast::ingest {
namespace {

// The words of a packet (draft-sharabayko-srt, section 3). A data packet's first is its number.
enum Word : std::uint8_t {
  kKind = 0,
  kDetail = 1,
  kTime = 2,
  kSocketId = 3,
  kBody = 4,
  kAckRtt = 5,
  kAckWindow = 7,
  kFirstExtension = 16
};
constexpr std::uint32_t kHandshake = 0x8000'0000, kAck = 0x8002'0000, kLossReport = 0x8003'0000,
                        kDropRequest = 0x8007'0000;
constexpr std::uint32_t kRequestExtension = 1, kResponseExtension = 2;
constexpr std::uint32_t kTimed = 0x01 | 0x02, kDropping = 0x08;
constexpr std::uint32_t kStatedLatencyMs = 60'000;

// libsrt passes a packet as two buffers: its header and its body.
class Packet {
 public:
  static std::optional<Packet> of(const msghdr& message, std::size_t size) {
    if (message.msg_name == nullptr || message.msg_namelen > sizeof(SocketAddress) ||
        message.msg_iovlen != 2 || message.msg_iov[0].iov_len != kHeaderBytes || size < kHeaderBytes)
      return std::nullopt;
    return Packet{message, std::min(size, kHeaderBytes + message.msg_iov[1].iov_len) / 4};
  }

  [[nodiscard]] std::uint32_t at(std::size_t index) const {
    std::uint32_t word = 0;
    if (index < words_) std::memcpy(&word, place(index), 4);
    return ntohl(word);
  }
  void set(std::size_t index, std::uint32_t value) const {
    const std::uint32_t word = htonl(value);
    if (index < words_) std::memcpy(place(index), &word, 4);
  }
  // Where a handshake has SRT's version, then its flags, and then its two latencies.
  [[nodiscard]] std::optional<std::size_t> extension(std::uint32_t type) const {
    for (std::size_t index = kFirstExtension; index + 3 < words_; index += 1 + (at(index) & 0xffff)) {
      if (at(index) >> 16 == type) return index + 1;
    }
    return std::nullopt;
  }
  [[nodiscard]] std::size_t words() const { return words_; }
  [[nodiscard]] Address peer() const { return to_address(static_cast<const sockaddr*>(message_->msg_name)); }

 private:
  static constexpr std::size_t kHeaderBytes = 16;

  Packet(const msghdr& message, std::size_t words) : message_(&message), words_(words) {}
  [[nodiscard]] char* place(std::size_t index) const {
    const bool in_body = index >= kBody;
    return static_cast<char*>(message_->msg_iov[in_body ? 1 : 0].iov_base) +
           4 * (in_body ? index - kBody : index);
  }

  const msghdr* message_;
  std::size_t words_;
};

struct Connection {
  Address encoder;
  std::uint32_t our_id = 0;
  SrtHoleJudge holes;
  SrtWindow window;
  // Then libsrt 1.5 resends nothing while new packets wait, so a full window would never open.
  bool dropping = false;
  std::vector<std::uint32_t> last_ack;  // The last full one, as libsrt made it.
  std::vector<std::uint32_t> drop_request;
  // As in the last packet that libsrt sent, which it does at least once a second.
  int socket = -1;
  std::uint32_t time = 0;
  std::uint32_t encoder_id = 0;
  SocketAddress to{};
  socklen_t to_size = 0;

  void send(std::vector<std::uint32_t> words) const {
    for (std::uint32_t& word : words) word = htonl(word);
    if (socket >= 0) sendto(socket, words.data(), 4 * words.size(), MSG_DONTWAIT, &to.any, to_size);
  }
  void ask_for(std::uint32_t packet_number) const { send({kLossReport, 0, time, encoder_id, packet_number}); }
  [[nodiscard]] std::uint32_t room() const {
    return std::min<std::uint32_t>(last_ack[kAckWindow], window.size().value_or(INT32_MAX));
  }

  void handle_ack(const Packet& ack) {
    const bool is_full = ack.words() > kAckWindow;
    holes.handle_ack(ack.at(kBody));
    window.handle_ack(ack.at(kBody), is_full ? std::optional{Duration{ack.at(kAckRtt)}} : std::nullopt);
    if (!is_full) return;
    last_ack.resize(ack.words());
    for (std::size_t index = 0; index < ack.words(); ++index) last_ack[index] = ack.at(index);
    ack.set(kAckWindow, room());
  }
  void keep_to_window(const Packet& loss_report) const {
    constexpr std::uint32_t kBeginsRange = 0x8000'0000;
    const auto size = window.size();
    if (!size) return;
    const std::uint32_t last = (holes.acknowledged() + *size - 1) & ~kBeginsRange;
    for (std::size_t index = kBody; index < loss_report.words(); ++index) {
      const std::uint32_t word = loss_report.at(index);
      if (packets_between(last, word) > 0) loss_report.set(index, (word & kBeginsRange) | last);
    }
  }
};

std::mutex mutex;
std::optional<Connection> connection;
thread_local SrtWishes asked;

void handle_outgoing(int socket, const msghdr& message) {
  const auto packet = Packet::of(message, SIZE_MAX);
  if (!packet) return;
  if (packet->at(kKind) == kHandshake) {
    const auto request = packet->extension(kRequestExtension);
    if (const auto options = request ? request : packet->extension(kResponseExtension)) {
      packet->set(*options + 1,
                  packet->at(*options + 1) | kTimed | (request || asked.dropping ? kDropping : 0));
      packet->set(*options + 2, kStatedLatencyMs << 16 | (packet->at(*options + 2) & 0xffff));
    }
    return;  // Anybody can get a handshake sent to the encoder's address.
  }
  const std::lock_guard lock{mutex};
  if (!connection || connection->encoder != packet->peer()) return;
  connection->socket = socket;
  connection->time = packet->at(kTime);
  connection->encoder_id = packet->at(kSocketId);
  connection->to_size = message.msg_namelen;
  std::memcpy(&connection->to, message.msg_name, message.msg_namelen);
  if (packet->at(kKind) == kAck) connection->handle_ack(*packet);
  if (packet->at(kKind) == kLossReport) connection->keep_to_window(*packet);
}

// Some versions of libsrt let such a packet, which anybody can forge, take the true one's place.
bool is_data_in_the_clear(const msghdr& message, std::size_t size) {
  constexpr std::uint32_t kKeyFlags = 0x1800'0000;
  constexpr std::uint32_t kMessageNumber = 0x03ff'ffff;  // FEC's packets have none.
  const auto packet = Packet::of(message, size);
  return packet && packet->at(kKind) < kHandshake && (packet->at(kDetail) & kKeyFlags) == 0 &&
         (packet->at(kDetail) & kMessageNumber) != 0;
}

void handle_incoming(const msghdr& message, std::size_t size) {
  const auto packet = Packet::of(message, size);
  if (!packet) return;
  if (packet->at(kKind) == kHandshake) {
    const auto options = packet->extension(kRequestExtension);
    asked = !options ? SrtWishes{}
                     : SrtWishes{.latency = (packet->at(*options + 2) & 0xffff) * 1ms,
                                 .dropping = (packet->at(*options + 1) & kDropping) != 0};
  }
  if (packet->at(kKind) >= kHandshake) return;
  const std::lock_guard lock{mutex};
  if (!connection || packet->at(kSocketId) != connection->our_id || packet->peer() != connection->encoder)
    return;
  if (!connection->dropping) connection->window.handle_data(host_now(), packet->at(kKind), packet->at(kTime));
  const SrtHoleJudge::Verdict verdict = connection->holes.handle_data(host_now(), packet->at(kKind));
  if (verdict.ask_for) connection->ask_for(*verdict.ask_for);
  if (verdict.give_up_before) {
    connection->drop_request = {
        kDropRequest,           0, packet->at(kTime), connection->our_id, connection->holes.acknowledged(),
        *verdict.give_up_before};
  }
}

// Hands libsrt the drop request that the encoder should have sent, if one is due. Returns its size.
std::size_t receive_drop_request(int socket, msghdr& message) {
  const std::lock_guard lock{mutex};
  if (!connection || connection->drop_request.empty() || socket != connection->socket) return 0;
  const auto packet = Packet::of(message, SIZE_MAX);
  if (!packet || message.msg_namelen < connection->to_size) return 0;
  const std::vector<std::uint32_t> words = std::exchange(connection->drop_request, {});
  for (std::size_t index = 0; index < words.size(); ++index) packet->set(index, words[index]);
  std::memcpy(message.msg_name, &connection->to, connection->to_size);
  message.msg_namelen = connection->to_size;
  message.msg_controllen = 0;
  message.msg_flags = 0;
  return 4 * words.size();
}

}  // namespace

SrtTap::SrtTap(const Address& encoder, int socket, std::uint32_t first_packet, bool dropping) {
  const std::lock_guard lock{mutex};
  connection = Connection{encoder, static_cast<std::uint32_t>(socket), SrtHoleJudge{first_packet},
                          SrtWindow{first_packet}, dropping};
}

SrtTap::~SrtTap() {
  const std::lock_guard lock{mutex};
  connection.reset();
}

void SrtTap::ask_for(std::int64_t packet_number) {
  const std::lock_guard lock{mutex};
  connection->ask_for(static_cast<std::uint32_t>(packet_number & 0x7fff'ffff));
}

void SrtTap::tend() {
  const std::lock_guard lock{mutex};
  if (connection->last_ack.empty() || !connection->window.poll_probe(host_now())) return;
  std::vector<std::uint32_t> ack = connection->last_ack;
  ack[kAckWindow] = connection->room();
  connection->send(std::move(ack));
  // libsrt 1.5.1 may sleep through a window that opens after its last write. A loss report wakes it.
  connection->ask_for((connection->holes.acknowledged() - 1) & 0x7fff'ffff);
}

std::uint32_t SrtTap::acknowledged() {
  const std::lock_guard lock{mutex};
  return connection->holes.acknowledged();
}

SrtWishes wishes_of_caller() { return asked; }

}  // namespace mixcast::ingest

extern "C" ssize_t sendmsg(int fd, const msghdr* message, int flags) {
  mixcast::ingest::handle_outgoing(fd, *message);
  return syscall(SYS_sendmsg, fd, message, flags);
}

extern "C" ssize_t recvmsg(int fd, msghdr* message, int flags) {
  if (const auto size = mixcast::ingest::receive_drop_request(fd, *message))
    return static_cast<ssize_t>(size);
  const ssize_t size = syscall(SYS_recvmsg, fd, message, flags);
  if (size > 0 && mixcast::ingest::is_data_in_the_clear(*message, size)) {
    errno = EAGAIN;
    return -1;
  }
  if (size > 0) mixcast::ingest::handle_incoming(*message, size);
  return size;
}
