// What scripts send to the API, and the settings as they are stored.
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "origin/api/requests.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace mixcast::api;
  const std::string text{data, data + size};
  std::ignore = parse_event_id(text);
  std::ignore = parse_nothing(text);
  std::ignore = parse_page(text);
  std::ignore = parse_page(R"({"title":)" + text + "}");
  std::ignore = parse_page(R"({"starts_at":"2030-)" + text + R"("})");
  std::ignore = parse_poster(text);
  std::ignore = parse_stream_key(R"({"key":)" + text + "}");
  std::ignore = parse_drained(R"({"drained":)" + text + "}");
  std::ignore = parse_term(R"({"term":)" + text + "}");
  if (const auto url = parse_webhook_url(R"({"url":"http://)" + text + R"("})"))
    MIXCAST_CHECK(split_url(*url)->target.find_first_of(" \r\n") == std::string::npos);
  if (const auto settings = parse_settings(text))
    MIXCAST_CHECK(parse_settings(write_settings(*settings).dump()) == *settings);
  return 0;
}
