#include "origin/ingest/hls/follower.h"

#include <boost/container_hash/hash.hpp>
#include <set>

#include "origin/ingest/hls/cursor.h"
#include "origin/ingest/hls/framing.h"
#include "origin/ingest/hls/opener.h"
#include "origin/ingest/hls/place.h"
#include "origin/ingest/stage.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::size_t kMostPlaylistBytes = 16 << 20;
constexpr std::size_t kMostWaiting = 8;
constexpr Duration kPlaylistPatience = 4s;
constexpr Duration kSegmentPatience = 5s;  // Besides two target durations.
constexpr Duration kPollPeriod = 200ms;    // While a segment is due. Each wait adds to every viewer's delay.
constexpr Duration kIdlePeriod = 1s;
constexpr int kStallTargets = 3;
constexpr std::size_t kSegmentsRemembered = 64;
constexpr Duration kLongestRetrying = 6s;         // For one segment, while later ones can be had.
constexpr Duration kLongestCarriedBacklog = 30s;  // The mesh takes twice as long to catch up.
constexpr Duration kComplaintPeriod = 30s;

std::string_view text_of(const Bytes& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// A packager that writes in place shows an empty file for a moment.
tl::expected<http::Downloader::File, Trouble> fetch_text(http::Downloader& downloader,
                                                         const std::string& url) {
  auto file = downloader.get(url, std::nullopt, kMostPlaylistBytes, kPlaylistPatience);
  if (file && !file->bytes.empty()) return std::move(*file);
  return tl::unexpected{Trouble{file ? http::public_part(url) + " is empty" : file.error()}};
}

auto refusal_of(const std::string& url) {
  return [&url](const std::string& why) {
    return Trouble{fmt::format("refused {}: {}", http::public_part(url), why), true};
  };
}

// A player's addresses are signed otherwise than ours, so the query cannot tell what it asks for.
Result<> check_names(const Playlist& playlist) {
  std::set<std::string> names;
  std::set<std::string> uris;
  for (const Entry& entry : playlist.entries) {
    const std::string& uri = entry.media.uri;
    const bool is_new_name = names.insert(uri.substr(0, uri.find('?')) + entry.media.name()).second;
    if (uris.insert(uri + entry.media.name()).second && !is_new_name)
      return fail("segments whose addresses differ only in the query cannot be carried");
  }
  return {};
}

Result<> check(const Playlist& playlist, const Wishes& wishes) {
  if (wishes.is_carried) return check_names(playlist);
  return playlist.entries.empty() ? Result<>{} : check_opening(playlist.entries.back());
}

std::optional<std::int64_t> newest_of_all(const Site& site, const Lineup& lineup) {
  http::Downloader downloader{site.session, {}};
  std::set<std::int64_t> newest;
  for (std::string ignored; const Track& track : lineup.tracks) {
    const auto playlist = fetch_playlist(downloader, track.uri, site.wishes, ignored);
    if (!playlist) break;  // Its patience would hold up the start.
    if (!playlist->entries.empty()) newest.insert(playlist->entries.back().sequence);
  }
  return newest.empty() ? std::nullopt : std::optional{*newest.begin()};
}

}  // namespace

tl::expected<Lineup, Trouble> fetch_lineup(http::Downloader& downloader, const Site& site) {
  return fetch_text(downloader, site.url).and_then([&](const http::Downloader::File& file) {
    const auto resolve = [&](Lineup lineup) -> Result<Lineup> {
      for (Track& track : lineup.tracks) {
        const auto url = http::resolve_url(file.url, track.uri);
        if (!url) return tl::unexpected{url.error()};
        track.uri = *url;
      }
      return lineup;
    };
    return parse_master(text_of(file.bytes))
        .and_then([&](const Master& master) {
          auto lineup = choose_lineup(master, site.url, site.wishes);
          if (lineup) survey(*lineup, master, file.url);
          return lineup;
        })
        .and_then(resolve)
        .map_error(refusal_of(site.url));
  });
}

tl::expected<Playlist, Trouble> fetch_playlist(http::Downloader& downloader, const std::string& url,
                                               const Wishes& wishes, std::string& last_url) {
  return fetch_text(downloader, url).and_then([&](const http::Downloader::File& file) {
    last_url = file.url;
    return parse_playlist(text_of(file.bytes))
        .and_then([&](Playlist playlist) {
          return check(playlist, wishes).map([&] { return std::move(playlist); });
        })
        .map_error(refusal_of(url));
  });
}

class Follower::TrackFollower {
 public:
  TrackFollower(Follower& owner, std::size_t track, Cursor cursor, const std::stop_token& stop)
      : owner_(owner),
        track_(track),
        stop_(stop),
        downloader_(owner.site_.session, stop),
        cursor_(std::move(cursor)) {}

  void run() {
    while (!stop_.stop_requested()) {
      const Instant next = poll();
      std::unique_lock lock{owner_.mutex_};
      owner_.changed_.wait_for(lock, stop_, next - host_now(), [] { return false; });
    }
  }

 private:
  enum class Back : std::uint8_t { kNo, kUnexplained, kRepeating };

