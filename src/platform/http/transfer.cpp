#include "platform/http/transfer.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <list>
#include <set>

namespace mixcast::http {
namespace {

constexpr Duration kHeadStart = 200ms;  // Of each address over the next.

using Clock = std::chrono::steady_clock;
using Lines = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

Result<> load_files(SSL_CTX* context, const ClientTls& tls) {
  const auto unusable = [](const std::string& path, const char* what) {
    ERR_clear_error();
    return fail("{} cannot be read as {}, in PEM", path, what);
  };
  if (!tls.authority.empty() && SSL_CTX_load_verify_file(context, tls.authority.c_str()) != 1)
    return unusable(tls.authority, "a certificate");
  if (!tls.certificate.empty() && SSL_CTX_use_certificate_chain_file(context, tls.certificate.c_str()) != 1)
    return unusable(tls.certificate, "a certificate");
  if (!tls.key.empty() && SSL_CTX_use_PrivateKey_file(context, tls.key.c_str(), SSL_FILETYPE_PEM) != 1)
    return unusable(tls.key, "the certificate's key");
  return {};
}

// OpenSSL's default authorities follow SSL_CERT_FILE, and libcurl's do not.
CURLcode prepare_tls(CURL* /*easy*/, void* ssl_context, void* settings) {
  const auto& tls = *static_cast<const ClientTls*>(settings);
  auto* context = static_cast<SSL_CTX*>(ssl_context);
  if (tls.checks_server && tls.authority.empty()) SSL_CTX_set_default_verify_paths(context);
  return load_files(context, tls) ? CURLE_OK : CURLE_SSL_CERTPROBLEM;
}

CURLM* open_pool() {
  static const CURLcode initialized = curl_global_init(CURL_GLOBAL_DEFAULT);
  return initialized == CURLE_OK ? curl_multi_init() : nullptr;
}

void append(Lines& lines, const std::string& line) {
  lines.reset(curl_slist_append(lines.release(), line.c_str()));
}

// Attempts to connect, each to an address of its own. Only the first that succeeds sends the request. libcurl
// 7.88 races IPv6 against IPv4, but never leaves a silent address for another of its family.
struct Race {
  Clock::time_point deadline;
  Clock::time_point next_attempt = Clock::time_point::max();
  std::set<std::string> addresses;  // That have been tried.
  CURL* winner = nullptr;
};

// One attempt at a transfer.
class Exchange {
 public:
  Exchange(const Transfer& transfer, const ClientTls& tls, CURLM* pool, Race& race)
      : transfer_(transfer), pool_(pool), race_(race) {
    describe_request();
    describe_connection(tls);
    set(CURLOPT_ERRORBUFFER, error_.data());
    set(CURLOPT_OPENSOCKETFUNCTION, open_socket);
    set(CURLOPT_PREREQFUNCTION, on_connected);
    set(CURLOPT_HEADERFUNCTION, on_head_line);
    set(CURLOPT_WRITEFUNCTION, on_body);
    for (const CURLoption option :
         {CURLOPT_OPENSOCKETDATA, CURLOPT_PREREQDATA, CURLOPT_HEADERDATA, CURLOPT_WRITEDATA})
      set(option, this);
    curl_multi_add_handle(pool_, easy_.get());
  }
  Exchange(const Exchange&) = delete;
  ~Exchange() { curl_multi_remove_handle(pool_, easy_.get()); }

  [[nodiscard]] CURL* handle() const { return easy_.get(); }

  Result<Client::Answer> finish(CURLcode code) {
    if (code == CURLE_OK || has_enough_) return std::move(answer_);
    return fail("{}{}", code == CURLE_PEER_FAILED_VERIFICATION ? "certificate verify failed: " : "",
                error_.front() != '\0' ? error_.data() : curl_easy_strerror(code));
  }

 private:
  void set(CURLoption option, auto value) { curl_easy_setopt(easy_.get(), option, value); }

  void describe_request() {
    set(CURLOPT_URL, transfer_.url.c_str());
    set(CURLOPT_PROTOCOLS_STR, "http,https");
    set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set(CURLOPT_PATH_AS_IS, 1L);
    append(fields_, "Expect:");
    for (const auto& [name, value] : transfer_.fields) append(fields_, fmt::format("{}: {}", name, value));
    set(CURLOPT_HTTPHEADER, fields_.get());
    if (transfer_.body == nullptr) return;
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(transfer_.body->size()));
    set(CURLOPT_POSTFIELDS, transfer_.body->data());
  }

  void describe_connection(const ClientTls& tls) {
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_QUICK_EXIT, 1L);  // A lookup that hangs is not waited for.
    if (!transfer_.addresses.empty()) append(addresses_, transfer_.addresses);
    set(CURLOPT_RESOLVE, addresses_.get());
    if (!transfer_.uses_proxy) set(CURLOPT_PROXY, "");
    set(CURLOPT_SUPPRESS_CONNECT_HEADERS, 1L);
    set(CURLOPT_SSL_VERIFYPEER, tls.checks_server ? 1L : 0L);
    set(CURLOPT_SSL_VERIFYHOST, tls.checks_server ? 2L : 0L);
    set(CURLOPT_CAINFO, nullptr);
    set(CURLOPT_CAPATH, nullptr);
    set(CURLOPT_CA_CACHE_TIMEOUT, 0L);
    set(CURLOPT_SSL_CTX_FUNCTION, prepare_tls);
    set(CURLOPT_SSL_CTX_DATA, &tls);
  }

