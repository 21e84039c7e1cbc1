#include "lab/run/static_site.h"

#include <poll.h>

#include "lab/run/process.h"
#include "platform/http/assets.h"
#include "platform/os/stop.h"

namespace mixcast::lab {

Result<http::Certificate> make_certificate(const std::filesystem::path& folder) {
  const http::Certificate files{folder / "tls.crt", folder / "tls.key"};
  if (output_of({"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                 "-subj", "/CN=edge", "-keyout", files.key, "-out", files.chain}))
    return files;
  return fail("cannot make a certificate: that needs the package openssl");
}

Result<> run_static_site(const std::string& listen, const http::Certificate& certificate) {
  handle_signals();
  const auto respond = [](const http::Request& request) {
    return http::serve_compressed(request.path.size() <= 1 ? "index.html" : request.path.substr(1));
  };
  const auto server = Address::parse(listen).and_then([&](const Address& address) {
    return http::Server::start(address, respond, {.is_public = true, .certificate = certificate});
  });
  if (!server) return fail("--listen: {}", server.error());
  for (pollfd stop{stop_fd(), POLLIN}; !stop_requested();) poll(&stop, 1, -1);
  return {};
}

}  // namespace mixcast::lab
