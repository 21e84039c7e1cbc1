#include "platform/http/downloader.h"

#include <curl/curl.h>

#include <cstdlib>

namespace mixcast::http {
namespace {

constexpr long kMostRedirects = 10;
constexpr long kLongestConnectingS = 4;
constexpr long kLongestSilenceS = 7;  // A packager may make a segment only when it is asked for.

using Url = std::unique_ptr<CURLU, decltype(&curl_url_cleanup)>;

struct Body {
  Bytes bytes;
  std::size_t limit = 0;
};

Url parse(const std::string& text) {
  Url url{curl_url(), curl_url_cleanup};
  curl_url_set(url.get(), CURLUPART_URL, text.c_str(), 0);
  return url;
}

std::string text_of(const Url& url, CURLUPart part = CURLUPART_URL, unsigned flags = 0) {
  char* text = nullptr;
  curl_url_get(url.get(), part, &text, flags);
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
  // All the rest may be a secret, such as a key.
  const std::size_t colon = reference.substr(0, 16).find(':');
  return fail("an address that begins with '{}' is not an http or https URL",
              reference.substr(0, colon == std::string::npos ? 1 : colon + 1));
}

std::string public_part(const std::string& url) {
  const Url parts = parse(url);
  for (const CURLUPart part : {CURLUPART_USER, CURLUPART_PASSWORD, CURLUPART_QUERY, CURLUPART_FRAGMENT})
    curl_url_set(parts.get(), part, nullptr, 0);
  return text_of(parts);
}

Session::Session(std::string site)
    : site_(std::move(site)), cookies_(curl_share_init(), [](void* share) { curl_share_cleanup(share); }) {
  const curl_lock_function lock = [](CURL*, curl_lock_data, curl_lock_access, void* mutex) {
    static_cast<std::recursive_mutex*>(mutex)->lock();
  };
  const curl_unlock_function unlock = [](CURL*, curl_lock_data, void* mutex) {
    static_cast<std::recursive_mutex*>(mutex)->unlock();
  };
  curl_share_setopt(cookies_.get(), CURLSHOPT_USERDATA, &mutex_);
  curl_share_setopt(cookies_.get(), CURLSHOPT_LOCKFUNC, lock);
  curl_share_setopt(cookies_.get(), CURLSHOPT_UNLOCKFUNC, unlock);
  curl_share_setopt(cookies_.get(), CURLSHOPT_SHARE, CURL_LOCK_DATA_COOKIE);
}

std::string Session::with_credentials(const std::string& url) const {
  const Url site = parse(site_);
  const Url other = parse(url);
  const auto is_same = [&](CURLUPart part) {
    return text_of(site, part, CURLU_DEFAULT_PORT) == text_of(other, part, CURLU_DEFAULT_PORT);
  };
  const bool is_own = is_same(CURLUPART_SCHEME) && is_same(CURLUPART_HOST) && is_same(CURLUPART_PORT);
  if (!is_own || text_of(site, CURLUPART_USER).empty() || !text_of(other, CURLUPART_USER).empty()) return url;
  for (const CURLUPart part : {CURLUPART_USER, CURLUPART_PASSWORD})
    curl_url_set(other.get(), part, text_of(site, part).c_str(), 0);
  return text_of(other);
}

Downloader::Downloader(std::shared_ptr<Session> session, std::stop_token stop)
    : session_(std::move(session)), stop_(std::move(stop)), handle_(curl_easy_init(), curl_easy_cleanup) {
  curl_easy_setopt(handle_.get(), CURLOPT_SHARE, session_->cookies_.get());
  curl_easy_setopt(handle_.get(), CURLOPT_COOKIEFILE, "");
}

Result<Downloader::File> Downloader::get(const std::string& url, std::optional<ByteRange> range,
                                         std::size_t max_bytes, Duration patience) {
  return fetch(session_->with_credentials(url), range, max_bytes, patience, !range);
}

Result<Downloader::File> Downloader::fetch(const std::string& url, std::optional<ByteRange> range,
                                           std::size_t max_bytes, Duration patience, bool decodes) {
  const auto set = [&](CURLoption option, auto value) { curl_easy_setopt(handle_.get(), option, value); };
  const std::string bytes = range ? fmt::format("{}-{}", range->offset, range->offset + range->size - 1) : "";
  Body body{.limit = max_bytes};
  set(CURLOPT_URL, url.c_str());
  set(CURLOPT_RANGE, range ? bytes.c_str() : nullptr);
  set(CURLOPT_ACCEPT_ENCODING, decodes ? "" : nullptr);
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_FOLLOWLOCATION, 1L);
  set(CURLOPT_MAXREDIRS, kMostRedirects);
  set(CURLOPT_USERAGENT, "mixcast");
  set(CURLOPT_FAILONERROR, 1L);
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TIMEOUT_MS, static_cast<long>(patience / 1ms));
  set(CURLOPT_CONNECTTIMEOUT, kLongestConnectingS);
  set(CURLOPT_LOW_SPEED_LIMIT, 1L);
  set(CURLOPT_LOW_SPEED_TIME, kLongestSilenceS);
  if (const char* authorities = std::getenv("SSL_CERT_FILE")) set(CURLOPT_CAINFO, authorities);
  set(CURLOPT_WRITEFUNCTION, take);
  set(CURLOPT_WRITEDATA, &body);
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_XFERINFOFUNCTION, is_stopped);
  set(CURLOPT_XFERINFODATA, &stop_);

  const CURLcode code = curl_easy_perform(handle_.get());
  // An object store may keep a Content-Encoding from the upload that is no compression. Browsers ignore it.
  if (code == CURLE_BAD_CONTENT_ENCODING && decodes) return fetch(url, range, max_bytes, patience, false);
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
