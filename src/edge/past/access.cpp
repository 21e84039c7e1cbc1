#include "edge/past/access.h"

#include <charconv>

#include "base/crypto/hex.h"
#include "edge/past/format.h"
#include "host/event_link.h"
#include "protocol/ticket/jwt.h"

namespace mixcast::past {
namespace {

// A page that plays the past shows its ticket every 5 s.
constexpr Duration kSeatHeld = 15s;
constexpr std::size_t kSecretBytes = 12;

http::Response refusal(ticket::Flaw flaw) {
  return {.status = 403, .body = fmt::format("{}\n", reason_for(flaw))};
}

}  // namespace

void Access::set_event(const EventState& event) {
  is_open_ = !event.beacon.beacon.tickets;
  if (event.secrets || !secrets_ || event.beacon.beacon.tickets != secrets_->public_keys())
    secrets_ = event.secrets;
  if (secrets_) door_.set_secrets(*secrets_);
}

std::string Access::folder(EventTime wall_clock, EventTime ticket_ends) const {
  EventTime end{(wall_clock.time_since_epoch() / kFolderPeriod + 2) * kFolderPeriod};
  // Tickets that end within the same minute share a folder, as long as a page has time to use it.
  if (const EventTime minute = std::chrono::floor<std::chrono::minutes>(ticket_ends); ticket_ends < end)
    end = minute > wall_clock + 1min ? minute : ticket_ends;
  return folder_until(static_cast<std::uint32_t>(end.time_since_epoch() / 1s));
}

std::string Access::folder_until(std::uint32_t unix_seconds) const {
  const Seed secret = real_crypto().derive(secrets_->shared(), fmt::format("past until {}", unix_seconds));
  return fmt::format("{:08x}{}/", unix_seconds, to_hex(ByteView{secret}.first(kSecretBytes)));
}

std::optional<std::string_view> Access::file_in(EventTime wall_clock, std::string_view path) const {
  if (is_open_) return path;
  std::uint32_t end = 0;
  std::from_chars(path.data(), path.data() + std::min(path.size(), 2 * sizeof end), end, 16);
  const std::string name = folder_until(end);
  if (wall_clock >= EventTime{end * 1s} || !path.starts_with(name)) return std::nullopt;
  return path.substr(name.size());
}

tracking::Door::Standing Access::take_seat(Instant now, const ticket::Ticket& ticket, const Address& site) {
  if (now - swept_ > kSeatHeld) {
    swept_ = now;
    std::erase_if(holders_, [&](const auto& each) { return each.second.until <= now; });
  }
  const Holder asker{tracking::holder_of(real_crypto(), ticket, site), now + kSeatHeld};
  Holder& holder = holders_.try_emplace(ticket.seat, asker).first->second;
  if (holder.id != asker.id && now < holder.until) return tracking::Door::Standing::kRefused;
  holder = asker;
  const auto standing = door_.hold(now, ticket, site, asker.until, tracking::Door::Use::kPart);
  if (standing == tracking::Door::Standing::kRefused) holders_.erase(ticket.seat);
  return standing;
}

http::Response Access::admit(Instant now, EventTime wall_clock, const http::Request& request) {
  using Standing = tracking::Door::Standing;
  const std::string token = percent_decoded(option_in(request.query, "ticket="));
  if (token.empty()) return refusal(ticket::Flaw::kMissing);
  if (!checks_.take(now, request.from)) return {.status = 503, .body = "too many tickets at once\n"};
  const auto ticket = ticket::read_ticket(real_crypto(), secrets_->issuer(), channel_, token, wall_clock);
  if (!ticket) return refusal(ticket.error());
  const Standing standing = take_seat(now, *ticket, site_of({request.from.ip}));
  if (standing == Standing::kRefused) return refusal(ticket::Flaw::kInUse);
  // A folder cannot be taken back, so the trackers answer first.
  if (standing != Standing::kGranted)
    return {.status = 503, .body = "the ticket is being checked\n", .hold = 2s, .recheck = 100ms};
  return {.status = 302, .location = fmt::format("{}{}", folder(wall_clock, ticket->expires), kHeadName)};
}

}  // namespace mixcast::past
