#pragma once

#include <map>

#include "platform/http/message.h"

// HTTP/1.1 as bytes. Beast does the work, behind this header.
namespace mixcast::http {

inline constexpr std::size_t kMaxHeadBytes = 8192;

using Header = std::pair<const char*, const char*>;

struct RequestHead {
  Request request;  // Without `from`.
  std::multimap<std::string, std::string> fields;
  std::optional<Address> forwarded_for;  // The last in X-Forwarded-For, which the nearest proxy has written.
  std::string agent;
  std::string websocket_key;  // If it asks for a WebSocket.
  bool is_proxied = false;
  bool keep_alive = false;
  bool has_body = false;
  bool expects_continue = false;
};

// `text` ends with the empty line. Nothing if it is malformed.
[[nodiscard]] std::optional<RequestHead> parse_head(std::string_view text);

// Who asks: the caller, or whom it names if it is a proxy on this machine. Any other could name anyone.
[[nodiscard]] Address client_of(const RequestHead& head, const Address& caller);
// The client's User-Agent. Empty if the client seems to be a cache, which gives one answer to all programs.
[[nodiscard]] std::string agent_of(const RequestHead& head, const Address& caller);

// Reads a request's body, by its length or in chunks. It reads to the end also beyond the limit, since a
// client that is still sending would miss the refusal.
class BodyReader {
 public:
  // `head` is the text that parse_head() took.
  BodyReader(std::string_view head, std::size_t max_bytes);
  BodyReader(const BodyReader&) = delete;
  ~BodyReader();

  // Moves what belongs to the body from `unread` into `request`. False if it is malformed.
  [[nodiscard]] bool take(std::string& unread, Request& request);
  [[nodiscard]] bool is_done() const;

 private:
  struct Parser;

  std::unique_ptr<Parser> parser_;
  std::size_t max_bytes_;
};

[[nodiscard]] std::string format_head(const Response& response, std::span<const Header> headers,
                                      bool keep_alive);
[[nodiscard]] std::string_view body_of(const Response& response);

}  // namespace mixcast::http
