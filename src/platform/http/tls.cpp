#include "platform/http/tls.h"

#include <sys/stat.h>

#include <boost/asio/ssl.hpp>
#include <condition_variable>
#include <csignal>
#include <filesystem>
#include <map>
#include <thread>

#include "platform/http/certificate.h"
#include "platform/http/tls_transport.h"

namespace mixcast::http {
namespace {

bool is_premature(asio::ssl::context& context) {
  return X509_cmp_current_time(X509_get0_notBefore(SSL_CTX_get0_certificate(context.native_handle()))) > 0;
}

bool is_valid(asio::ssl::context& context) {
  return !is_premature(context) &&
         X509_cmp_current_time(X509_get0_notAfter(SSL_CTX_get0_certificate(context.native_handle()))) > 0;
}

Result<std::shared_ptr<asio::ssl::context>> load(const Certificate& certificate,
                                                 asio::ssl::context* in_use = nullptr) {
  const auto unusable = [&](std::string_view why) {
    return fail("cannot use the certificate {} with the key {}: {}", certificate.chain, certificate.key, why);
  };
  auto context = new_context();
  boost::system::error_code error;
  context->use_certificate_chain_file(certificate.chain, error);
  if (!error) context->use_private_key_file(certificate.key, asio::ssl::context::pem, error);
  const bool is_pair = !error && SSL_CTX_check_private_key(context->native_handle()) == 1;
  ERR_clear_error();
  if (!is_pair) return unusable(error ? error.message() : "the key is of another kind");
  if (in_use != nullptr && is_valid(*in_use) && is_premature(*context))
    return unusable("it is not valid yet");
  std::tm end{};
  ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context->native_handle())), &end);
  *certificate.expires = timegm(&end);
  return context;
}

struct LastGood {
  std::mutex mutex;
  std::shared_ptr<asio::ssl::context> context;
};

// It lasts as long as the process, since each event has a new server, and may begin during a renewal.
std::shared_ptr<LastGood> last_good_of(const Certificate& certificate) {
  static std::mutex mutex;
  static std::map<std::pair<std::string, std::string>, std::shared_ptr<LastGood>> by_files;
  const std::scoped_lock lock{mutex};
  return by_files.try_emplace({certificate.chain, certificate.key}, std::make_shared<LastGood>())
      .first->second;
}

// Follows the files on a thread of its own, so that a slow disk holds up no viewer.
class Renewing {
 public:
  explicit Renewing(Certificate certificate) : certificate_(std::move(certificate)) {}

  Result<> start() {
    const Result<> loaded = reload();
    return (context() ? Result<>{} : loaded).map([&] {
      // A pipe can be read only once.
      std::error_code ignored;
      if (!std::filesystem::is_regular_file(certificate_.chain, ignored) ||
          !std::filesystem::is_regular_file(certificate_.key, ignored))
        return;
      watcher_ = std::jthread{std::bind_front(&Renewing::watch, this)};
    });
  }

  std::unique_ptr<Transport> transport(tcp::socket& socket) { return tls_transport(socket, context()); }

  [[nodiscard]] std::shared_ptr<asio::ssl::context> context() const {
    const std::scoped_lock lock{good_->mutex};
    return good_->context;
  }

 private:
  using Stamps = std::array<std::tuple<ino_t, std::time_t, long>, 2>;

  [[nodiscard]] Stamps stamps() const {
    const auto of = [](const std::string& path) {
      struct stat file {};
      ::stat(path.c_str(), &file);
      return std::tuple{file.st_ino, file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
    };
    return {of(certificate_.chain), of(certificate_.key)};
  }

  Result<> reload() {
    const Stamps before = stamps();
    return load(certificate_, context().get()).map([&](const std::shared_ptr<asio::ssl::context>& context) {
      const std::scoped_lock lock{good_->mutex};
      good_->context = context;
      loaded_ = before;
    });
  }

  void watch(const std::stop_token& stop) {
    // The two files are not replaced at the same moment.
    constexpr int kQuietFailures = 3;
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);  // Signals are for the main loop.
    std::mutex unshared;
    std::unique_lock lock{unshared};
    std::condition_variable_any never;
    for (int failures = 0; !never.wait_for(lock, stop, 1s, [&] { return stop.stop_requested(); });) {
      const Result<> done = stamps() == loaded_ ? Result<>{} : reload();
      failures = done ? 0 : failures + 1;
      if (failures == kQuietFailures + 1) certificate_.warn(done.error() + "; the earlier pair stays in use");
    }
  }

  Certificate certificate_;
  Stamps loaded_{};
  std::shared_ptr<LastGood> good_ = last_good_of(certificate_);
  std::jthread watcher_;
};

}  // namespace

Result<Connection::MakeTransport> transport_for(const std::optional<Certificate>& certificate) {
  if (!certificate) return Connection::MakeTransport{plain_transport};
  const auto tls = std::make_shared<Renewing>(*certificate);
  return tls->start().map(
      [&] { return Connection::MakeTransport{std::bind_front(&Renewing::transport, tls)}; });
}

Result<CurrentPair> follow_certificate(const Certificate& certificate) {
  const auto tls = std::make_shared<Renewing>(certificate);
  return tls->start().map([&]() -> CurrentPair {
    return [tls] {
      const auto context = tls->context();
      return std::shared_ptr<SSL_CTX>{context, context->native_handle()};
    };
  });
}

std::string pair_as_pem(SSL_CTX& context) {
  const std::unique_ptr<BIO, int (*)(BIO*)> text{BIO_new(BIO_s_mem()), BIO_free};
  PEM_write_bio_X509(text.get(), SSL_CTX_get0_certificate(&context));
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(&context, &chain);
  for (int i = 0; i < sk_X509_num(chain); ++i) PEM_write_bio_X509(text.get(), sk_X509_value(chain, i));
  PEM_write_bio_PrivateKey(text.get(), SSL_CTX_get0_privatekey(&context), nullptr, nullptr, 0, nullptr,
                           nullptr);
  std::string pem(BIO_ctrl_pending(text.get()), '\0');
  BIO_read(text.get(), pem.data(), static_cast<int>(pem.size()));
  return pem;
}

void inherit_pair(const Certificate& certificate, const std::string& pem) {
  const auto context = new_context();
  boost::system::error_code error;
  context->use_certificate_chain(asio::buffer(pem), error);
  if (!error) context->use_private_key(asio::buffer(pem), asio::ssl::context::pem, error);
  ERR_clear_error();
  const auto good = last_good_of(certificate);
  const std::scoped_lock lock{good->mutex};
  if (!error) good->context = context;
}

Result<> check_certificate(const std::optional<Certificate>& certificate) {
  return certificate ? load(*certificate).map([](const auto&) {}) : Result<>{};
}

}  // namespace mixcast::http
