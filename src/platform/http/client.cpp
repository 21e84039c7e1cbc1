#include "platform/http/client.h"

#include <fmt/format.h>
#include <netdb.h>

#include <array>
#include <future>
#include <thread>

#include "platform/http/transfer.h"

namespace mixcast::http {
namespace {

constexpr std::size_t kMaxAnswerToPost = 8 << 20;
// glibc gives each of up to three name servers 5 s.
constexpr Duration kLookupAndConnect = 14s;

std::vector<std::string> find_addresses(const std::string& name, int flags) {
  const addrinfo wanted{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(name.c_str(), nullptr, &wanted, &found) != 0) return {};
  std::vector<std::string> addresses;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (getnameinfo(each->ai_addr, each->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST) ==
        0)
      addresses.emplace_back(text.data());
  }
  freeaddrinfo(found);
  return addresses;
}

std::vector<std::string> ask_the_system(const std::string& name) { return find_addresses(name, 0); }

// A host's last known addresses. It looks them up on a thread that nobody waits for, since a name server that
// has fallen silent takes many seconds to fail.
class HostAddresses {
 public:
  HostAddresses(std::string name, Client::Lookup lookup)
      : name_(std::move(name)), lookup_(std::move(lookup)) {
    look_up();
  }

  // It waits only if none is known. Each call begins a lookup for the next.
  const std::vector<std::string>& get(Duration patience) {
    if (!answer_.valid() || answer_.wait_for(known_.empty() ? patience : 0s) != std::future_status::ready)
      return known_;
    if (auto found = answer_.get(); !found.empty()) known_ = std::move(found);
    look_up();
    return known_;
  }

 private:
  void look_up() {
    std::packaged_task task{lookup_};
    answer_ = task.get_future();
    std::thread{std::move(task), name_}.detach();
  }

  std::string name_;
  Client::Lookup lookup_;
  std::vector<std::string> known_;
  std::future<std::vector<std::string>> answer_;
};

std::string host_in(const std::string& authority) {
  const std::size_t colon = authority.rfind(':');
  return authority.starts_with('[') ? authority.substr(1, colon - 2) : authority.substr(0, colon);
}

}  // namespace

class Client::Connection {
 public:
  Connection(std::string url, const ClientTls& tls, Lookup lookup) : url_(std::move(url)), session_(tls) {
    const std::string host = host_in(authority_);
    if (find_addresses(host, AI_NUMERICHOST).empty()) addresses_.emplace(host, std::move(lookup));
  }

  Result<Answer> exchange(const std::string& path, Transfer transfer) {
    transfer.url = url_ + path;
    if (addresses_) {
      std::vector<std::string> known = addresses_->get(transfer.patience / 2);
      if (known.empty()) return fail("Host not found");
      for (std::string& each : known) {
        if (each.find(':') != std::string::npos) each = fmt::format("[{}]", each);
      }
      transfer.addresses = fmt::format("{}:{}", authority_, fmt::join(known, ","));
    }
    return session_.carry_out(transfer);
  }

 private:
  std::string url_;
  std::string authority_ = url_.substr(url_.find("//") + 2);
  std::optional<HostAddresses> addresses_;  // Unless the URL has an address.
  Session session_;
};

Result<Client> Client::open(const std::string& url, const ClientTls& tls, Lookup lookup) {
  const bool secure = url.starts_with("https://");
  const std::string authority = secure || url.starts_with("http://") ? url.substr(url.find("//") + 2) : "";
  if (authority.find(':') == std::string::npos || authority.find('/') != std::string::npos)
    return fail("'{}' is not like http://HOST:PORT or https://HOST:PORT", url);
  if (const auto checked = check_tls(tls); !checked)
    return fail("cannot load the certificates for {}: {}", url, checked.error());
  return Client{std::make_unique<Connection>(url, tls, lookup ? std::move(lookup) : ask_the_system)};
}

Client::Client(std::unique_ptr<Connection> connection) : connection_(std::move(connection)) {}
Client::Client(Client&&) noexcept = default;
Client::~Client() = default;

Result<Client::Answer> Client::post(const std::string& path, const std::string& body,
                                    const std::string& authorization, Duration patience,
                                    const std::stop_token& stop) {
  Fields fields{{"Content-Type", "application/json"}};
  if (!authorization.empty()) fields.emplace_back("Authorization", authorization);
  return connection_->exchange(path, {.fields = fields,
                                      .body = &body,
                                      .max_body_bytes = kMaxAnswerToPost,
                                      .patience = patience,
                                      .stop = stop});
}

Result<Client::Answer> Client::get(const std::string& path, std::size_t max_bytes, Duration patience,
                                   const std::stop_token& stop, Progress progress) {
  return connection_->exchange(
      path,
      {.max_body_bytes = max_bytes, .patience = patience, .stop = stop, .progress = std::move(progress)});
}

Result<int> post_for_status(const std::string& url, const Fields& fields, const std::string& body,
                            Duration patience, const std::stop_token& stop) {
  const Transfer transfer{.url = url,
                          .fields = fields,
                          .body = &body,
                          .uses_proxy = true,
                          .patience = patience,
                          .patience_to_connect = kLookupAndConnect,
                          .stop = stop};
  return Session{{}}.carry_out(transfer).map([](const Client::Answer& answer) { return answer.status; });
}

}  // namespace mixcast::http
