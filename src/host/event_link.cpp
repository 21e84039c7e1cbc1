#include "host/event_link.h"

#include <fmt/format.h>

#include <charconv>
#include <ranges>

#include "base/crypto/hex.h"
#include "platform/net/route.h"

namespace mixcast {
namespace {

constexpr std::string_view kScheme = "mixcast://";
constexpr std::string_view kTicketOption = "ticket=";

// What mail and chat programs, and people, put around a link.
std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n<([\"'"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t\r\n>)]\"'.,;:!/") + 1);
}

}  // namespace

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  for (std::size_t i = 0; i < text.size(); ++i) {
    std::uint8_t byte = 0;
    const char* digits = text.data() + i + 1;
    const bool escaped = text[i] == '%' && i + 2 < text.size() &&
                         std::from_chars(digits, digits + 2, byte, 16).ptr == digits + 2;
    decoded += escaped ? static_cast<char>(byte) : text[i];
    if (escaped) i += 2;
  }
  return decoded;
}

std::string option_in(std::string_view options, std::string_view prefix) {
  for (const auto part : std::views::split(options, '&')) {
    const std::string option{part.begin(), part.end()};
    if (option.starts_with(prefix)) return option.substr(prefix.size());
  }
  return {};
}

Result<EventLink> EventLink::parse(std::string_view text) {
  text = trimmed(text);
  if (const auto hash = text.find('#'); text.starts_with("http") && hash != std::string_view::npos) {
    return parse(fmt::format("{}{}", kScheme, text.substr(hash + 1))).map([&](EventLink link) {
      const std::string_view site = text.substr(std::min(text.find("//"), hash - 2) + 2);
      link.page_host = site.substr(0, site.find_first_of(":/?#"));
      return link;
    });
  }
  const auto question = text.find('?');
  const std::string_view options = question == std::string_view::npos ? "" : text.substr(question + 1);
  text = text.substr(0, question);
  const auto slash = text.find('/', kScheme.size());
  if (!text.starts_with(kScheme) || slash == std::string_view::npos) {
    return fail("'{}' is not a link like mixcast://example.org:7700/CHANNEL", text);
  }
  const auto channel = from_hex(text.substr(slash + 1));
  if (!channel)
    return fail("the link should end in 64 hexadecimal digits; was it cut short when it was copied?");

  EventLink link{.channel = *channel,
                 .ticket = option_in(options, kTicketOption),
                 .title = option_in(options, "title=")};
  for (const auto part : std::views::split(text.substr(kScheme.size(), slash - kScheme.size()), ',')) {
    const std::string& tracker = link.trackers.emplace_back(part.begin(), part.end());
    if (port_of(tracker).value_or(0) == 0) return fail("'{}' in the link is not HOST:PORT", tracker);
  }
  if (link.trackers.empty() || link.trackers.size() > kMaxTrackers) {
    return fail("a link names 1 to {} trackers", kMaxTrackers);
  }
  return link;
}

std::string EventLink::to_string() const {
  return fmt::format("{}{}/{}", kScheme, fmt::join(trackers, ","), to_hex(channel));
}

std::vector<std::string> EventLink::trackers_in_reach() const {
  const auto is_out_of_reach = [](const std::string& tracker) {
    const auto address = Address::parse(tracker);
    return address && !has_route_to(*address);
  };
  if (page_host.empty() || !std::ranges::all_of(trackers, is_out_of_reach)) return trackers;
  const std::string stand_in = fmt::format("{}:{}", page_host, port_of(trackers.front()).value_or(0));
  return resolve_to_reach(stand_in).map(has_route_to).value_or(false) ? std::vector{stand_in} : trackers;
}

Result<std::vector<Address>> EventLink::resolve_trackers(Duration patience) const {
  return resolve_all(trackers_in_reach(), patience, resolve_to_reach);
}

Address any_address_for(const std::vector<Address>& trackers) {
  return std::ranges::all_of(trackers, &Address::is_v4) ? Address::v4(0, 0) : Address{};
}

std::string with_ticket(std::string_view link, std::string_view ticket) {
  const bool has_options = link.find('?', link.find('#') + 1) != std::string_view::npos;
  return fmt::format("{}{}{}{}", link, has_options ? '&' : '?', kTicketOption, ticket);
}

}  // namespace mixcast
