#include "platform/http/framing.h"

#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

namespace mixcast::http {

namespace beast = boost::beast;

namespace {

// Some proxies add the port.
std::optional<Address> last_address_in(std::string_view list) {
  const std::string last{list.substr(list.find_last_of(", \t") + 1)};
  for (const std::string& text : {last, last + ":0", "[" + last + "]:0"}) {
    if (const auto address = Address::parse(text)) return *address;
  }
  return std::nullopt;
}

}  // namespace

Address client_of(const RequestHead& head, const Address& caller) {
  return head.forwarded_for && caller.is_loopback() ? Address{head.forwarded_for->ip, caller.port} : caller;
}

std::string agent_of(const RequestHead& head, const Address& caller) {
  return !head.is_proxied || (head.forwarded_for && caller.is_loopback()) ? head.agent : "";
}

std::optional<RequestHead> parse_head(std::string_view text) {
  beast::http::request_parser<beast::http::empty_body> parser;
  parser.body_limit(UINT64_MAX);
  beast::error_code error;
  parser.put(boost::asio::buffer(text), error);
  if (error || !parser.is_header_done()) return std::nullopt;

  const auto& request = parser.get();
  const std::string target = request.target();
  const std::size_t mark = target.find('?');
  RequestHead head{
      .request = {.method = request.method_string(),
                  .path = target.substr(0, mark),
                  .query = mark == std::string::npos ? "" : target.substr(mark + 1),
                  .host = request["Host"],
                  .origin = request["Origin"],
                  .fetch_site = request["Sec-Fetch-Site"],
                  .fetch_dest = request["Sec-Fetch-Dest"],
                  .authorization = request["Authorization"]},
      .agent = request.count("CDN-Loop") > 0 ? "" : request["User-Agent"],
      .websocket_key = beast::iequals(request["Upgrade"], "websocket") ? request["Sec-WebSocket-Key"] : "",
      // nginx adds no field, but asks in HTTP/1.0.
      .is_proxied = request.version() < 11 ||
                    request.count("Via") + request.count("Forwarded") + request.count("X-Forwarded-For") > 0,
      .keep_alive = request.keep_alive(),
      .has_body = !parser.is_done(),
      .expects_continue = beast::iequals(request["Expect"], "100-continue")};
  for (const auto& field : request) {
    const auto added = head.fields.emplace(field.name_string(), field.value());
    if (beast::iequals(added->first, "X-Forwarded-For")) head.forwarded_for = last_address_in(added->second);
  }
  return head;
}

struct BodyReader::Parser : beast::http::request_parser<beast::http::buffer_body> {};

BodyReader::BodyReader(std::string_view head, std::size_t max_bytes)
    : parser_(std::make_unique<Parser>()), max_bytes_(max_bytes) {
  parser_->body_limit(UINT64_MAX);
  beast::error_code ignored;
  parser_->put(boost::asio::buffer(head), ignored);
  parser_->eager(true);
}

BodyReader::~BodyReader() = default;

bool BodyReader::take(std::string& unread, Request& request) {
  if (unread.empty()) return true;
  std::string piece(unread.size(), '\0');
  parser_->get().body().data = piece.data();
  parser_->get().body().size = piece.size();
  beast::error_code error;
  unread.erase(0, parser_->put(boost::asio::buffer(unread), error));
  request.body.append(piece, 0, piece.size() - parser_->get().body().size);
  request.body_is_too_large = request.body_is_too_large || request.body.size() > max_bytes_;
  if (request.body_is_too_large) request.body.clear();
  return !error || (error == beast::http::error::need_more && unread.size() < kMaxHeadBytes);
}

bool BodyReader::is_done() const { return parser_->is_done(); }

std::string format_head(const Response& response, std::span<const Header> headers, bool keep_alive) {
  beast::http::response<beast::http::empty_body> head{beast::http::int_to_status(response.status), 11};
  head.set("Content-Type", response.type);
  if (!response.location.empty()) head.set("Location", response.location);
  if (response.gzipped) head.set("Content-Encoding", "gzip");
  for (const auto& [name, value] : headers) head.set(name, value);
  if (response.status != 200) head.set("Cache-Control", "no-store");
  if (!response.cache.empty()) head.set("Cache-Control", response.cache);
  for (const auto& [name, value] : response.fields) head.set(name, value);
  head.keep_alive(keep_alive);
  if (!response.stream) head.content_length(body_of(response).size());
  return (std::ostringstream{} << head.base()).str();
}

std::string_view body_of(const Response& response) {
  return response.shared_body ? response.shared_body->bytes : response.body;
}

}  // namespace mixcast::http
