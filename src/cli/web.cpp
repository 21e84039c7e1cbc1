#include "cli/web.h"

#include "host/event_link.h"

namespace mixcast {

void add_web(CLI::App& command, http::PublicPort& web, const std::string& purpose) {
  const auto set_listen = [&](const std::string& text) {
    const auto address = resolve(text);
    if (!address) throw CLI::ValidationError{"--web", address.error()};
    web.listen = *address;
  };
  command.add_option_function<std::string>("--web", set_listen, purpose)->type_name("IP:PORT");
  const auto file = [&](const char* flag, std::string http::Certificate::*field, const char* help) {
    const auto set = [&web, field](const std::string& path) {
      if (!web.certificate) web.certificate = {.warn = warn};
      (*web.certificate).*field = path;
    };
    return command.add_option_function<std::string>(flag, set, help)->type_name("FILE");
  };
  // With these two, nobody on a fan's path can alter the page. Off, since they need a name and a certificate.
  // Turn them on for any public event, unless a proxy does TLS. The gain was not measured, and there is no
  // journal entry: docs/security.md has the threat.
  file("--web-cert", &http::Certificate::chain, "A certificate chain, to serve it by HTTPS");
  file("--web-key", &http::Certificate::key, "That certificate's secret key");
}

// Not by the parser, since one flag may come from a file and the other from the command line.
Result<> check_web(const http::PublicPort& web) {
  if (web.certificate && (web.certificate->chain.empty() || web.certificate->key.empty()))
    return fail("--web-cert and --web-key require each other");
  if (web.certificate && (is_pipe(web.certificate->chain) || is_pipe(web.certificate->key))) return {};
  return http::check_certificate(web.certificate);
}

}  // namespace mixcast
