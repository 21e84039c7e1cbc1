#include "origin/ingest/hls/follower.h"

#include "origin/ingest/hls/framing.h"
#include "origin/ingest/hls/opener.h"
#include "origin/ingest/stage.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::size_t kMostWaiting = 8;
constexpr Duration kSegmentPatience = 5s;  // Besides two target durations.

std::optional<std::int64_t> newest_of_all(const Site& site, const Lineup& lineup) {
  http::Downloader downloader{site.session, {}};
  std::optional<std::int64_t> newest;
  for (std::string ignored; const Track& track : lineup.tracks) {
    const auto playlist = fetch_playlist(downloader, track.uri, site.wishes, Judging::kByEntry, ignored);
    if (!playlist) break;  // Its patience would hold up the start.
    if (!playlist->entries.empty())
      newest = std::min(playlist->entries.back().sequence, newest.value_or(INT64_MAX));
  }
  return newest;
}

}  // namespace

class Follower::Fetcher final : public TrackFollower::World {
 public:
  Fetcher(Follower& owner, std::size_t track, const std::stop_token& stop)
      : owner_(owner), track_(track), stop_(stop), downloader_(owner.site_.session, stop) {}

  Instant now() override { return host_now(); }

  Result<Playlist> list() override {
    auto playlist = fetch_playlist(downloader_, url_, owner_.site_.wishes, Judging::kByEntry, base_);
    if (!playlist) return tl::unexpected{playlist.error().why};
    const std::lock_guard lock{owner_.mutex_};
    owner_.states_[track_].target = playlist->target;
    return std::move(*playlist);
  }

  Result<Download> fetch(const Entry& entry, Duration target, bool is_new) override {
    const Opener::Fetch get = [&](const Resource& resource) { return download(resource, target); };
    if (is_new) opener_.forget();
    return (owner_.site_.wishes.is_carried ? carry(entry, get) : opener_.open(entry, get))
        .map([&](Opener::Opened opened) {
          return Download{.track = track_,
                          .name = entry.media.name(),
                          .url = http::resolve_url(base_, entry.media.uri).value_or(""),
                          .playlist_url = base_,
                          .bytes = std::move(opened.packets),
                          .lacking = std::move(opened.lacking),
                          .content = opened.content,
                          .duration = entry.duration};
        });
  }

  bool renew() override {
    const auto lineup = fetch_lineup(downloader_, owner_.site_);
    if (lineup && lineup->is_like(owner_.lineup_))
      url_ = lineup->tracks[track_].uri;
    else if (lineup)
      owner_.has_other_tracks_ = true;
    return !owner_.has_other_tracks_;
  }

  void hand_on(std::optional<Download> download, const Account& account) override {
    std::unique_lock lock{owner_.mutex_};
    owner_.changed_.wait(lock, stop_, [&] { return owner_.handovers_.size() < kMostWaiting; });
    if (download) download->target = std::ranges::max(owner_.states_, {}, &State::target).target;
    owner_.handovers_.push_back({track_, std::move(download), account});
    owner_.changed_.notify_all();
  }

  void lose(const std::string& what) override { owner_.lose_(what); }
  void tell(const std::string& news) override { ingest::tell(news); }

 private:
  Result<Bytes> download(const Resource& resource, Duration target) {
    return http::resolve_url(base_, resource.uri)
        .and_then([&](const std::string& url) {
          return downloader_.get(url, resource.range, kMostSegmentBytes, kSegmentPatience + 2 * target);
        })
        .map([](http::Downloader::File file) { return std::move(file.bytes); });
  }

  Result<Opener::Opened> carry(const Entry& entry, const Opener::Fetch& get) {
    return get(entry.media)
        .and_then([&](Bytes bytes) { return framing_.pass(host_now(), entry, std::move(bytes)); })
        .map([](Bytes bytes) {
          const std::uint64_t content = digest_of(bytes);
          return Opener::Opened{.packets = std::move(bytes), .content = content};
        });
  }

  Follower& owner_;
  std::size_t track_;
  std::stop_token stop_;
  http::Downloader downloader_;
  Opener opener_;
  Framing framing_;
  std::string url_ = owner_.lineup_.tracks[track_].uri;
  std::string base_;  // Where that last led.
};

Follower::Follower(Site site, Lineup lineup, const std::vector<TrackFollower::Start>& starts,
                   std::function<void(std::string_view)> lose)
    : site_(std::move(site)),
      lineup_(std::move(lineup)),
      lose_(std::move(lose)),
      states_(lineup_.tracks.size()) {
  const bool all_resume = std::ranges::all_of(starts, &TrackFollower::Start::resumes);
  const std::optional<std::int64_t> shared = all_resume ? std::nullopt : newest_of_all(site_, lineup_);
  for (TrackFollower::Start start : starts) {
    start.shared = shared;
    threads_.emplace_back(std::bind_front(&Follower::run, this, threads_.size(), std::move(start)));
  }
}

void Follower::run(std::size_t track, const TrackFollower::Start& start, const std::stop_token& stop) {
  Fetcher fetcher{*this, track, stop};
  TrackFollower follower{fetcher, http::public_part(lineup_.tracks[track].uri), site_.wishes.is_carried,
                         start};
  while (!stop.stop_requested() && !has_other_tracks_) {
    const Instant next = follower.poll();
    std::unique_lock lock{mutex_};
    states_[track].overdue = follower.overdue();
    states_[track].has_ended = follower.has_ended();
    changed_.notify_all();
    changed_.wait_for(lock, stop, next - host_now(), [&] { return has_other_tracks_.load(); });
  }
  const std::lock_guard lock{mutex_};
  states_[track].is_done = true;
}

std::optional<Follower::Handover> Follower::await(Instant until) {
  std::unique_lock lock{mutex_};
  if (!changed_.wait_for(lock, until - host_now(), [&] { return !handovers_.empty(); })) return std::nullopt;
  Handover handover = std::move(handovers_.front());
  handovers_.pop_front();
  changed_.notify_all();
  return handover;
}

bool Follower::has_ended() {
  const std::lock_guard lock{mutex_};
  return handovers_.empty() && std::ranges::all_of(states_, &State::has_ended);
}

bool Follower::is_outdated() {
  const std::lock_guard lock{mutex_};
  return handovers_.empty() && std::ranges::all_of(states_, &State::is_done);
}

std::string Follower::overdue() {
  const std::lock_guard lock{mutex_};
  return std::ranges::max(states_, {}, &State::overdue).overdue;
}

}  // namespace mixcast::ingest::hls
