#include "origin/control/source.h"

#include <unistd.h>

#include <regex>
#include <sstream>

#include "platform/net/resolve.h"
#include "platform/net/sender_list.h"

namespace mixcast {

namespace {

// The options of an address that mixcast is to call. They may hold a secret, so errors do not repeat them.
Result<Source> srt_caller(const Address& encoder, const std::string& query) {
  Source source{.kind = "srt", .address = encoder};
  std::istringstream options{query};
  for (std::string option; std::getline(options, option, '&');) {
    const std::string name = option.substr(0, option.find('='));
    const std::string value = option.substr(std::min(name.size() + 1, option.size()));
    if (option == "mode=caller") {
      source.kind = "srt-caller";
    } else if (name == "passphrase" && value.size() >= 10 && value.size() <= 79) {
      source.settings.push_back("MIXCAST_CALL_PASSPHRASE=" + value);
    } else if (name == "streamid" && value.size() <= 512) {
      source.settings.push_back("MIXCAST_CALL_STREAMID=" + value);
    } else if (name == "latency" && std::regex_match(value, std::regex{"[0-9]{1,4}"})) {
      source.settings.push_back("MIXCAST_CALL_LATENCY=" + value);
    } else {
      return fail(
          "SRT's option '{}' cannot be used so. There are mode=caller, passphrase (10 to 79 characters), "
          "streamid (up to 512), and latency (in ms, under 10000)",
          name);
    }
  }
  if (source.kind == "srt")
    return fail("SRT's options are for mode=caller. A listener's passphrase is --stream-key");
  if (encoder.is_wildcard()) return fail("mode=caller needs the encoder's address");
  return source;
}

Result<Source> udp_input(const Address& address, const std::string& query) {
  constexpr std::string_view kFrom = "?from=";
  if (query.empty() && is_public(address))
    return fail("UDP has no key, so anybody could go on air at {}. Add the encoder's address: ?from=IP",
                address.to_string());
  if (query.empty()) return Source{.kind = "udp", .address = address};
  if (!query.starts_with(kFrom)) return fail("UDP's only option is ?from=, with the senders' addresses");
  const std::string senders = query.substr(kFrom.size());
  return SenderList::parse(senders).map(
      [&](const SenderList&) { return Source{.kind = "udp", .address = address, .senders = senders}; });
}

}  // namespace

Result<Source> Source::parse(const std::string& text) {
  if (text == "-") return Source{.kind = "stdin"};
  if (text == "test") return Source{.kind = "test"};
  // A signed address is a secret.
  if (text.starts_with("http://") || text.starts_with("https://"))
    return Source{.kind = "hls", .settings = {"MIXCAST_PLAYLIST=" + text}};
  for (const std::string kind : {"rtmp", "rtmps", "srt", "udp", "whip", "whips"}) {
    if (!text.starts_with(kind + "://")) continue;
    const std::string url =
        text.substr(0, kind == "srt" || kind == "udp" ? text.find('?') : std::string::npos);
    const auto address = resolve(url.substr(kind.size() + 3));
    if (!address || address->port == 0)
      return fail("'{}' is not an address to listen on, like {}://0.0.0.0:9000", url, kind);
    if (kind == "udp") return udp_input(*address, text.substr(url.size()));
    if (url != text) return srt_caller(*address, text.substr(url.size() + 1));
    return Source{.kind = kind, .address = *address};
  }
  if (access(text.c_str(), R_OK) == 0) return Source{.kind = "file", .path = text};
  return fail(
      "'{}' is not a readable file, 'test', '-', or an rtmp://, srt://, whip://, udp:// or https:// address",
      text);
}

}  // namespace mixcast
