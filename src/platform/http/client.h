#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "platform/http/message.h"

namespace mixcast::http {

// PEM files, any of which may be empty.
struct ClientTls {
  std::string authority;  // Whom to trust in place of the system's authorities.
  std::string certificate;
  std::string key;
  bool checks_server = true;  // Not needed for answers that are signed.
};

// Asks one server over a connection that it keeps. It blocks, so it needs a thread of its own.
class Client {
 public:
  struct Answer {
    int status = 0;
    std::string body;
  };

  // For a successful answer of a known size: what has come of its body so far, and that size.
  using Progress = std::function<void(std::string_view, std::size_t)>;
  // A name's addresses, as text. It may block for long.
  using Lookup = std::function<std::vector<std::string>(const std::string& name)>;

  // `url` is http:// or https://HOST:PORT. Without `lookup`, the system looks names up.
  static Result<Client> open(const std::string& url, const ClientTls& tls, Lookup lookup = {});
  Client(Client&&) noexcept;
  ~Client();

  // After a failure the request may or may not have been carried out.
  Result<Answer> post(const std::string& path, const std::string& body, const std::string& authorization,
                      Duration patience, const std::stop_token& stop = {});
  // `patience` begins anew with each call of `progress`. A stop makes it fail at once.
  Result<Answer> get(const std::string& path, std::size_t max_bytes, Duration patience,
                     const std::stop_token& stop, Progress progress = {});

 private:
  class Connection;
  explicit Client(std::unique_ptr<Connection> connection);

  std::unique_ptr<Connection> connection_;
};

// Posts as curl would, on a connection of its own, and returns the answer's status. `patience` is for the
// answer alone. A stop makes it fail at once.
Result<int> post_for_status(const std::string& url, const Fields& fields, const std::string& body,
                            Duration patience, const std::stop_token& stop);

}  // namespace mixcast::http