  static curl_socket_t open_socket(void* exchange, curlsocktype /*purpose*/, curl_sockaddr* to) {
    Race& race = static_cast<Exchange*>(exchange)->race_;
    if (!race.addresses.emplace(reinterpret_cast<const char*>(&to->addr), to->addrlen).second)
      return CURL_SOCKET_BAD;
    race.next_attempt = Clock::now() + kHeadStart;
    return socket(to->family, to->socktype | SOCK_CLOEXEC, to->protocol);
  }

  static int on_connected(void* exchange, char* /*ip*/, char* /*own_ip*/, int /*port*/, int /*own_port*/) {
    Exchange& self = *static_cast<Exchange*>(exchange);
    if (self.race_.winner != nullptr && self.race_.winner != self.handle()) return CURL_PREREQFUNC_ABORT;
    self.race_.winner = self.handle();
    if (self.transfer_.patience_to_connect) self.race_.deadline = Clock::now() + self.transfer_.patience;
    return CURL_PREREQFUNC_OK;
  }

  static std::size_t on_head_line(char* text, std::size_t /*one*/, std::size_t size, void* exchange) {
    Exchange& self = *static_cast<Exchange*>(exchange);
    long status = 0;
    curl_easy_getinfo(self.easy_.get(), CURLINFO_RESPONSE_CODE, &status);
    self.answer_.status = static_cast<int>(status);
    const bool is_blank = std::string_view{text, size}.find_first_not_of("\r\n") == std::string_view::npos;
    self.has_enough_ = is_blank && status >= 200 && !self.transfer_.max_body_bytes;
    return self.has_enough_ ? 0 : size;
  }

  static std::size_t on_body(char* bytes, std::size_t /*one*/, std::size_t size, void* exchange) {
    Exchange& self = *static_cast<Exchange*>(exchange);
    curl_off_t length = -1;
    curl_easy_getinfo(self.easy_.get(), CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &length);
    const std::size_t limit = self.transfer_.max_body_bytes.value_or(0);
    if (self.answer_.body.size() + size > limit || std::cmp_greater(length, limit)) return 0;
    self.answer_.body.append(bytes, size);
    if (self.transfer_.progress && self.answer_.status == 200 && length >= 0) {
      self.race_.deadline = Clock::now() + self.transfer_.patience;
      self.transfer_.progress(self.answer_.body, static_cast<std::size_t>(length));
    }
    return size;
  }

  const Transfer& transfer_;
  CURLM* pool_;
  Race& race_;
  Client::Answer answer_;
  bool has_enough_ = false;
  std::array<char, CURL_ERROR_SIZE> error_{};
  Lines fields_{nullptr, curl_slist_free_all};
  Lines addresses_{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> easy_{curl_easy_init(), curl_easy_cleanup};
};

}  // namespace

Result<> check_tls(const ClientTls& tls) {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context{SSL_CTX_new(TLS_client_method()),
                                                                  SSL_CTX_free};
  return load_files(context.get(), tls);
}

Session::Session(ClientTls tls) : tls_(std::move(tls)), pool_(open_pool(), curl_multi_cleanup) {}

Result<Client::Answer> Session::carry_out(const Transfer& transfer) {
  Race race{.deadline = Clock::now() + transfer.patience_to_connect.value_or(transfer.patience)};
  std::list<Exchange> attempts;
  attempts.emplace_back(transfer, tls_, pool_.get(), race);
  const std::stop_callback on_stop{transfer.stop, [this] { curl_multi_wakeup(pool_.get()); }};
  for (int count = 0; !transfer.stop.stop_requested() && Clock::now() < race.deadline;) {
    if (Clock::now() >= race.next_attempt) {
      race.next_attempt = Clock::time_point::max();
      if (race.winner == nullptr) attempts.emplace_back(transfer, tls_, pool_.get(), race);
    }
    curl_multi_perform(pool_.get(), &count);
    while (const CURLMsg* done = curl_multi_info_read(pool_.get(), &count)) {
      const auto attempt = std::ranges::find(attempts, done->easy_handle, &Exchange::handle);
      if (done->easy_handle == race.winner || attempts.size() == 1) return attempt->finish(done->data.result);
      attempts.erase(attempt);
    }
    const auto left = std::min(race.deadline, race.next_attempt) - Clock::now();
    curl_multi_poll(pool_.get(), nullptr, 0, std::max(0, static_cast<int>(left / 1ms) + 1), nullptr);
  }
  return fail("no {} in time", race.winner == nullptr ? "connection" : "answer");
}

}  // namespace mixcast::http
