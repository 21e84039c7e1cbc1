#include "origin/ingest/hls/site.h"

#include <set>

#include "origin/ingest/hls/opener.h"
#include "origin/ingest/hls/place.h"

namespace mixcast::ingest::hls {
namespace {

constexpr std::size_t kMostPlaylistBytes = 16 << 20;
constexpr Duration kPlaylistPatience = 4s;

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
void judge_names(Playlist& playlist) {
  std::set<std::string> names;
  std::set<std::string> uris;
  for (Entry& entry : playlist.entries) {
    const std::string& uri = entry.media.uri;
    const bool is_new_name = names.insert(uri.substr(0, uri.find('?')) + entry.media.name()).second;
    if (uris.insert(uri + entry.media.name()).second && !is_new_name)
      entry.flaw = "segments whose addresses differ only in the query cannot be carried";
  }
}

Result<Playlist> judge(Playlist playlist, const Wishes& wishes, Judging judging) {
  if (wishes.is_carried) judge_names(playlist);
  if (judging == Judging::kByEntry) return playlist;
  for (const Entry& entry : playlist.entries) {
    if (!entry.flaw.empty()) return fail("{}", entry.flaw);
  }
  if (playlist.is_on_demand) return fail("it is video on demand (EXT-X-PLAYLIST-TYPE:VOD), and not live");
  if (wishes.is_carried || playlist.entries.empty()) return playlist;
  return check_opening(playlist.entries.back()).map([&] { return std::move(playlist); });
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
                                               const Wishes& wishes, Judging judging, std::string& last_url) {
  return fetch_text(downloader, url).and_then([&](const http::Downloader::File& file) {
    last_url = file.url;
    return parse_playlist(text_of(file.bytes), judging)
        .and_then([&](Playlist playlist) { return judge(std::move(playlist), wishes, judging); })
        .map_error(refusal_of(url));
  });
}

}  // namespace mixcast::ingest::hls
