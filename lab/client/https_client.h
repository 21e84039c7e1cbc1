#pragma once

#include <poll.h>

#include <memory>

#include "lab/sim/web/client.h"

namespace mixcast::lab {

// HTTP/1.1 in TLS on sockets that never block. It checks no certificate.
class HttpsClient final : public web::Client {
 public:
  // Its connections leave from the IP address of `host`.
  explicit HttpsClient(const Address& host);
  ~HttpsClient() override;

  // Writes and reads what the sockets allow. Returns whether there is a message to read.
  bool turn();
  void add_interest(std::vector<pollfd>& sockets) const;

  void preconnect(Instant now, const Address& server) override;
  Request get(Instant now, const Address& server, std::string target) override;
  void close(Request request) override;
  void keep(Request request) override;
  [[nodiscard]] std::optional<Bytes> read(Request request) override;
  [[nodiscard]] bool has_failed(Request request) const override;

 private:
  class Connection;

  Request open(const Address& server);

  Address host_;
  std::map<Request, std::unique_ptr<Connection>> connections_;
  Request opened_ = 0;
};

}  // namespace mixcast::lab
