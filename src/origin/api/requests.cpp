#include "origin/api/requests.h"

#include <fmt/format.h>

#include <charconv>
#include <chrono>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/crypto/crypto.h"

namespace mixcast::api {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxJsonBytes = 4096;
constexpr std::size_t kMaxUrlBytes = 1000;

template <typename... Args>
tl::unexpected<Refusal> invalid(fmt::format_string<Args...> format, Args&&... args) {
  return refuse(400, "invalid_value", format, std::forward<Args>(args)...);
}

Outcome<json> parse_object(std::string_view body, const std::vector<std::string>& members) {
  if (body.size() > kMaxJsonBytes)
    return refuse(413, "too_large", "a JSON body has at most {} bytes", kMaxJsonBytes);
  json object = json::parse(body, nullptr, false);
  // The parser takes a NUL for the end.
  if (!object.is_object() || body.find('\0') != std::string_view::npos)
    return refuse(400, "invalid_json", "the body must be a JSON object, in UTF-8");
  for (const auto& member : object.items()) {
    if (std::ranges::count(members, member.key()) == 0)
      return refuse(400, "unknown_member", "'{}' is not known here. The members are: [{}]", member.key(),
                    fmt::join(members, ", "));
  }
  return object;
}

Outcome<std::string> parse_text(std::string_view body, const std::string& member) {
  return parse_object(body, {member}).and_then([&](json object) -> Outcome<std::string> {
    if (!object[member].is_string()) return invalid("'{}' is required, as a string", member);
    return object[member].get<std::string>();
  });
}

bool is_plain(const std::string& text, std::size_t least, std::size_t most) {
  const auto plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_';
  };
  return text.size() >= least && text.size() <= most && std::ranges::all_of(text, plain);
}

bool is_title(const std::string& text) {
  const auto begins_character = [](unsigned char byte) { return (byte & 0xc0) != 0x80; };
  const auto is_control = [](unsigned char byte) { return byte < ' ' || byte == 0x7f; };
  static const std::regex wide_control{"\xc2[\x80-\x9f]|\u2028|\u2029"};  // C1, and the separators of lines.
  return std::cmp_less_equal(std::ranges::count_if(text, begins_character), kMaxTitleCharacters) &&
         std::ranges::none_of(text, is_control) && !std::regex_search(text, wide_control);
}

// Its segments before that are skipped by their lengths, since one may hold a whole thumbnail.
std::size_t first_scan(std::string_view jpeg) {
  const auto byte = [&](std::size_t at) -> std::size_t { return static_cast<unsigned char>(jpeg[at]); };
  for (std::size_t at = 2; (at = jpeg.find('\xff', at)) != std::string::npos && at + 4 <= jpeg.size();) {
    if (byte(at + 1) == 0xda) return at;
    at += byte(at + 1) == 0xff ? 1 : 2 + 256 * byte(at + 2) + byte(at + 3);
  }
  return std::string::npos;
}

// By the parts that its format begins and ends with. Nothing is decoded.
bool is_whole(const Poster& poster) {
  const auto has_in_order = [&](std::initializer_list<std::string_view> parts) {
    std::size_t at = 0;
    for (const std::string_view part : parts) at = poster.bytes.find(part, at);
    return at != std::string::npos;
  };
  if (poster.type == "image/jpeg")
    return poster.bytes.find("\xff\xd9", first_scan(poster.bytes)) != std::string::npos;
  if (poster.type == "image/png") return has_in_order({"\r\n\x1a\n", "IHDR", "IDAT", "IEND"});
  return has_in_order({"RIFF", "VP8"}) &&
         Reader{bytes_of(poster.bytes).subspan(4)}.u32() <= poster.bytes.size() - 8;
}

}  // namespace

bool is_moment(const std::string& text) {
  static const std::regex moment{
      R"((\d{4})-(\d\d)-(\d\d)T([01]\d|2[0-3]):[0-5]\d(:[0-5]\d(\.\d{1,9})?)?(Z|[+-]([01]\d|2[0-3]):[0-5]\d))"};
  std::smatch date;
  return std::regex_match(text, date, moment) &&
         (std::chrono::year{std::stoi(date[1])} / std::stoi(date[2]) / std::stoi(date[3])).ok();
}

bool is_good_stream_key(const std::string& key) { return is_plain(key, 10, 64); }

bool is_good_token(const std::string& token) { return is_plain(token, 20, 128); }

