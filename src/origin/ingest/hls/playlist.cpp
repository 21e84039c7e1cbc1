#include "origin/ingest/hls/playlist.h"

#include <sodium.h>

#include <charconv>
#include <map>

namespace mixcast::ingest::hls {
namespace {

constexpr double kLongestSegmentS = 60;
constexpr double kLongestOutageS = 86'400;                      // A packager lists one as part of a segment.
constexpr std::int64_t kLargestNumber = std::int64_t{1} << 60;  // So that no sum overflows.

// A URI has no tag.
struct Line {
  std::string_view tag;
  std::string_view value;
};

using Attributes = std::map<std::string_view, std::string>;

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t\r") + 1);
}

// What precedes the first `end`. Both are taken from `rest`.
std::string_view take_until(std::string_view& rest, char end) {
  const std::string_view taken = rest.substr(0, rest.find(end));
  rest.remove_prefix(std::min(taken.size() + 1, rest.size()));
  return taken;
}

Result<std::vector<Line>> lines_of(std::string_view text) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  if (text.substr(0, 1000).find("<MPD") != std::string_view::npos)
    return fail("it is DASH, and only HLS is supported");
  std::vector<Line> lines;
  while (!text.empty()) {
    std::string_view line = trimmed(take_until(text, '\n'));
    if (line.empty()) continue;
    const std::string_view tag = line.starts_with('#') ? take_until(line, ':') : "";
    if (tag == "#EXT-X-DEFINE") return fail("variables (EXT-X-DEFINE) are not supported");
    lines.push_back({tag, trimmed(line)});
  }
  if (lines.empty() || lines.front().tag != "#EXTM3U")
    return fail("it is no HLS playlist, since it does not begin with #EXTM3U");
  return lines;
}

Attributes attributes_of(std::string_view rest) {
  Attributes attributes;
  while (!rest.empty()) {
    std::string& value = attributes[trimmed(take_until(rest, '='))];
    const bool is_quoted = rest.starts_with('"');
    rest.remove_prefix(is_quoted ? 1 : 0);
    value = take_until(rest, is_quoted ? '"' : ',');
    if (is_quoted) take_until(rest, ',');
  }
  return attributes;
}

// The one with which `text` begins.
template <typename Number>
std::optional<Number> number_in(std::string_view text, Number most) {
  Number number{};
  const bool is_read = std::from_chars(text.data(), text.data() + text.size(), number).ec == std::errc{};
  return is_read && number >= 0 && number <= most ? std::optional{number} : std::nullopt;
}

// Reads the lines of a media playlist in turn.
class PlaylistReader {
 public:
  explicit PlaylistReader(Judging judging) : judging_(judging) {}

  Result<> read(const Line& line);
  Playlist playlist;

 private:
  Result<> add_entry(std::string_view uri);
  Result<> read_duration(const Line& line);
  // By entry, a failure becomes the flaw of the entries that it bears on.
  Result<> note(Result<> outcome, std::string& flaw) const;
  Result<> read_key(Attributes attributes);
  Result<> read_init(Attributes attributes);
  static Result<http::ByteRange> range_in(std::string_view text, std::size_t usual_offset);

  Judging judging_;
  Entry next_;
  std::string key_flaw_;
  std::string init_flaw_;
  bool has_duration_ = false;
  bool key_is_fresh_ = false;  // No segment has followed it.
  std::size_t range_end_ = 0;
};

Result<> PlaylistReader::read(const Line& line) {
  const auto [tag, value] = line;
  if (tag.empty()) return add_entry(value);
  if (tag == "#EXT-X-KEY") return note(read_key(attributes_of(value)), key_flaw_);
  if (tag == "#EXT-X-MAP") return note(read_init(attributes_of(value)), init_flaw_);
  if (tag == "#EXT-X-BYTERANGE")
    return note(range_in(value, range_end_).map([&](http::ByteRange range) { next_.media.range = range; }),
                next_.flaw);
  if (tag == "#EXT-X-STREAM-INF") return fail("it is a master playlist, where a media playlist belongs");
  if (tag == "#EXT-X-I-FRAMES-ONLY")
    return fail("a playlist of keyframes (EXT-X-I-FRAMES-ONLY) is not supported");
  if (tag == "#EXT-X-SKIP")
    return fail("delta updates (EXT-X-SKIP) are not supported. Take _HLS_skip out of the URL");
  if (tag == "#EXTINF" || tag == "#EXT-X-TARGETDURATION") return read_duration(line);
  if (tag == "#EXT-X-MEDIA-SEQUENCE") {
    const auto sequence = number_in(value, kLargestNumber);
    if (!sequence || !playlist.entries.empty())
      return fail("{} is not a number before the first segment", tag);
    next_.sequence = *sequence;
  }
  next_.is_discontinuous |= tag == "#EXT-X-DISCONTINUITY";
  next_.is_gap |= tag == "#EXT-X-GAP";
  playlist.has_ended |= tag == "#EXT-X-ENDLIST";
  playlist.is_on_demand |= tag == "#EXT-X-PLAYLIST-TYPE" && value == "VOD";
  return {};
}

