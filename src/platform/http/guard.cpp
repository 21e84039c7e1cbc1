#include "platform/http/guard.h"

namespace mixcast::http {
namespace {

// A site can point its own name at 127.0.0.1, and so count as the same origin. It cannot forge Host.
// The port is not compared, since an SSH tunnel changes it.
bool names_this_machine(const std::string& host) {
  if (host == "localhost" || host.starts_with("localhost:")) return true;
  const auto address =
      Address::parse(host).or_else([&](const auto&) { return Address::parse(host + ":80"); });
  return address && address->is_loopback();
}

// The linking site can read nothing of a page that opens in a tab.
bool follows_a_link(const Request& request) {
  return request.method == "GET" && request.fetch_dest == "document";
}

}  // namespace

bool comes_from_another_site(const Request& request, const Address& listening_on) {
  if (listening_on.is_loopback() && !names_this_machine(request.host)) return true;
  if (!request.origin.empty() && !request.origin.ends_with("://" + request.host)) return true;
  return (request.fetch_site == "cross-site" || request.fetch_site == "same-site") &&
         !follows_a_link(request);
}

}  // namespace mixcast::http
