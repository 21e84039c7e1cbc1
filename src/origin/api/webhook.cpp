#include "origin/api/webhook.h"

#include <sodium.h>

#include <future>
#include <nlohmann/json.hpp>

#include "base/crypto/crypto.h"
#include "origin/api/settings_file.h"
#include "origin/archive/disk.h"
#include "platform/http/client.h"

namespace mixcast::api {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WebhookMessage, id, body)

namespace {

constexpr Duration kPatience = 10s;
constexpr Duration kFirstPause = 250ms;
constexpr Duration kLongestPause = 30s;
constexpr Duration kSettingsLast = 1s;
constexpr Duration kWaitForEtcd = 5s;
constexpr Duration kWaitForDisk = 30s;
constexpr std::size_t kMaxOutboxBytes = 16'000'000;

std::string to_base64(ByteView bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();
  return text;
}

Result<std::deque<WebhookMessage>> read_outbox(const Path& path) {
  if (!is_there(path)) return {};
  const auto bytes = read_file(path, kMaxOutboxBytes);
  if (!bytes) return fail("{}", bytes.error());
  try {
    return nlohmann::json::parse(*bytes).get<std::deque<WebhookMessage>>();
  } catch (const nlohmann::json::exception&) {
    warn(fmt::format("{} is damaged, so its webhook messages are not sent", path.string()));
    return {};
  }
}

}  // namespace

std::string sign_webhook(ByteView secret, const WebhookMessage& message, std::int64_t time_s) {
  const std::string text = fmt::format("{}.{}.{}", message.id, time_s, message.body);
  std::array<std::uint8_t, crypto_auth_hmacsha256_BYTES> mac{};
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, secret.data(), secret.size());
  crypto_auth_hmacsha256_update(&state, bytes_of(text).data(), text.size());
  crypto_auth_hmacsha256_final(&state, mac.data());
  return "v1," + to_base64(mac);
}

Webhook::Webhook(std::string url, const Seed& secret, Path outbox)
    : secret_(secret),
      outbox_(std::move(outbox)),
      status_{.url = std::move(url), .secret = "whsec_" + to_base64(secret)},
      sender_(std::bind_front(&Webhook::run, this, load())) {}

// A disk's errors may pass. Until then nothing is posted or saved, which would overtake or replace the
// file's.
bool Webhook::load() {
  const auto stored = read_outbox(outbox_);
  if (!stored && host_now() - created_ < kWaitForDisk) return false;
  if (!stored) warn(fmt::format("{}, so its webhook messages are not sent", stored.error()));
  const std::scoped_lock lock{mutex_};
  const bool has_unsaved = !pending_.empty();
  if (stored && !is_loaded_) pending_.insert(pending_.begin(), stored->begin(), stored->end());
  is_loaded_ = true;
  if (has_unsaved) save();
  return true;
}

void Webhook::set_url(const std::string& url, std::optional<Instant> current_at) {
  const std::scoped_lock lock{mutex_};
  status_.url = url;
  current_at_ = current_at;
  changed_.notify_one();
}

void Webhook::send(WebhookMessage message) {
  const std::scoped_lock lock{mutex_};
  pending_.push_back(std::move(message));
  if (pending_.size() > kMaxPending) {
    pending_.pop_front();
    ++status_.dropped;
  }
  save();
  changed_.notify_one();
}

void Webhook::clear() {
  const std::scoped_lock lock{mutex_};
  pending_.clear();
  is_loaded_ = true;
  save();
}

void Webhook::wait_for_disk() {
  const auto done = std::make_shared<std::promise<void>>();
  const std::future<void> saved = done->get_future();
  disk_.post([done](const std::stop_token&) { done->set_value(); });
  saved.wait();
}

Webhook::Status Webhook::status() const {
  const std::scoped_lock lock{mutex_};
  Status status = status_;
  status.pending = pending_.size();
  return status;
}

void Webhook::run(bool has_outbox, const std::stop_token& stop) {
  for (; !has_outbox && !stop.stop_requested(); has_outbox = load()) std::this_thread::sleep_for(100ms);
  Duration pause{};
  for (std::unique_lock lock{mutex_}; changed_.wait(lock, stop, [&] {
         return !pending_.empty() && current_at_;
       }) && !stop.stop_requested();) {
    wait_for_settings(lock, stop);
    if (pending_.empty() || stop.stop_requested()) continue;
    const std::string url = status_.url;
    const WebhookMessage message = pending_.front();
    lock.unlock();
    const Result<> delivered = deliver(url, message, stop);
    if (!delivered && pause == 0s && !stop.stop_requested())
      warn(fmt::format("{} fails, and is repeated: {}", outbox_.stem().string(), delivered.error()));
    lock.lock();
    status_.last_error = delivered ? "" : delivered.error();
    pause = delivered ? 0s : std::clamp(2 * pause, kFirstPause, kLongestPause);
    if (delivered && !pending_.empty() && pending_.front().id == message.id) {
      pending_.pop_front();
      save();
    }
    changed_.wait_for(lock, stop, pause, [&] { return status_.url != url; });
  }
}

// A partner may have deleted the webhook while this server was away. The wait is bounded, since a server
// without etcd has trouble to tell of.
void Webhook::wait_for_settings(std::unique_lock<std::mutex>& lock, const std::stop_token& stop) {
  const auto may_post = [&] {
    return current_at_ > host_now() - kSettingsLast || current_at_ == waited_in_vain_;
  };
  if (!changed_.wait_for(lock, stop, kWaitForEtcd, may_post)) waited_in_vain_ = current_at_;
}

// Each has a connection of its own, since messages are too rare to keep one.
Result<> Webhook::deliver(const std::string& url, const WebhookMessage& message,
                          const std::stop_token& stop) const {
  const std::int64_t time_s = std::time(nullptr);
  const http::Fields fields{{"Content-Type", "application/json"},
                            {"User-Agent", "mixcast"},
                            {"webhook-id", message.id},
                            {"webhook-timestamp", std::to_string(time_s)},
                            {"webhook-signature", sign_webhook(secret_, message, time_s)}};
  return http::post_for_status(url, fields, message.body, kPatience, stop)
      .and_then([](int status) -> Result<> {
        if (status / 100 != 2) return fail("HTTP status {}", status);
        return {};
      });
}

void Webhook::save() {
  if (!is_loaded_) return;
  disk_.post([this](const std::stop_token&) {
    std::unique_lock lock{mutex_};
    const std::deque<WebhookMessage> pending = pending_;
    lock.unlock();
    if (pending.empty()) return void(::unlink(outbox_.c_str()));
    replace_file(outbox_, nlohmann::json(pending).dump()).or_else(warn);
  });
}

}  // namespace mixcast::api
