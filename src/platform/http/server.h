#pragma once

#include <ctime>
#include <functional>
#include <limits>
#include <memory>
#include <optional>

#include "base/address.h"
#include "base/units.h"
#include "platform/http/message.h"

namespace mixcast::http {

// PEM files. A server reads them again when they change, and keeps the last pair that it could use.
struct Certificate {
  std::string chain;
  std::string key;
  std::function<void(const std::string&)> warn = [](const std::string&) {};  // Of files that it cannot use.
  // Of the pair in use, as Unix time. All copies share it.
  std::shared_ptr<std::atomic<std::time_t>> expires =
      std::make_shared<std::atomic<std::time_t>>(std::numeric_limits<std::time_t>::max());

  [[nodiscard]] bool has_expired() const { return std::time(nullptr) > *expires; }
};

// Fails if the files cannot be used.
Result<> check_certificate(const std::optional<Certificate>& certificate);

// As an organizer names it.
struct PublicPort {
  std::optional<Address> listen;
  std::optional<Certificate> certificate;
};

struct ServerOptions {
  // It holds nothing private: any site may fetch it or frame it. Otherwise other sites are refused.
  bool is_public = false;
  std::optional<Certificate> certificate;  // With one, it speaks HTTPS.
  int threads = 1;
  // In all. By default 64, or for a public server half of the usual limit on open files: strangers must not
  // take those that an archive needs.
  int max_connections = is_public ? 512 : 64;
  // So many more may wait for their TLS handshakes, at a few kB each. With none, those who wait count above.
  int max_waiting = 0;
  // Unless it is zero, requests may have a body and any method. Otherwise only GET, HEAD and POST are served.
  std::size_t max_body_bytes = 0;
};

struct Load {
  std::uint64_t bytes_sent = 0;  // In answers and streams, since the start.
  std::uint64_t bulk_bytes = 0;  // They are not among those.
  double busy = 0;               // The busiest thread's share of a core, over about a second.
  double serving = 0;            // The same without TLS handshakes, which give way to streams.
  double waiting = 0;            // Of `serving`, for a core.
};

// Serves on threads of its own, so that no client can delay the mesh. They share out sockets and TLS. The
// handler, its responses' callbacks and posted tasks run one at a time, and what they read is changed only
// through post(), so neither side needs a lock. The handler sees HEAD as GET.
class Server {
 public:
  // With port 0, any free one.
  static Result<Server> start(const Address& address, Handler handler, const ServerOptions& options = {});
  Server(Server&&) noexcept;
  // Runs what was posted, and gives responses a moment to finish.
  ~Server();

  void post(std::function<void()> task);
  void repeat(Duration period, std::function<void()> task);
  // What all sites together may draw, in answers and TLS handshakes. Streams are apart.
  void limit_rate(Rate rate);
  // The same for bulk answers.
  void limit_bulk_rate(Rate rate);
  // The share of each thread's core that other threads need. TLS handshakes give way to them too.
  void set_busy_beside(double busy);
  // After what has been posted: see Response::hold.
  void ask_again();
  [[nodiscard]] Address address() const;
  [[nodiscard]] Load load() const;

 private:
  class Threads;
  explicit Server(std::unique_ptr<Threads> threads);

  std::unique_ptr<Threads> threads_;
};

}  // namespace mixcast::http
