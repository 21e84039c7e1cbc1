#include "platform/http/server.h"

#include "platform/http/tls.h"
#include "platform/http/worker.h"
//
#include <boost/asio/dispatch.hpp>
#include <boost/asio/post.hpp>
#include <csignal>
#include <deque>
#include <thread>

namespace mixcast::http {
namespace {

constexpr Duration kPauseAfterError = 100ms;
// All that the kernel queues. Between two turns of the acceptor every busy connection has one, so a visitor
// who is left in the queue waits for all of those again.
constexpr int kAcceptsPerTurn = SOMAXCONN;

Address to_address(const tcp::endpoint& endpoint) {
  const asio::ip::address& ip = endpoint.address();
  return ip.is_v4() ? Address::v4(ip.to_v4().to_uint(), endpoint.port())
                    : Address{ip.to_v6().to_bytes(), endpoint.port()};
}

tcp::endpoint to_endpoint(const Address& address) {
  if (address.is_v4()) return {asio::ip::address_v4{address.v4_ip()}, address.port};
  return {asio::ip::address_v6{address.ip}, address.port};
}

std::deque<Worker> make_workers(Service& service, const ServerOptions& options) {
  std::deque<Worker> workers;
  for (int i = 0; i < options.threads; ++i)
    workers.emplace_back(service, std::max(options.max_connections / options.threads, 1),
                         options.max_waiting / options.threads);
  return workers;
}

void run(asio::io_context& context) {
  constexpr Duration kFarewell = 200ms;
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);  // Signals are for the main loop.
  context.run();
  context.restart();
  context.run_for(kFarewell);
}

}  // namespace

// The first thread also accepts connections, which it deals out in turn, and runs what is posted.
class Server::Threads {
 public:
  // Throws if it cannot listen.
  Threads(const Address& address, Handler handler, const ServerOptions& options,
          Connection::MakeTransport transport)
      : service_{address,
                 options.is_public,
                 options.certificate.has_value(),
                 options.max_body_bytes,
                 std::move(transport),
                 std::move(handler)},
        workers_(make_workers(service_, options)),
        acceptor_(first(), to_endpoint(address)) {
    service_.address.port = acceptor_.local_endpoint().port();
    acceptor_.non_blocking(true);
    await_callers();
    for (Worker& worker : workers_) threads_.emplace_back(run, std::ref(worker.context()));
  }
  Threads(const Threads&) = delete;
  ~Threads() {
    asio::post(first(), [this] {
      acceptor_.close();
      for (asio::steady_timer& timer : timers_) timer.cancel();
    });
    tell_workers([](Worker& worker) {
      worker.stop();
      worker.context().stop();
    });
  }

  void post(std::function<void()> task) {
    asio::post(first(), [this, task = std::move(task)] { take_turn(task); });
  }
  void repeat(Duration period, std::function<void()> task) {
    asio::post(first(),
               [this, period, task = std::move(task)] { arm(timers_.emplace_back(first()), period, task); });
  }
  // After what has been posted.
  void tell_workers(std::function<void(Worker&)> order) {
    asio::post(first(), [this, order = std::move(order)] {
      for (Worker& worker : workers_) asio::dispatch(worker.context(), [order, &worker] { order(worker); });
    });
  }
  void limit_bulk_rate(Rate rate) { service_.bulk_rate = rate; }
  void set_busy_beside(double busy) { service_.busy_beside = busy; }
  [[nodiscard]] const Address& address() const { return service_.address; }
  [[nodiscard]] Load load() const {
    Load all;
    for (const Worker& worker : workers_) {
      const Load own = worker.load();
      all.bytes_sent += own.bytes_sent;
      all.bulk_bytes += own.bulk_bytes;
      all.busy = std::max(all.busy, own.busy);
      if (own.serving >= all.serving)
        std::tie(all.serving, all.waiting) = std::pair{own.serving, own.waiting};
    }
    return all;
  }
  [[nodiscard]] int count() const { return static_cast<int>(workers_.size()); }

 private:
  asio::io_context& first() { return workers_.front().context(); }

  void take_turn(const std::function<void()>& task) {
    const std::scoped_lock lock{service_.turn};
    task();
  }

  void arm(asio::steady_timer& timer, Duration period, const std::function<void()>& task) {
    timer.expires_after(period);
    timer.async_wait([this, &timer, period, task](boost::system::error_code) {
      if (!acceptor_.is_open()) return;
      take_turn(task);
      arm(timer, period, task);
    });
  }

  void await_callers() {
    if (!acceptor_.is_open()) return;
    acceptor_.async_wait(tcp::acceptor::wait_read, [this](boost::system::error_code) { accept_callers(); });
  }

  void accept_callers() {
    boost::system::error_code error;
    for (int i = 0; i < kAcceptsPerTurn && !error; ++i) error = accept_one();
    if (!error || error == asio::error::would_block || !acceptor_.is_open()) return await_callers();
    // An error such as "too many open files" lasts, and the client that it keeps out is still waiting.
    pause_.expires_after(kPauseAfterError);
    pause_.async_wait([this](boost::system::error_code) { await_callers(); });
  }

  boost::system::error_code accept_one() {
    Worker& worker = workers_[accepted_ % workers_.size()];
    boost::system::error_code error;
    tcp::endpoint caller;
    tcp::socket socket = acceptor_.accept(worker.context(), caller, error);
    if (error) return error;
    ++accepted_;
    asio::dispatch(worker.context(), [&worker, socket = std::move(socket), caller]() mutable {
      worker.adopt(std::move(socket), to_address(caller));
    });
    return {};
  }

  Service service_;
  std::deque<Worker> workers_;
  tcp::acceptor acceptor_;
  asio::steady_timer pause_{first()};
  std::deque<asio::steady_timer> timers_;
  std::size_t accepted_ = 0;
  std::vector<std::jthread> threads_;
};

Result<Server> Server::start(const Address& address, Handler handler, const ServerOptions& options) {
  auto transport = transport_for(options.certificate);
  if (!transport) return fail("{}", transport.error());
  try {
    return Server{std::make_unique<Threads>(address, std::move(handler), options, std::move(*transport))};
  } catch (const boost::system::system_error& error) {
    return fail("cannot serve HTTP on {}: {}", address.to_string(), error.code().message());
  }
}

Server::Server(std::unique_ptr<Threads> threads) : threads_(std::move(threads)) {}
Server::Server(Server&&) noexcept = default;
Server::~Server() = default;

void Server::post(std::function<void()> task) { threads_->post(std::move(task)); }

void Server::repeat(Duration period, std::function<void()> task) {
  threads_->repeat(period, std::move(task));
}

void Server::limit_rate(Rate rate) {
  threads_->tell_workers(
      [each = rate * (1.0 / threads_->count())](Worker& worker) { worker.limit_rate(each); });
}

void Server::limit_bulk_rate(Rate rate) { threads_->limit_bulk_rate(rate); }

void Server::set_busy_beside(double busy) { threads_->set_busy_beside(busy); }

void Server::ask_again() { threads_->tell_workers(&Worker::ask_again); }

Load Server::load() const { return threads_->load(); }

Address Server::address() const { return threads_->address(); }

}  // namespace mixcast::http