Result<> PlaylistReader::read_duration(const Line& line) {
  const bool is_strict = judging_ == Judging::kWhole;
  const auto seconds = number_in(line.value, is_strict ? kLongestSegmentS : kLongestOutageS);
  if (!seconds)
    return is_strict ? fail("{} is not a number of seconds up to {}", line.tag, kLongestSegmentS)
                     : Result<>{};
  if (line.tag == "#EXTINF")
    std::tie(next_.duration, has_duration_) = std::pair{from_ms(*seconds * 1000), true};
  playlist.target = std::max(playlist.target, from_ms(std::min(*seconds, kLongestSegmentS) * 1000));
  return {};
}

Result<> PlaylistReader::note(Result<> outcome, std::string& flaw) const {
  if (judging_ == Judging::kWhole) return outcome;
  flaw = outcome ? "" : outcome.error();
  return {};
}

Result<> PlaylistReader::add_entry(std::string_view uri) {
  if (!std::exchange(has_duration_, false)) {
    if (judging_ == Judging::kWhole) return fail("a segment lacks its #EXTINF");
    next_.duration = playlist.target;
  }
  if (next_.flaw.empty()) next_.flaw = key_flaw_.empty() ? init_flaw_ : key_flaw_;
  next_.media.uri = uri;
  if (next_.media.range) range_end_ = next_.media.range->offset + next_.media.range->size;
  playlist.entries.push_back(next_);
  next_ = {.sequence = next_.sequence + 1, .media = {.key = next_.media.key}, .init = next_.init};
  key_is_fresh_ = false;
  return {};
}

Result<> PlaylistReader::read_key(Attributes attributes) {
  Key key{.method = attributes["METHOD"], .uri = attributes["URI"], .format = attributes["KEYFORMAT"]};
  if (key.format == "identity") key.format.clear();
  if (const std::string& iv = attributes["IV"]; !iv.empty()) {
    std::string digits = iv.substr(std::min<std::size_t>(2, iv.size()));
    digits.insert(0, 32 - std::min<std::size_t>(digits.size(), 32), '0');
    if (sodium_hex2bin(key.iv.emplace().data(), 16, digits.data(), digits.size(), nullptr, nullptr,
                       nullptr) != 0)
      return fail("a key's IV is not a number of 128 bits in hex");
  }
  // Keys in a row are one key in several formats.
  const bool has_plain =
      std::exchange(key_is_fresh_, true) && next_.media.key && next_.media.key->format.empty();
  if (!has_plain || key.format.empty())
    next_.media.key = key.method == "NONE" ? std::nullopt : std::optional{key};
  return {};
}

Result<> PlaylistReader::read_init(Attributes attributes) {
  next_.init = {.uri = attributes["URI"], .key = next_.media.key};
  if (!attributes.contains("BYTERANGE")) return {};
  return range_in(attributes["BYTERANGE"], 0).map([&](http::ByteRange range) { next_.init->range = range; });
}

Result<http::ByteRange> PlaylistReader::range_in(std::string_view text, std::size_t usual_offset) {
  const auto size = number_in<std::size_t>(take_until(text, '@'), INT32_MAX);
  const auto offset = text.empty() ? usual_offset : number_in<std::size_t>(text, kLargestNumber);
  if (size.value_or(0) == 0 || !offset) return fail("a byte range is not like SIZE@OFFSET");
  return http::ByteRange{*offset, *size};
}

Master::Variant variant_of(Attributes attributes) {
  std::string_view size = attributes["RESOLUTION"];
  take_until(size, 'x');
  return {.bandwidth = number_in(attributes["BANDWIDTH"], kLargestNumber).value_or(0),
          .height = number_in(size, 10'000).value_or(0),
          .codecs = attributes["CODECS"],
          .audio_group = attributes["AUDIO"]};
}

}  // namespace

std::string Resource::name() const {
  const std::string path = uri.substr(0, uri.find_first_of("?#"));
  const std::string file = path.substr(path.rfind('/') + 1);
  return range ? fmt::format("{}?{}-{}", file, range->offset, range->offset + range->size) : file;
}

Result<Master> parse_master(std::string_view text) {
  return lines_of(text).map([](const std::vector<Line>& lines) {
    Master master;
    std::optional<Master::Variant> next;
    for (const auto [tag, value] : lines) {
      if (tag == "#EXT-X-STREAM-INF") next = variant_of(attributes_of(value));
      if (tag.empty() && next) master.variants.emplace_back(*std::exchange(next, std::nullopt)).uri = value;
      if (tag != "#EXT-X-MEDIA") continue;
      if (Attributes media = attributes_of(value); media["TYPE"] == "AUDIO")
        master.audios.push_back(
            {media["URI"], media["GROUP-ID"], media["LANGUAGE"], media["DEFAULT"] == "YES"});
    }
    return master;
  });
}

Result<Playlist> parse_playlist(std::string_view text, Judging judging) {
  return lines_of(text).and_then([judging](const std::vector<Line>& lines) -> Result<Playlist> {
    PlaylistReader reader{judging};
    for (const Line& line : lines) {
      if (const auto read = reader.read(line); !read) return tl::unexpected{read.error()};
    }
    reader.playlist.target = std::max<Duration>(reader.playlist.target, 1s);
    return std::move(reader.playlist);
  });
}

}  // namespace mixcast::ingest::hls