std::optional<WebhookUrl> split_url(const std::string& url) {
  static const std::regex server{
      R"((https?)://([A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\])(:([1-9]\d{0,4}))?)"};
  const auto is_visible = [](char letter) { return letter > ' ' && letter <= '~' && letter != '#'; };
  std::smatch parts;
  if (url.size() > kMaxUrlBytes || !std::ranges::all_of(url, is_visible) ||
      !std::regex_search(url, parts, server, std::regex_constants::match_continuous))
    return std::nullopt;
  const int usual_port = parts[1] == "https" ? 443 : 80;
  const int port = parts[4].matched ? std::stoi(parts[4]) : usual_port;
  std::string target = parts.suffix();
  if (target.empty() || target.starts_with('?')) target.insert(target.begin(), '/');
  if (port > UINT16_MAX || !target.starts_with('/')) return std::nullopt;
  return WebhookUrl{fmt::format("{}://{}:{}", parts.str(1), parts.str(2), port), target};
}

Outcome<> parse_nothing(std::string_view body) {
  return parse_object(body.empty() ? "{}" : body, {}).map([](const json&) {});
}

Outcome<Values> parse_page(std::string_view body) {
  return parse_object(body, {kTitle, kStartsAt}).and_then([](const json& object) -> Outcome<Values> {
    Values values;
    for (const auto& member : object.items()) {
      if (!member.value().is_string() && !member.value().is_null())
        return invalid("'{}' must be a string or null", member.key());
      const std::string& text = values[member.key()] =
          member.value().is_null() ? "" : member.value().get<std::string>();
      if (member.key() == kTitle && !is_title(text))
        return invalid("'title' is one line of at most {} characters", kMaxTitleCharacters);
      if (member.key() == kStartsAt && !text.empty() && !is_moment(text))
        return invalid("'starts_at' is a time with its zone, such as 2030-06-01T19:00+02:00");
    }
    return values;
  });
}

Outcome<Values> parse_delivery(std::string_view body) {
  return parse_object(body, {kMeshPercent, kBrowserRtp}).and_then([](const json& object) -> Outcome<Values> {
    if (object.empty()) return invalid("'mesh_percent' or 'browser_rtp' is required");
    Values values;
    for (const auto& member : object.items()) {
      const json& value = member.value();
      if (member.key() == kMeshPercent && (!value.is_number_unsigned() || value.get<std::uint64_t>() > 100))
        return invalid("'mesh_percent' is a whole number from 0 to 100");
      if (member.key() == kBrowserRtp && !value.is_boolean())
        return invalid("'browser_rtp' is true or false");
      values[member.key()] = value.dump();
    }
    return values;
  });
}

Outcome<SharedPoster> parse_poster(std::string_view body) {
  const auto poster = make_poster(std::string{body});
  const bool is_wrapped = body.starts_with("--") || body.starts_with('{');  // In a form, or in JSON.
  if (!poster)
    return refuse(415, "not_a_picture", "{}{}", poster.error(), is_wrapped ? ", as the body itself" : "");
  if (!is_whole(**poster))
    return refuse(415, "not_a_picture", "this {} is cut short or damaged", (*poster)->type);
  return *poster;
}

Outcome<std::string> parse_stream_key(std::string_view body) {
  auto key = parse_text(body, "key");
  if (key && !is_good_stream_key(*key)) return invalid("'key' is 10 to 64 letters, digits, '-' and '_'");
  return key;
}

Outcome<bool> parse_drained(std::string_view body) {
  return parse_object(body, {"drained"}).and_then([](json object) -> Outcome<bool> {
    if (!object["drained"].is_boolean()) return invalid("'drained' is required, as true or false");
    return object["drained"].get<bool>();
  });
}

Outcome<Term> parse_term(std::string_view body) {
  return parse_object(body, {"term"}).and_then([](json object) -> Outcome<Term> {
    const json& term = object["term"];
    if (!term.is_number_unsigned() || !std::in_range<Term>(term.get<std::uint64_t>()))
      return invalid("'term' is required: it is the number in the status's standby.term");
    return term.get<Term>();
  });
}

Outcome<std::string> parse_webhook_url(std::string_view body) {
  auto url = parse_text(body, "url");
  if (url && !split_url(*url))
    return invalid(
        "'url' is an http:// or https:// URL of at most {} ASCII characters, without a user or a fragment",
        kMaxUrlBytes);
  return url;
}

Outcome<EventNumber> parse_event_id(std::string_view text) {
  EventNumber id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  if (error != std::errc{} || end != text.end() || id < 1)
    return invalid("an event's id is a number from 1, as in the status's event.id");
  return id;
}

Outcome<> check_webhook_name(const std::string& name) {
  if (!is_plain(name, 1, 32)) return invalid("a webhook's name is 1 to 32 letters, digits, '-' and '_'");
  return {};
}

}  // namespace mixcast::api
