#pragma once

#include <optional>

#include "base/term.h"
#include "origin/api/refusal.h"
#include "origin/api/settings.h"

// Reads and checks what scripts send. A member that is not known is refused, since it is usually a typo.
namespace mixcast::api {

inline constexpr std::size_t kMaxTitleCharacters = 200;

// In RFC 3339, with or without seconds.
[[nodiscard]] bool is_moment(const std::string& text);
// SRT sets the length. The rest is so that it can stand in a URL as it is.
[[nodiscard]] bool is_good_stream_key(const std::string& key);
[[nodiscard]] bool is_good_token(const std::string& token);

struct WebhookUrl {
  std::string server;  // As http::Client takes it.
  std::string target;  // The path and the query.
};
[[nodiscard]] std::optional<WebhookUrl> split_url(const std::string& url);

// These take a request's body.
Outcome<> parse_nothing(std::string_view body);
Outcome<Values> parse_page(std::string_view body);
Outcome<Values> parse_delivery(std::string_view body);
Outcome<SharedPoster> parse_poster(std::string_view body);
Outcome<std::string> parse_stream_key(std::string_view body);
Outcome<bool> parse_drained(std::string_view body);
Outcome<Term> parse_term(std::string_view body);
Outcome<std::string> parse_webhook_url(std::string_view body);

// These take a part of its path.
Outcome<EventNumber> parse_event_id(std::string_view text);
Outcome<> check_webhook_name(const std::string& name);

}  // namespace mixcast::api
