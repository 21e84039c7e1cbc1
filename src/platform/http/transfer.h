// A part of the client. Nothing outside this folder includes libcurl.
#pragma once

#include <curl/curl.h>

#include "platform/http/client.h"

namespace mixcast::http {

// Fails if one of the files cannot be used.
Result<> check_tls(const ClientTls& tls);

// One request, and what to do with its answer.
struct Transfer {
  std::string url;
  Fields fields;
  const std::string* body = nullptr;  // It makes the request a POST.
  // As "HOST:PORT:ADDRESS,ADDRESS". Without it libcurl looks the host up.
  std::string addresses;
  bool uses_proxy = false;  // The one that the environment names, as for curl.
  // Without a limit the transfer ends with the answer's head.
  std::optional<std::size_t> max_body_bytes;
  Duration patience{};
  // If it is set, `patience` begins only once there is a connection.
  std::optional<Duration> patience_to_connect;
  std::stop_token stop;
  Client::Progress progress;
};

// Carries out transfers by libcurl, one at a time, and keeps their connections.
class Session {
 public:
  explicit Session(ClientTls tls);
  Result<Client::Answer> carry_out(const Transfer& transfer);

 private:
  ClientTls tls_;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> pool_;
};

}  // namespace mixcast::http
