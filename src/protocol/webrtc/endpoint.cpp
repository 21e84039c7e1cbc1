#include "protocol/webrtc/endpoint.h"

#include <algorithm>

namespace mixcast::browser {
namespace {

constexpr std::size_t kLongestWord = 95;  // A SHA-256 fingerprint.

using Words = std::vector<std::string_view>;

Words split(std::string_view text, std::string_view separators) {
  Words words;
  while (!text.empty()) {
    const std::size_t end = std::min(text.find_first_of(separators), text.size());
    if (end > 0) words.push_back(text.substr(0, end));
    text.remove_prefix(std::min(end + 1, text.size()));
  }
  return words;
}

bool is_plain(std::string_view word) {
  return !word.empty() && word.size() <= kLongestWord && std::ranges::all_of(word, [](char c) {
    return (c >= '0' && c <= '9') || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') ||
           std::string_view{"+/:.-"}.find(c) != std::string_view::npos;
  });
}

// "a=candidate:FOUNDATION COMPONENT TRANSPORT PRIORITY HOST PORT typ TYPE ...". Public ones come first.
void add_candidate(const Words& fields, std::vector<Endpoint::Candidate>& candidates) {
  if (fields.size() < 8 || fields[1] != "1" || (fields[2] != "udp" && fields[2] != "UDP")) return;
  candidates.insert(fields[7] == "host" ? candidates.end() : candidates.begin(),
                    {std::string{fields[4]}, std::string{fields[5]}});
}

bool is_at(const Endpoint::Candidate& candidate, const Address& address) {
  const bool v6 = candidate.host.find(':') != std::string::npos;
  const auto parsed =
      Address::parse((v6 ? '[' + candidate.host + ']' : candidate.host) + ':' + candidate.port);
  return parsed && parsed->ip == address.ip;
}

// A browser makes up a UUID for it, which no printer on the local network answers to.
bool has_hidden_name(const Endpoint::Candidate& candidate) {
  constexpr std::size_t kUuidLength = 36;
  return candidate.host.find_first_not_of("0123456789abcdef-") == kUuidLength &&
         candidate.host.substr(kUuidLength) == ".local";
}

}  // namespace

std::optional<Endpoint> Endpoint::from_offer(std::string_view sdp) {
  Endpoint endpoint;
  for (const std::string_view line : split(sdp, "\r\n")) {
    const auto take = [&](std::string_view prefix, std::string& field) {
      if (line.starts_with(prefix)) field = line.substr(prefix.size());
    };
    take("a=ice-ufrag:", endpoint.user);
    take("a=ice-pwd:", endpoint.password);
    take("a=fingerprint:sha-256 ", endpoint.fingerprint);
    if (line.starts_with("a=candidate:")) add_candidate(split(line, " "), endpoint.candidates);
  }
  endpoint.candidates.resize(std::min(endpoint.candidates.size(), kMaxCandidates));
  return parse(endpoint.to_string());
}

std::optional<Endpoint> Endpoint::parse(std::string_view text) {
  const Words words = split(text, " ");
  if (words.size() < 3 || words.size() > 3 + 2 * kMaxCandidates || words.size() % 2 == 0 ||
      !std::ranges::all_of(words, is_plain))
    return std::nullopt;
  Endpoint endpoint{std::string{words[0]}, std::string{words[1]}, std::string{words[2]}};
  for (std::size_t i = 3; i < words.size(); i += 2)
    endpoint.candidates.push_back({std::string{words[i]}, std::string{words[i + 1]}});
  return endpoint;
}

std::string Endpoint::to_string() const {
  std::string text = fmt::format("{} {} {}", user, password, fingerprint);
  for (const auto& [host, port] : candidates) text += fmt::format(" {} {}", host, port);
  return text;
}

Endpoint Endpoint::confined_to(const Address& seen, const Endpoint& ours) const {
  Endpoint confined{user, password, fingerprint};
  const auto keep_first = [&](const auto& fits) {
    const auto found = std::ranges::find_if(candidates, fits);
    if (found != candidates.end()) confined.candidates.push_back(*found);
  };
  const auto is_there = [&](const Candidate& candidate) { return is_at(candidate, seen); };
  keep_first(is_there);
  if (std::ranges::any_of(ours.candidates, is_there)) keep_first(has_hidden_name);
  return confined;
}

bool Endpoint::is_behind_symmetric_nat() const {
  return std::ranges::any_of(candidates, [&](const Candidate& one) {
    return std::ranges::any_of(
        candidates, [&](const Candidate& other) { return other.host == one.host && other.port != one.port; });
  });
}

std::string answer_of_browser(const Endpoint& theirs, const Endpoint& ours) {
  std::string sdp = fmt::format(
      "v=0\r\no=- 0 0 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=group:BUNDLE 0\r\n"
      "m=application 9 UDP/DTLS/SCTP webrtc-datachannel\r\nc=IN IP4 "
      "0.0.0.0\r\na=mid:0\r\na=sctp-port:5000\r\n"
      "a=ice-ufrag:{}\r\na=ice-pwd:{}\r\na=fingerprint:sha-256 {}\r\na=setup:{}\r\n",
      theirs.user, theirs.password, theirs.fingerprint,
      theirs.user + theirs.password < ours.user + ours.password ? "active" : "passive");
  int rank = 0;
  for (const auto& [host, port] : theirs.candidates) {
    ++rank;
    sdp += fmt::format("a=candidate:{} 1 udp {} {} {} typ host\r\n", rank, 2'000'000'000 + rank, host, port);
  }
  return sdp;
}

}  // namespace mixcast::browser