  // Returns when to poll again.
  Instant poll() {
    const Instant began = host_now();
    const auto playlist = fetch_playlist(downloader_, url_, owner_.site_.wishes, base_);
    if (!playlist) {
      // One failure is usual: an address has expired, or the file is just being written.
      if (++failures_ > 1) complain(playlist.error().why);
      renew_url();
      return began + (failures_ > 1 ? kIdlePeriod : kPollPeriod);
    }
    failures_ = 0;
    owner_.note_target(playlist->target);
    Cursor::News news = cursor_.review(began, *playlist);
    if (news.has_restarted || news.missed > 0) {
      note_break(news, *playlist);
      // Another packager's playlist may reach back to what we have had.
      news.entries = keep_last(news.entries, began - grown_at_ + playlist->target);
    }
    if (const std::size_t listed = news.entries.size(); owner_.site_.wishes.is_carried) {
      news.entries = keep_last(news.entries, kLongestCarriedBacklog);
      if (news.entries.size() < listed)
        tell(fmt::format("left out {} segments of {} that are too old to carry", listed - news.entries.size(),
                         http::public_part(url_)));
    }
    if (!take(news.entries, *playlist)) return host_now() + kPollPeriod;
    if (!news.entries.empty()) grown_at_ = began;
    const bool has_stalled = began - grown_at_ > kStallTargets * playlist->target;
    note_state(playlist->has_ended ? "has ended"
               : has_stalled       ? "has stopped growing"
                                   : "",
               playlist->has_ended);
    if (!state_.empty()) return began + kIdlePeriod;
    return began +
           (news.entries.empty() ? kPollPeriod : std::max(kPollPeriod, news.entries.back().duration / 2));
  }

  // Passes over those that are followed by more than `reach`.
  std::span<const Entry> keep_last(std::span<const Entry> entries, Duration reach) {
    std::size_t kept = 0;
    for (Duration behind{}; kept < entries.size() && behind <= reach;)
      behind += entries[entries.size() - ++kept].duration;
    if (kept < entries.size()) cursor_.pass(entries[entries.size() - kept - 1]);
    return entries.last(kept);
  }

  // False if one is to be tried again, at the address that the playlist then has.
  bool take(std::span<const Entry> entries, const Playlist& playlist) {
    Duration behind{};
    for (const Entry& entry : entries) behind += entry.duration;
    for (const Entry& entry : entries) {
      behind -= entry.duration;
      auto download = entry.is_gap ? fail("the playlist marks it as a gap") : fetch(entry, playlist.target);
      if (!download && !entry.is_gap) {
        failing_since_ = std::min(failing_since_, host_now());
        if (host_now() >= next_renewal_) {
          next_renewal_ = host_now() + kIdlePeriod;
          renew_url();
        }
        if (!may_give_up(entry, playlist)) return false;
        download = fetch(entry, playlist.target);  // The server may have come back just now.
      }
      if (stop_.stop_requested()) return false;
      cursor_.pass(entry);
      if (!download) {
        has_break_ = true;
        const std::string what = fmt::format("the segment {}: {}", entry.media.name(), download.error());
        entry.is_gap ? tell("left out " + what) : owner_.lose_(what);
        continue;
      }
      failing_since_ = kNever;
      if (is_repeat(*download)) continue;
      if (!download->lacking.empty())
        owner_.lose_(fmt::format("part of the segment {}: {}", download->name, download->lacking));
      const bool follows_break = std::exchange(has_break_, false);
      download->behind = behind;
      download->listed = entry.sequence - playlist.entries.front().sequence + 1;
      download->is_discontinuous = entry.is_discontinuous || follows_break;
      owner_.add(std::move(*download), stop_);
    }
    return true;
  }

  // While the newest cannot be had either, the server is down, and waiting costs nothing.
  bool may_give_up(const Entry& entry, const Playlist& playlist) {
    const Entry& newest = playlist.entries.back();
    return host_now() - failing_since_ >= kLongestRetrying &&
           (playlist.has_ended || (&entry != &newest && download(newest.media, playlist.target)));
  }

  // A playlist that has gone back is a cache's or a backup's for as long as it lists what we have had.
  bool is_repeat(const Download& segment) {
    const std::pair seen{segment.name, boost::hash_range(segment.bytes.begin(), segment.bytes.end())};
    const bool is_known = std::ranges::count(had_, seen) > 0;
    if (went_back_ == Back::kUnexplained) {
      tell(fmt::format("{} has {}", http::public_part(url_),
                       is_known ? "gone back, and its repeats are left out" : "begun anew"));
      has_break_ = has_break_ || !is_known;
    }
    went_back_ = went_back_ != Back::kNo && is_known ? Back::kRepeating : Back::kNo;
    if (went_back_ == Back::kRepeating) return true;
    had_.push_back(seen);
    if (had_.size() > kSegmentsRemembered) had_.pop_front();
    return false;
  }

  Result<Bytes> download(const Resource& resource, Duration target) {
    return http::resolve_url(base_, resource.uri)
        .and_then([&](const std::string& url) {
          return downloader_.get(url, resource.range, kMostSegmentBytes, kSegmentPatience + 2 * target);
        })
        .map([](http::Downloader::File file) { return std::move(file.bytes); });
  }

