#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "base/units.h"

namespace mixcast::http {

struct ByteRange {
  std::size_t offset = 0;
  std::size_t size = 0;  // Above 0.

  bool operator==(const ByteRange&) const = default;
};

// `reference` as a browser would take it on the page at `base`. Only http:// and https:// pass.
Result<std::string> resolve_url(const std::string& base, const std::string& reference);
// Without its user, query and fragment, which may be secrets.
[[nodiscard]] std::string public_part(const std::string& url);

// What all Downloaders of one player share: its cookies, and the user and password of the site's URL, which
// go to the same scheme, host and port only.
class Session {
 public:
  explicit Session(std::string site);
  Session(const Session&) = delete;

 private:
  friend class Downloader;

  [[nodiscard]] std::string with_credentials(const std::string& url) const;

  const std::string site_;
  std::recursive_mutex mutex_;
  std::unique_ptr<void, void (*)(void*)> cookies_;
};

// Fetches files as a player does: it follows redirects, and keeps cookies and connections. It blocks.
class Downloader {
 public:
  struct File {
    Bytes bytes;
    std::string url;  // After any redirects.
  };

  // A stop makes every call fail within a second.
  Downloader(std::shared_ptr<Session> session, std::stop_token stop);

  Result<File> get(const std::string& url, std::optional<ByteRange> range, std::size_t max_bytes,
                   Duration patience);

 private:
  Result<File> fetch(const std::string& url, std::optional<ByteRange> range, std::size_t max_bytes,
                     Duration patience, bool decodes);

  std::shared_ptr<Session> session_;
  std::stop_token stop_;
  std::unique_ptr<void, void (*)(void*)> handle_;
};

}  // namespace mixcast::http
