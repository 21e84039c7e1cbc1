#include "cli/web.h"

#include "roles/event_link.h"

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
      if (!web.certificate) web.certificate.emplace();
      (*web.certificate).*field = path;
    };
    return command.add_option_function<std::string>(flag, set, help)->type_name("FILE");
  };
  CLI::Option* chain =
      file("--web-cert", &http::Certificate::chain, "A certificate chain, to serve it by HTTPS");
  CLI::Option* key = file("--web-key", &http::Certificate::key, "That certificate's secret key");
  chain->needs(key);
  key->needs(chain);
}

}  // namespace mixcast
