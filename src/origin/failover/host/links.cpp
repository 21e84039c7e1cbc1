#include "origin/failover/host/links.h"

#include <utility>  // Boost 1.81's awaitable.hpp forgets it.
//
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <csignal>
#include <deque>
#include <map>
#include <thread>

#include "base/fair_share.h"
#include "platform/net/socket_address.h"
#include "platform/os/system.h"

namespace mixcast::standby {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;
using Task = asio::awaitable<void>;

constexpr std::string_view kIdentity = "mixcast partner";
constexpr std::size_t kLengthBytes = 4;
// Each takes up to a millisecond of the thread that also carries the partners' copies.
constexpr double kHandshakesPerSecond = 300;
constexpr Duration kPauseAfterError = 100ms;

tcp::endpoint to_endpoint(const Address& address) {
  if (address.is_v4()) return {asio::ip::address_v4{address.v4_ip()}, address.port};
  return {asio::ip::address_v6{address.ip}, address.port};
}

// Where a context keeps its key. Asio has taken the slot for application data.
int key_slot() {
  static const int slot = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return slot;
}

unsigned copy_key(SSL* ssl, unsigned char* out, unsigned room) {
  const Key& key = *static_cast<const Key*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(ssl), key_slot()));
  if (room < key.size()) return 0;
  std::ranges::copy(key, out);
  return key.size();
}

// The server has no certificate, and the client trusts none, so only the key can complete a handshake.
asio::ssl::context tls_with(Key& key) {
  asio::ssl::context tls{asio::ssl::context::tlsv13};
  SSL_CTX* raw = tls.native_handle();
  SSL_CTX_set_ex_data(raw, key_slot(), &key);
  SSL_CTX_set_num_tickets(raw, 0);
  SSL_CTX_set_ciphersuites(raw, "TLS_AES_128_GCM_SHA256");  // OpenSSL takes such a key to be for SHA-256.
  SSL_CTX_set_psk_server_callback(raw, [](SSL* ssl, const char* identity, unsigned char* out, unsigned room) {
    return identity == kIdentity ? copy_key(ssl, out, room) : 0;
  });
  SSL_CTX_set_psk_client_callback(raw, [](SSL* ssl, const char*, char* identity, unsigned identity_room,
                                          unsigned char* out, unsigned room) {
    if (identity_room <= kIdentity.size()) return 0U;
    *std::ranges::copy(kIdentity, identity).out = '\0';
    return copy_key(ssl, out, room);
  });
  return tls;
}

std::string explain(const std::exception_ptr& failure) {
  try {
    std::rethrow_exception(failure);
  } catch (const boost::system::system_error& error) {
    return error.code().category() == asio::error::get_ssl_category() ? "it has another key, or is no partner"
                                                                      : error.code().message();
  }
}

}  // namespace

class Links::Switch {
 public:
  // Throws if it cannot listen.
  Switch(const Address& address, const Key& key, Mailbox& mailbox)
      : key_(key), mailbox_(mailbox), tls_(tls_with(key_)), acceptor_(context, to_endpoint(address)) {
    asio::co_spawn(context, accept(), asio::detached);
    thread_ = std::jthread{[this] { run(); }};
  }
  ~Switch() { context.stop(); }

  void dial(const Dial& dial) {
    const auto link = add(dial.link, tcp::socket{context});
    spawn(link, call(link, to_endpoint(link_address(dial.partner))));
  }

  void send(const LinkMessage& message) {
    const auto found = links_.find(message.link);
    if (found == links_.end()) return;
    Bytes& frame = found->second->outbox.emplace_back(kLengthBytes + message.bytes.size());
    Writer out{frame};
    out.u32(message.bytes.size());
    out.bytes(message.bytes);
    found->second->alarm.cancel();
  }

  // Whether it was open. Its tasks then end by themselves.
  bool close(LinkId id) {
    const auto link = links_.extract(id);
    if (link.empty()) return false;
    strangers_.remove(id);
    boost::system::error_code ignored;
    link.mapped()->stream.next_layer().close(ignored);
    link.mapped()->deadline.cancel();
    link.mapped()->alarm.cancel();
    return true;
  }

  asio::io_context context;

 private:
  struct Link {
    LinkId id;
    asio::ssl::stream<tcp::socket> stream;
    asio::steady_timer deadline{stream.get_executor(), kHandshakeLimit};
    asio::steady_timer alarm{stream.get_executor(),
                             asio::steady_timer::time_point::max()};  // Wakes the writer.
    std::deque<Bytes> outbox;
  };
  using Shared = std::shared_ptr<Link>;

