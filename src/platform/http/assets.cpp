#include "platform/http/assets.h"

namespace mixcast::http {
namespace {

std::string type_of(std::string_view name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  if (name.ends_with(".json")) return "application/json";
  if (name.ends_with(".wasm")) return "application/wasm";
  return "text/javascript; charset=utf-8";
}

}  // namespace

Response serve_asset(std::string_view name) {
  const auto asset = std::ranges::find(assets(), name, &Asset::name);
  if (asset == assets().end()) return not_found();
  return {.type = type_of(name), .shared_body = SharedBody{asset->bytes}};
}

Response serve_compressed(const std::string& name) {
  Response response = serve_asset(name + ".gz");
  response.gzipped = response.status == 200;
  if (response.gzipped) response.type = type_of(name);
  return response;
}

}  // namespace mixcast::http
