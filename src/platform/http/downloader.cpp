#include "platform/http/downloader.h"

#include <curl/curl.h>

#include <cstdlib>

namespace mixcast::http {
namespace {

constexpr long kMostRedirects = 10;
constexpr long kLongestSilenceS = 4;

using Url = std::unique_ptr<CURLU, decltype(&curl_url_cleanup)>;

struct Body {
  Bytes bytes;
  std::size_t limit = 0;
};

std::string text_of(const Url& url) {
  char* text = nullptr;
  curl_url_get(url.get(), CURLUPART_URL, &text, 0);
  const std::unique_ptr<char, decltype(&curl_free)> owned{text, curl_free};
  return text != nullptr ? text : "";
}

std::size_t take(char* bytes, std::size_t /*one*/, std::size_t size, void* into) {
  Body& body = *static_cast<Body*>(into);
  if (body.bytes.size() + size > body.limit) return 0;
  body.bytes.insert(body.bytes.end(), bytes, bytes + size);
  return size;
}

int is_stopped(void* stop, curl_off_t /*total*/, curl_off_t /*done*/, curl_off_t /*to_send*/,
               curl_off_t /*sent*/) {
  return static_cast<int>(static_cast<std::stop_token*>(stop)->stop_requested());
}

}  // namespace

Result<std::string> resolve_url(const std::string& base, const std::string& reference) {
  const Url url{curl_url(), curl_url_cleanup};
  const bool is_url =
      curl_url_set(url.get(), CURLUPART_URL, base.c_str(), 0) == CURLUE_OK &&
      curl_url_set(url.get(), CURLUPART_URL, reference.c_str(), CURLU_ALLOW_SPACE) == CURLUE_OK;
  std::string text = is_url ? text_of(url) : "";
  if (text.starts_with("http://") || text.starts_with("https://")) return text;
  return fail("'{}' is not an http or https URL",
              reference.substr(0, std::min<std::size_t>(reference.find('?'), 100)));
}

std::string public_part(const std::string& url) {
  const Url parts{curl_url(), curl_url_cleanup};
  curl_url_set(parts.get(), CURLUPART_URL, url.c_str(), 0);
  for (const CURLUPart part : {CURLUPART_USER, CURLUPART_PASSWORD, CURLUPART_QUERY, CURLUPART_FRAGMENT})
    curl_url_set(parts.get(), part, nullptr, 0);
  return text_of(parts);
}

Downloader::Downloader(std::stop_token stop)
    : stop_(std::move(stop)), handle_(curl_easy_init(), curl_easy_cleanup) {}

Result<Downloader::File> Downloader::get(const std::string& url, std::optional<ByteRange> range,
                                         std::size_t max_bytes, Duration patience) {
  const auto set = [&](CURLoption option, auto value) { curl_easy_setopt(handle_.get(), option, value); };
  const std::string bytes = range ? fmt::format("{}-{}", range->offset, range->offset + range->size - 1) : "";
  Body body{.limit = max_bytes};
  set(CURLOPT_URL, url.c_str());
  set(CURLOPT_RANGE, range ? bytes.c_str() : nullptr);
  set(CURLOPT_ACCEPT_ENCODING, range ? nullptr : "");
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_FOLLOWLOCATION, 1L);
  set(CURLOPT_MAXREDIRS, kMostRedirects);
  set(CURLOPT_COOKIEFILE, "");
  set(CURLOPT_USERAGENT, "mixcast");
  set(CURLOPT_FAILONERROR, 1L);
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TIMEOUT_MS, static_cast<long>(patience / 1ms));
  set(CURLOPT_CONNECTTIMEOUT, kLongestSilenceS);
  set(CURLOPT_LOW_SPEED_LIMIT, 1L);
  set(CURLOPT_LOW_SPEED_TIME, kLongestSilenceS);
  if (const char* authorities = std::getenv("SSL_CERT_FILE")) set(CURLOPT_CAINFO, authorities);
  set(CURLOPT_WRITEFUNCTION, take);
  set(CURLOPT_WRITEDATA, &body);
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_XFERINFOFUNCTION, is_stopped);
  set(CURLOPT_XFERINFODATA, &stop_);

  const CURLcode code = curl_easy_perform(handle_.get());
  long status = 0;
  const char* last_url = nullptr;
  curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status);
  curl_easy_getinfo(handle_.get(), CURLINFO_EFFECTIVE_URL, &last_url);
  const std::string name = public_part(url);
  if (code == CURLE_HTTP_RETURNED_ERROR) return fail("{} is answered with the status {}", name, status);
  if (code == CURLE_WRITE_ERROR) return fail("{} has over {} MB", name, max_bytes >> 20);
  if (code != CURLE_OK) return fail("cannot fetch {}: {}", name, curl_easy_strerror(code));
  if (range && status != 206) return fail("the server of {} ignores byte ranges", name);
  if (range && body.bytes.size() != range->size) return fail("{} lacks the bytes {}", name, bytes);
  return File{std::move(body.bytes), last_url};
}

}  // namespace mixcast::http
