#include "edge/past/upstream.h"

#include "edge/past/disk_cache.h"
#include "platform/http/client.h"

namespace mixcast::past {
namespace {

using Kind = Answer::Kind;

constexpr Duration kHeadPatience = 1500ms;
constexpr Duration kSlicePatience = 3s;  // An origin holds a request for up to 2 s.
constexpr Duration kLongestQuiet = 2s;
// While another origin answers.
constexpr Duration kRestAfterFailure = 30s;
// A server closes a connection that has been idle for 5 s.
constexpr Duration kLongestIdle = 4s;

// A server that starts after the End begins the next event.
Duration rest_beside(const Head& head) { return head.ended ? kRestAfterFailure / 6 : kRestAfterFailure; }
// But it has nothing to offer yet, so the replay of a partner that still serves it comes first.
auto progress_of(const Head& head) { return std::tuple{!head.event.empty(), head.to, head.ended}; }

class Upstream final : public Source {
 public:
  Upstream(const ChannelId& channel, UpstreamOptions options, const std::atomic<std::uint16_t>& web_port)
      : channel_(channel), options_(std::move(options)), web_port_(web_port) {}

  void set_key(const std::optional<ServerKey>& key) override {
    const std::scoped_lock lock{mutex_};
    key_ = key;
  }

  // An origin that is cut off from its partners still answers, so the others are asked when one has no news.
  Answer fetch_head(const std::string& folder, const std::stop_token& stop) override {
    Answer best;
    std::string chosen;
    for (const std::string& origin : origins()) {
      if (stop.stop_requested()) break;
      if (best.head && failed_.contains(origin) && host_now() < failed_[origin] + rest_beside(*best.head))
        continue;
      http::Client::Answer got = fetch(origin, folder, kHeadName, kHeadPatience, stop);
      if (got.status == 404 && !best.head) best.kind = Kind::kAbsent;
      const std::optional<Head> head = verify_head(channel_, got.body);
      if (!head && got.status != 503) failed_[origin] = host_now();
      if (!head || (best.head && progress_of(*head) <= progress_of(*best.head))) continue;
      chosen = origin;
      best = {Kind::kFound, std::move(got.body), false, head};
      if (head->event.empty()) continue;
      if (head->last != std::exchange(newest_, head->last)) news_at_ = host_now();
      if (host_now() - news_at_ < kLongestQuiet) break;
    }
    if (best.head) follow(chosen);
    return best;
  }

  Answer fetch_slice(const std::string& folder, const SliceName& name, const std::stop_token& stop,
                     const http::Client::Progress& progress) override {
    std::call_once(opened_, [&] { open_cache(); });
    const std::string key = name.to_string();
    if (auto file = disk_ ? disk_->get(key) : std::nullopt; file && verify_slice(channel_, name, *file))
      return {Kind::kFound, std::move(*file), true};
    http::Client::Answer got = fetch(leader(), folder, key, kSlicePatience, stop, progress);
    const std::optional<Slice> slice = verify_slice(channel_, name, got.body);
    if (!slice) return {got.status == 404 ? Kind::kAbsent : Kind::kLater};
    if (disk_ && slice->is_final) disk_->put(key, got.body);
    return {Kind::kFound, std::move(got.body), slice->is_final};
  }

 private:
  struct Idle {
    std::string origin;
    Instant since;
    std::unique_ptr<http::Client> client;
  };

  // The leader comes first.
  std::vector<std::string> origins() {
    std::vector<std::string> urls = options_.origins;
    for (const std::string& url : options_.origins) {
      if (const std::uint16_t port = web_port_)
        urls.push_back(fmt::format("{}:{}", url.substr(0, url.rfind(':')), port));
    }
    std::ranges::rotate(urls, std::ranges::find(urls, leader()));
    return urls;
  }

  std::string leader() {
    const std::scoped_lock lock{mutex_};
    return leader_;
  }

  void follow(const std::string& origin) {
    const std::scoped_lock lock{mutex_};
    leader_ = origin;
  }

  void open_cache() {
    auto opened = DiskCache::open(options_.cache_folder, options_.cache_mb * 1'000'000, options_.share);
    if (!opened)
      return warn(fmt::format("--rewind-cache: {}, so the past is kept only in memory", opened.error()));
    disk_ = std::move(*opened);
  }

  http::Client::Answer fetch(const std::string& origin, const std::string& folder, std::string_view name,
                             Duration patience, const std::stop_token& stop,
                             const http::Client::Progress& progress = {}) {
    std::unique_lock lock{mutex_};
    const std::optional<ServerKey> key = key_;
    lock.unlock();
    std::string path = folder + (key ? key->path_of(name) : std::string{name});
    if (options_.are_guessed && name == kHeadName) path += fmt::format("?{}", kOnlyOrigins);
    if (!key) return get(origin, path, patience, stop, progress);
    // Nothing can be passed on early, but each piece still renews the patience.
    const http::Client::Progress keep_waiting = [](std::string_view, std::size_t) {};
    const http::Client::Answer got = get(origin, path, patience, stop, progress ? keep_waiting : nullptr);
    return {got.status, key->decrypt(name, got.body).value_or("")};
  }

  // The status is 0 if no answer came.
  http::Client::Answer get(const std::string& origin, const std::string& path, Duration patience,
                           const std::stop_token& stop, const http::Client::Progress& progress = {}) {
    std::unique_ptr<http::Client> client = take_client(origin);
    auto answer = client ? client->get(path, kMaxSliceBytes, patience, stop, progress) : fail("no client");
    if (!answer) return {};
    const std::scoped_lock lock{mutex_};
    idle_.push_back({origin, host_now(), std::move(client)});
    return std::move(*answer);
  }

  // The one that was used last, whose congestion window is still open.
  std::unique_ptr<http::Client> take_client(const std::string& origin) {
    std::unique_lock lock{mutex_};
    std::erase_if(idle_,
                  [](const Idle& each) { return !each.client || host_now() - each.since > kLongestIdle; });
    const auto found = std::ranges::find(idle_.rbegin(), idle_.rend(), origin, &Idle::origin);
    if (found != idle_.rend()) return std::move(found->client);
    lock.unlock();
    auto client = http::Client::open(origin, {.checks_server = false});
    return client ? std::make_unique<http::Client>(std::move(*client)) : nullptr;
  }

  const ChannelId channel_;
  const UpstreamOptions options_;
  const std::atomic<std::uint16_t>& web_port_;
  // Only one thread at a time fetches the head.
  SegmentId newest_ = -1;
  Instant news_at_ = kLongAgo;
  std::map<std::string, Instant> failed_;

  std::once_flag opened_;
  std::unique_ptr<DiskCache> disk_;
  std::mutex mutex_;
  std::optional<ServerKey> key_;
  std::string leader_;
  std::vector<Idle> idle_;
};

}  // namespace

void guess_origins(UpstreamOptions& options, const std::vector<std::string>& trackers) {
  if (!options.origins.empty()) return;
  options.are_guessed = true;
  for (const char* scheme : {"http://", "https://"}) {
    for (const std::string& tracker : trackers) options.origins.push_back(scheme + tracker);
  }
}

std::shared_ptr<Source> make_upstream(const ChannelId& channel, UpstreamOptions options,
                                      const std::atomic<std::uint16_t>& web_port) {
  return std::make_shared<Upstream>(channel, std::move(options), web_port);
}

}  // namespace mixcast::past
