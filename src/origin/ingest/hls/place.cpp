#include "origin/ingest/hls/place.h"

#include <curl/curl.h>

namespace mixcast::ingest::hls {
namespace {

struct Address {
  std::string site;
  std::string path;
};

// A playlist that the master playlist names.
struct Offer {
  std::string uri;
  Address address;
  std::string content;  // As the master playlist describes it.
  std::string group;    // Of audio.
  bool is_variant = false;
  bool is_followed = false;
};

std::string unescaped(const std::string& path) {
  const std::unique_ptr<char, decltype(&curl_free)> text{
      curl_easy_unescape(nullptr, path.c_str(), 0, nullptr), curl_free};
  return text ? text.get() : "";
}

Address address_of(const std::string& url) {
  const std::string plain = http::public_part(url);
  const std::size_t path_start = std::min(plain.find('/', plain.find("//") + 2), plain.size());
  return {plain.substr(0, path_start), unescaped(plain.substr(path_start))};
}

std::string_view folder_of(std::string_view path) { return path.substr(0, path.rfind('/') + 1); }

std::string_view common_folder(std::string_view one, std::string_view other) {
  return folder_of({one.begin(), std::ranges::mismatch(one, other).in1});
}

// Two audio tracks of one group are a fan's choice, even in one language.
bool is_backup(const Offer& later, const Offer& first) {
  return later.content == first.content && later.is_variant == first.is_variant &&
         (later.is_variant || later.group != first.group) &&
         (later.address.site != first.address.site || later.address.path != first.address.path);
}

// Without the backups that are not followed.
std::vector<Offer> offers_of(const Master& master, const std::string& master_url, const Lineup& lineup) {
  std::vector<Offer> offers;
  const auto add = [&](Offer offer) {
    const auto url = http::resolve_url(master_url, offer.uri);
    if (!url || offer.uri.empty()) return;
    offer.address = address_of(*url);
    offer.is_followed = std::ranges::count(lineup.tracks, offer.uri, &Track::uri) > 0;
    if (offer.is_followed || std::ranges::none_of(offers, std::bind_front(is_backup, offer)))
      offers.push_back(std::move(offer));
  };
  for (const Master::Variant& variant : master.variants)
    add({.uri = variant.uri,
         .content = fmt::format("{} {} {}", variant.bandwidth, variant.height, variant.codecs),
         .is_variant = true});
  for (const Master::Audio& audio : master.audios)
    add({.uri = audio.uri, .content = audio.language, .group = audio.group});
  return offers;
}

// The folder that is `depth` above the file.
std::string_view root_of(std::string_view path, int depth) {
  std::string_view root = folder_of(path);
  for (int step = 0; step < depth && root.size() > 1; ++step)
    root = folder_of(root.substr(0, root.size() - 1));
  return root;
}

std::vector<std::string> query_of(const std::string& url) {
  std::vector<std::string> pairs;
  for (std::size_t at = url.find('?'), end = 0; at != std::string::npos; at = end) {
    end = url.find('&', at + 1);
    pairs.push_back(url.substr(at + 1, end - at - 1));
  }
  return pairs;
}

}  // namespace

Place place_of(const Download& download, const Track& track) {
  const Address playlist = address_of(download.playlist_url);
  const Address segment = address_of(download.url);
  const Address named = address_of(track.uri);
  std::string_view root = root_of(named.path, track.depth);
  // A redirect may move the root, as into a session's folder, or the playlist below it.
  root = playlist.path.ends_with(named.path.substr(root.size())) ? root_of(playlist.path, track.depth)
                                                                 : common_folder(root, playlist.path);
  root = common_folder(root, segment.path);
  return {segment.site + std::string{root}, std::string{folder_of(segment.path).substr(root.size())},
          query_of(download.url)};
}

void survey(Lineup& lineup, const Master& master, const std::string& master_url) {
  const std::vector<Offer> offers = offers_of(master, master_url, lineup);
  if (offers.empty()) return;
  std::string_view root = offers.front().address.path;
  for (const Offer& offer : offers) root = common_folder(root, offer.address.path);
  for (Track& track : lineup.tracks) {
    const auto own = std::ranges::find(offers, track.uri, &Offer::uri);
    if (own == offers.end()) continue;
    const std::string folders = "/" + std::string{folder_of(own->address.path).substr(root.size())};
    track.depth = static_cast<int>(std::ranges::count(folders, '/')) - 1;
    for (const Offer& other : offers) {
      if (other.is_followed || other.is_variant != own->is_variant) continue;
      const std::string_view folder = folder_of(other.address.path);
      const bool passes_for_a_prefix = folder != folder_of(own->address.path) && folder.ends_with(folders);
      track.has_rivals = true;
      track.has_twin |= passes_for_a_prefix || other.address.path == own->address.path;
    }
  }
}

}  // namespace mixcast::ingest::hls
