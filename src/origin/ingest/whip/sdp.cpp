#include "origin/ingest/whip/sdp.h"

#include <boost/algorithm/string.hpp>
#include <charconv>

namespace mixcast::ingest::whip {
namespace {

using Lines = std::vector<std::string>;

constexpr std::size_t kMostSections = 16;
constexpr std::string_view kTransportNumbers =
    "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01";

Lines split(const std::string& text, const char* separators) {
  Lines parts;
  boost::split(parts, text, boost::is_any_of(separators), boost::token_compress_on);
  return parts;
}

// What follows the prefix, in each line that has it.
Lines values_of(const Lines& lines, const std::string& prefix) {
  Lines values;
  for (const std::string& line : lines) {
    if (boost::istarts_with(line, prefix)) values.push_back(boost::trim_copy(line.substr(prefix.size())));
  }
  return values;
}

std::string value_of(const Lines& lines, const std::string& prefix) {
  const Lines values = values_of(lines, prefix);
  return values.empty() ? "" : values.front();
}

// The number of each line `PREFIX<number> ...` that has this word.
std::vector<int> numbers_with(const Lines& lines, const std::string& prefix, std::string_view word) {
  std::vector<int> numbers;
  for (const std::string& value : values_of(lines, prefix)) {
    int number = -1;
    std::from_chars(value.data(), value.data() + value.size(), number);
    const auto is_word = [&](const std::string& each) { return boost::iequals(each, word); };
    if (number >= 0 && number < 128 && std::ranges::any_of(split(value, " ;"), is_word))
      numbers.push_back(number);
  }
  return numbers;
}

void choose_codec(const Lines& lines, Section& section) {
  const bool is_video = section.kind == "video";
  for (const int type : numbers_with(lines, "a=rtpmap:", is_video ? "H264/90000" : "opus/48000/2")) {
    const std::string parameters = value_of(lines, fmt::format("a=fmtp:{} ", type));
    const bool is_best = !is_video || boost::contains(parameters, "packetization-mode=1");
    if (section.payload_type && !is_best) continue;
    section.payload_type = type;
    section.parameters = is_video ? parameters : "stereo=1";
    const std::vector<int> rtx = numbers_with(lines, "a=fmtp:", fmt::format("apt={}", type));
    section.rtx_payload_type = is_video && !rtx.empty() ? std::optional{rtx.front()} : std::nullopt;
    if (is_best) return;
  }
}

Result<> add_section(const Lines& lines, Offer& offer) {
  const Lines words = split(lines.front().substr(2), " ");
  if (words.size() < 4) return fail("an m= line is cut short");
  Section section{.kind = words[0], .protocol = words[2] + ' ' + words[3], .mid = value_of(lines, "a=mid:")};
  const bool sends = values_of(lines, "a=recvonly").empty() && values_of(lines, "a=inactive").empty() &&
                     (words[1] != "0" || !values_of(lines, "a=bundle-only").empty());
  if (sends && (section.kind == "video" || section.kind == "audio")) {
    if (offer.accepted(section.kind) != nullptr)
      return fail("WHIP carries only one track of {}", section.kind);
    choose_codec(lines, section);
    if (!section.payload_type)
      return fail("its {} must be {}", section.kind, section.kind == "video" ? "H.264" : "Opus");
    const std::vector<int> ids = numbers_with(lines, "a=extmap:", kTransportNumbers);
    section.has_transport_numbers = !ids.empty() && ids.front() < 15;  // Those fit the header's short form.
    if (section.has_transport_numbers) offer.transport_number_id = ids.front();
  }
  offer.sections.push_back(std::move(section));
  return {};
}

std::string transport_lines(const Offer& offer, const Terms& terms) {
  std::string text = fmt::format("a=ice-ufrag:{}\r\na=ice-pwd:{}\r\na=setup:{}\r\na=fingerprint:sha-256",
                                 terms.ice_name, terms.ice_password, offer.is_passive ? "active" : "passive");
  for (std::size_t at = 0; at < terms.fingerprint.size(); at += 2)
    text += (at == 0 ? ' ' : ':') + boost::to_upper_copy(terms.fingerprint.substr(at, 2));
  text += "\r\n";
  constexpr int kHighestPriority = 2'130'706'431;  // Of a host candidate (RFC 8445, 5.1.2).
  for (int index = 0; const Address& candidate : terms.candidates) {
    const std::string address = candidate.to_string();
    const std::string ip = boost::trim_copy_if(address.substr(0, address.rfind(':')), boost::is_any_of("[]"));
    text += fmt::format("a=candidate:{} 1 udp {} {} {} typ host\r\n", index, kHighestPriority - 256 * index,
                        ip, candidate.port);
    ++index;
  }
  if (offer.takes_lone_feedback) text += "a=rtcp-rsize\r\n";
  return text + "a=end-of-candidates\r\na=recvonly\r\na=rtcp-mux\r\n";
}

std::string codec_lines(const Offer& offer, const Section& section, int type) {
  std::string text =
      section.kind == "video"
          ? fmt::format("a=rtpmap:{0} H264/90000\r\na=rtcp-fb:{0} nack\r\na=rtcp-fb:{0} nack pli\r\n", type)
          : fmt::format("a=rtpmap:{} opus/48000/2\r\n", type);
  if (!section.parameters.empty()) text += fmt::format("a=fmtp:{} {}\r\n", type, section.parameters);
  if (section.has_transport_numbers)
    text += fmt::format("a=rtcp-fb:{} transport-cc\r\na=extmap:{} {}\r\n", type, offer.transport_number_id,
                        kTransportNumbers);
  if (section.rtx_payload_type)
    text += fmt::format("a=rtpmap:{0} rtx/90000\r\na=fmtp:{0} apt={1}\r\n", *section.rtx_payload_type, type);
  return text;
}

}  // namespace

const Section* Offer::accepted(std::string_view kind) const {
  const auto found = std::ranges::find_if(
      sections, [&](const Section& each) { return each.kind == kind && each.payload_type; });
  return found == sections.end() ? nullptr : &*found;
}

Result<Offer> parse_offer(const std::string& text) {
  const Lines lines = split(text, "\r\n");
  if (lines.front() != "v=0") return fail("its offer is not SDP");
  std::vector<Lines> sections;
  for (const std::string& line : lines) {
    if (line.starts_with("m=")) sections.emplace_back();
    if (!sections.empty()) sections.back().push_back(line);
  }
  if (sections.size() > kMostSections) return fail("its offer has over {} sections", kMostSections);
  Offer offer{.fingerprint = boost::to_lower_copy(value_of(lines, "a=fingerprint:sha-256 ")),
              .is_passive = value_of(lines, "a=setup:") == "passive",
              .takes_lone_feedback = !values_of(lines, "a=rtcp-rsize").empty()};
  std::erase(offer.fingerprint, ':');
  if (offer.fingerprint.size() != 64) return fail("its offer has no SHA-256 fingerprint");
  for (const Lines& section : sections) {
    if (auto added = add_section(section, offer); !added) return fail("{}", added.error());
  }
  if (offer.accepted("video") == nullptr) return fail("it sends no video");
  return offer;
}

std::string write_answer(const Offer& offer, const Terms& terms) {
  std::string head = "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=ice-lite\r\na=group:BUNDLE";
  std::string body;
  for (const Section& section : offer.sections) {
    const std::string name = fmt::format("c=IN IP4 0.0.0.0\r\na=mid:{}\r\n", section.mid);
    const std::optional<int> type = section.payload_type;
    if (!type) {
      body += fmt::format("m={} 0 {}\r\n{}", section.kind, section.protocol, name);
      continue;
    }
    head += ' ' + section.mid;
    const std::string rtx = section.rtx_payload_type ? fmt::format(" {}", *section.rtx_payload_type) : "";
    body += fmt::format("m={} 9 UDP/TLS/RTP/SAVPF {}{}\r\n{}{}{}", section.kind, *type, rtx, name,
                        transport_lines(offer, terms), codec_lines(offer, section, *type));
  }
  return head + "\r\n" + body;
}

}  // namespace mixcast::ingest::whip
