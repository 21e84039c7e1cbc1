#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace mixcast::http {

using Fields = std::vector<std::pair<std::string, std::string>>;

struct Request {
  Address from;
  std::string method;
  std::string path;
  std::string query;  // After the "?".
  // The headers that tell who is asking. Empty when absent.
  std::string host;
  std::string origin;
  std::string fetch_site;
  std::string fetch_dest;
  std::string authorization;
  std::string agent;  // See agent_of().
  // See ServerOptions::max_body_bytes. A body that is too large is left out.
  std::string body;
  bool body_is_too_large = false;
};

// The body of a response that goes on. A client that falls behind is dropped, never waited for.
class Stream {
 public:
  virtual ~Stream() = default;
  virtual void send(std::shared_ptr<const Bytes> chunk) = 0;
  // A client that has not taken the chunks before this one within `patience` is dropped. On a busy server
  // this chunk may wait a little for more.
  virtual void send_within(Duration /*patience*/, std::shared_ptr<const Bytes> chunk) {
    send(std::move(chunk));
  }
  // After what has been sent.
  virtual void end() = 0;
};

// A body that another thread is still receiving. It has its full size once any of it is ready.
struct ArrivingBody {
  std::string bytes;
  std::atomic<std::size_t> ready = 0;
  std::atomic<bool> failed = false;  // The responses that carry it are broken off.
};

// Bytes that many responses carry at once, so that slow readers cannot each make us hold a copy.
struct SharedBody {
  std::string_view bytes;
  std::shared_ptr<const void> owner;       // None if they last for ever.
  const ArrivingBody* arriving = nullptr;  // If they are its bytes.
};

struct Response {
  int status = 200;
  std::string type = "text/plain; charset=utf-8";
  std::string body;
  std::optional<SharedBody> shared_body;  // In place of `body`.
  bool gzipped = false;
  bool closes = false;   // The connection, even if the client would keep it.
  std::string location;  // Of a redirection.
  std::string cache;     // Replaces the server's Cache-Control.
  Fields fields;         // More headers.
  // A better answer may come. For so long the request is held, and handled anew at each Server::ask_again().
  Duration hold{};
  // And at least this often.
  Duration recheck = 1h;
  // It is paced by Server::limit_bulk_rate(), and so delays no other answer.
  bool is_bulk = false;
  // For a request that must be handled only once: while it is held, this is polled for the better answer.
  std::function<std::optional<Response>()> await;
  // Before each such poll it is told whether the client still waits, and after the last that it does not.
  std::function<void(bool)> note_client;
  // If set, it is given the body to write. That expires when the client is gone.
  std::function<void(std::weak_ptr<Stream>)> stream;
};

inline Response not_found() { return {.status = 404, .body = "not found\n"}; }

using Handler = std::function<Response(const Request&)>;

}  // namespace mixcast::http
