#include "origin/ingest/hls/place.h"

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
  bool is_variant = false;
};

Address address_of(const std::string& url) {
  const std::string plain = http::public_part(url);
  const std::size_t path_start = std::min(plain.find('/', plain.find("//") + 2), plain.size());
  return {plain.substr(0, path_start), plain.substr(path_start)};
}

std::string_view folder_of(std::string_view path) { return path.substr(0, path.rfind('/') + 1); }

std::string_view common_folder(std::string_view one, std::string_view other) {
  return folder_of({one.begin(), std::ranges::mismatch(one, other).in1});
}

std::vector<Offer> offers_of(const Master& master, const std::string& master_url) {
  std::vector<Offer> offers;
  const auto add = [&](const std::string& uri, std::string content, bool is_variant) {
    if (const auto url = http::resolve_url(master_url, uri); url && !uri.empty())
      offers.push_back({uri, address_of(*url), std::move(content), is_variant});
  };
  for (const Master::Variant& variant : master.variants)
    add(variant.uri, fmt::format("{} {} {}", variant.bandwidth, variant.height, variant.codecs), true);
  for (const Master::Audio& audio : master.audios) add(audio.uri, audio.language, false);
  return offers;
}

bool is_backup(const Offer& one, const Offer& other) {
  return one.address.site != other.address.site && one.content == other.content;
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
  std::string_view root = folder_of(playlist.path);
  for (int step = 0; step < track.depth && root.size() > 1; ++step)
    root = folder_of(root.substr(0, root.size() - 1));
  root = common_folder(root, segment.path);
  return {segment.site + std::string{root}, std::string{folder_of(segment.path).substr(root.size())},
          query_of(download.url)};
}

void survey(Lineup& lineup, const Master& master, const std::string& master_url) {
  const std::vector<Offer> offers = offers_of(master, master_url);
  for (Track& track : lineup.tracks) {
    const auto own = std::ranges::find(offers, track.uri, &Offer::uri);
    if (own == offers.end()) continue;
    std::string_view root = own->address.path;
    for (const Offer& other : offers) {
      root = common_folder(root, other.address.path);
      const bool is_followed = std::ranges::count(lineup.tracks, other.uri, &Track::uri) > 0;
      if (is_followed || is_backup(*own, other)) continue;
      track.has_rivals |= other.is_variant == own->is_variant;
      track.has_twin |= other.address.path == own->address.path;
    }
    track.depth = static_cast<int>(std::ranges::count(own->address.path.substr(root.size()), '/'));
  }
}

}  // namespace mixcast::ingest::hls
