#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace mixcast::http {

// PEM files, any of which may be empty.
struct ClientTls {
  std::string authority;  // Whom to trust in place of the system's authorities.
  std::string certificate;
  std::string key;
};

// Posts to one server over a connection that it keeps. It blocks, so it needs a thread of its own.
class Client {
 public:
  struct Answer {
    int status = 0;
    std::string body;
  };

  // `url` is http:// or https://HOST:PORT.
  static Result<Client> open(const std::string& url, const ClientTls& tls);
  Client(Client&&) noexcept;
  ~Client();

  // After a failure the request may or may not have been carried out.
  Result<Answer> post(const std::string& path, const std::string& body, const std::string& authorization,
                      Duration patience);

 private:
  class Connection;
  explicit Client(std::unique_ptr<Connection> connection);

  std::unique_ptr<Connection> connection_;
};

}  // namespace mixcast::http