  void run() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);  // Signals are for the main loop.
    context.run();
  }

  Shared add(LinkId id, tcp::socket socket) {
    return links_[id] = Shared{new Link{id, {std::move(socket), tls_}}};
  }

  // A link's tasks end only by failing, and the first to do so closes it.
  void spawn(const Shared& link, Task task) {
    asio::co_spawn(context, std::move(task), [this, link](const std::exception_ptr& failure) {
      const bool known = !strangers_.contains(link->id);
      if (close(link->id) && known)
        mailbox_.put(HangUp{link->id, failure ? explain(failure) : "it is no partner"});
    });
  }

  Task accept() {
    for (std::uint64_t count = 1;; ++count) {
      boost::system::error_code error;
      tcp::endpoint from;
      tcp::socket socket = co_await acceptor_.async_accept(from, asio::redirect_error(use_awaitable, error));
      if (error) {
        co_await asio::steady_timer{context, kPauseAfterError}.async_wait(use_awaitable);
        continue;
      }
      const Address caller{to_address(from.data()).ip};
      if (!handshakes_.take(host_now(), caller)) continue;
      const Shared link = add(LinkId{2 * count}, std::move(socket));
      if (const auto evicted = strangers_.add(caller, link->id)) close(*evicted);
      link->deadline.async_wait([this, id = link->id](boost::system::error_code) {
        if (strangers_.contains(id)) close(id);
      });
      spawn(link, converse(link, asio::ssl::stream_base::server));
    }
  }

  // The member sets the deadline of a link that it dials.
  Task call(Shared link, tcp::endpoint to) {
    co_await link->stream.next_layer().async_connect(to, use_awaitable);
    link->stream.set_verify_mode(asio::ssl::verify_peer);
    co_await converse(link, asio::ssl::stream_base::client);
  }

  Task converse(Shared link, asio::ssl::stream_base::handshake_type side) {
    link->stream.next_layer().set_option(tcp::no_delay{true});
    co_await link->stream.async_handshake(side, use_awaitable);
    spawn(link, write(link));
    for (std::array<std::uint8_t, kLengthBytes> length;;) {
      co_await asio::async_read(link->stream, asio::buffer(length), use_awaitable);
      const std::size_t size = Reader{length}.u32();
      if (size > kLongestCopyMessage) co_return;
      Bytes message(size);
      co_await asio::async_read(link->stream, asio::buffer(message), use_awaitable);
      strangers_.remove(link->id);
      mailbox_.put(LinkMessage{link->id, std::move(message)});
    }
  }

  Task write(Shared link) {
    for (boost::system::error_code woken; links_.contains(link->id);) {
      if (link->outbox.empty()) {
        co_await link->alarm.async_wait(asio::redirect_error(use_awaitable, woken));
        continue;
      }
      co_await asio::async_write(link->stream, asio::buffer(link->outbox.front()), use_awaitable);
      link->outbox.pop_front();
    }
  }

  Key key_;
  Mailbox& mailbox_;
  asio::ssl::context tls_;
  tcp::acceptor acceptor_;
  std::map<LinkId, Shared> links_;
  FairTable<LinkId> strangers_{kMostStrangers};
  FairRate handshakes_{kHandshakesPerSecond};
  std::jthread thread_;
};

Result<Links> Links::open(const Address& mesh, const Key& key, Mailbox& mailbox) try {
  return Links{std::make_unique<Switch>(link_address(mesh), key, mailbox)};
} catch (const boost::system::system_error& error) {
  return fail("cannot listen on TCP {}: {}", link_address(mesh).to_string(), error.code().message());
}

Links::Links(std::unique_ptr<Switch> inner) : switch_(std::move(inner)) {}
Links::Links(Links&&) noexcept = default;
Links::~Links() = default;

void Links::carry_out(const Dial& dial) {
  asio::post(switch_->context, [inner = switch_.get(), dial] { inner->dial(dial); });
}

void Links::carry_out(LinkMessage message) {
  asio::post(switch_->context,
             [inner = switch_.get(), message = std::move(message)] { inner->send(message); });
}

void Links::carry_out(const HangUp& hang_up) {
  asio::post(switch_->context, [inner = switch_.get(), link = hang_up.link] { inner->close(link); });
}

}  // namespace mixcast::standby