  Result<Download> fetch(const Entry& entry, Duration target) {
    const Opener::Fetch get = [&](const Resource& resource) { return download(resource, target); };
    if (entry.is_discontinuous || has_break_ || went_back_ != Back::kNo)
      opener_.forget();  // A new file may have an old name.
    const auto if_whole = [&](Bytes bytes) {
      return framing_.pass(host_now(), entry, std::move(bytes)).map([](Bytes whole) {
        return Opener::Opened{std::move(whole)};
      });
    };
    return (owner_.site_.wishes.is_carried ? get(entry.media).and_then(if_whole) : opener_.open(entry, get))
        .map([&](Opener::Opened opened) {
          return Download{.track = track_,
                          .name = entry.media.name(),
                          .url = http::resolve_url(base_, entry.media.uri).value_or(""),
                          .playlist_url = base_,
                          .bytes = std::move(opened.packets),
                          .lacking = std::move(opened.lacking),
                          .duration = entry.duration};
        });
  }

  // The master playlist has fresh signatures and cookies.
  void renew_url() {
    const auto lineup = fetch_lineup(downloader_, owner_.site_);
    if (lineup && lineup->is_like(owner_.lineup_))
      url_ = lineup->tracks[track_].uri;
    else if (lineup)
      owner_.is_outdated_ = true;
  }

  void note_break(const Cursor::News& news, const Playlist& playlist) {
    renew_url();
    if (news.has_restarted) {
      // After its end, a packager may be given the same file again.
      if (has_ended_ && playlist.entries.front().sequence <= 1 && !playlist.has_ended) had_.clear();
      has_ended_ = false;
      went_back_ = Back::kUnexplained;
      return;
    }
    has_break_ = true;
    const bool is_loss = failing_since_ != kNever && went_back_ == Back::kNo;
    went_back_ = Back::kRepeating;  // It may only have been numbered anew.
    const std::string name = http::public_part(url_);
    if (is_loss)
      return owner_.lose_(
          fmt::format("{} segments of {}, which left it before they could be fetched", news.missed, name));
    tell(fmt::format("{} has skipped {} numbers: segments left it unseen, or its packager has begun anew",
                     name, news.missed));
  }

  void note_state(std::string_view state, bool has_ended) {
    has_ended_ = has_ended_ || has_ended;
    if (std::exchange(state_, state) == state) return;
    tell(fmt::format("{} {}", http::public_part(url_), state.empty() ? "goes on" : state));
    const std::lock_guard lock{owner_.mutex_};
    owner_.ended_[track_] = has_ended;
  }

  void complain(const std::string& why) {
    if (stop_.stop_requested() || host_now() < next_complaint_) return;
    next_complaint_ = host_now() + kComplaintPeriod;
    tell(why);
  }

  Follower& owner_;
  std::size_t track_;
  std::stop_token stop_;
  http::Downloader downloader_;
  Cursor cursor_;
  Opener opener_;
  Framing framing_;
  std::string url_ = owner_.lineup_.tracks[track_].uri;
  std::string base_;  // Where that last led.
  std::string_view state_;
  int failures_ = 0;  // Of the playlist, in a row.
  bool has_break_ = false;
  bool has_ended_ = false;  // Since it last began.
  Back went_back_ = Back::kNo;
  std::deque<std::pair<std::string, std::size_t>> had_;  // Each segment's name and digest.
  Instant grown_at_ = host_now();
  Instant failing_since_ = kNever;
  Instant next_renewal_ = kLongAgo;
  Instant next_complaint_ = kLongAgo;
};

Follower::Follower(Site site, Lineup lineup, bool takes_newest, std::function<void(std::string_view)> lose)
    : site_(std::move(site)),
      lineup_(std::move(lineup)),
      lose_(std::move(lose)),
      ended_(lineup_.tracks.size()) {
  const Cursor cursor{takes_newest, newest_of_all(site_, lineup_)};
  for (std::size_t track = 0; track < lineup_.tracks.size(); ++track) {
    threads_.emplace_back([this, track, cursor](const std::stop_token& stop) {
      TrackFollower{*this, track, cursor, stop}.run();
    });
  }
}

std::optional<Download> Follower::await(Instant until) {
  std::unique_lock lock{mutex_};
  if (!changed_.wait_for(lock, until - host_now(), [&] { return !downloads_.empty(); })) return std::nullopt;
  Download download = std::move(downloads_.front());
  downloads_.pop_front();
  changed_.notify_all();
  return download;
}

bool Follower::has_ended() {
  const std::lock_guard lock{mutex_};
  return downloads_.empty() && std::ranges::count(ended_, false) == 0;
}

void Follower::note_target(Duration target) {
  const std::lock_guard lock{mutex_};
  longest_target_ = std::max(longest_target_, target);
}

void Follower::add(Download download, const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  changed_.wait(lock, stop, [&] { return downloads_.size() < kMostWaiting; });
  download.target = longest_target_;
  downloads_.push_back(std::move(download));
  changed_.notify_all();
}

}  // namespace mixcast::ingest::hls
