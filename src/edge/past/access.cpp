#include "edge/past/access.h"

#include "base/crypto/hex.h"
#include "edge/past/format.h"
#include "host/event_link.h"
#include "protocol/ticket/jwt.h"

namespace mixcast::past {
namespace {

// A page that plays the past shows its ticket every 5 s.
constexpr Duration kSeatHeld = 15s;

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

std::string Access::folder(EventTime wall_clock) const {
  if (is_open_) return {};
  const Seed secret = real_crypto().derive(
      secrets_->envelopes(), fmt::format("past folder {}", wall_clock.time_since_epoch() / kFolderPeriod));
  return to_hex(ByteView{secret}.first(sizeof(Tag))) + "/";
}

// The next folder is served too, since another server's clock may be ahead.
std::optional<std::string_view> Access::file_in(EventTime wall_clock, std::string_view path) const {
  for (const int ago : {0, 1, -1}) {
    const std::string name = folder(wall_clock - ago * kFolderPeriod);
    if (path.starts_with(name)) return path.substr(name.size());
  }
  return std::nullopt;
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
  const auto standing = door_.hold(now, ticket, site, asker.until);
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
  return {.status = 302, .location = fmt::format("{}{}", folder(wall_clock), kHeadName)};
}

}  // namespace mixcast::past
