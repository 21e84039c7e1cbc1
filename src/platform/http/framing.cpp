#include "platform/http/framing.h"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

namespace mixcast::http {

namespace beast = boost::beast;

std::optional<RequestHead> parse_head(std::string_view text) {
  beast::http::request_parser<beast::http::empty_body> parser;
  beast::error_code error;
  parser.put(boost::asio::buffer(text), error);
  if (error || !parser.is_done()) return std::nullopt;

  const auto& request = parser.get();
  const std::string target = request.target();
  const std::size_t mark = target.find('?');
  RequestHead head{.request = {.method = request.method_string(),
                               .path = target.substr(0, mark),
                               .query = mark == std::string::npos ? "" : target.substr(mark + 1),
                               .host = request["Host"],
                               .origin = request["Origin"],
                               .fetch_site = request["Sec-Fetch-Site"],
                               .fetch_dest = request["Sec-Fetch-Dest"]},
                   .keep_alive = request.keep_alive()};
  for (const auto& field : request) head.fields.emplace(field.name_string(), field.value());
  return head;
}

std::string format_head(const Response& response, std::span<const Header> headers, bool keep_alive) {
  beast::http::response<beast::http::empty_body> head{beast::http::int_to_status(response.status), 11};
  head.set("Content-Type", response.type);
  if (!response.location.empty()) head.set("Location", response.location);
  if (response.gzipped) head.set("Content-Encoding", "gzip");
  for (const auto& [name, value] : headers) head.set(name, value);
  if (!response.cache.empty()) head.set("Cache-Control", response.cache);
  head.keep_alive(keep_alive);
  if (!response.stream) head.content_length(body_of(response).size());
  return (std::ostringstream{} << head.base()).str();
}

std::string_view body_of(const Response& response) {
  return response.shared_body ? response.shared_body->bytes : response.body;
}

}  // namespace mixcast::http
