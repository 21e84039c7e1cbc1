#include "origin/failover/status.h"

#include "origin/failover/copier.h"
#include "origin/failover/election.h"

namespace mixcast::standby {
namespace {

std::string in_a_word(const State& state) {
  if (state.acts()) return "acting";
  if (state.ready()) return "ready";
  if (state.flaw == Flaw::kBehind) return "catching up";
  return state.flaw == Flaw::kNoInput ? "no input" : "not ready";
}

std::string explain(const std::string& who, Flaw flaw) {
  switch (flaw) {
    case Flaw::kNoEtcd:
      return who + " cannot reach etcd";
    case Flaw::kNoRoom:
      return who + " has no room on its disk, or that hangs";
    case Flaw::kBehind:
      return who + " lacks part of the recording";
    case Flaw::kNoClock:
      return who + " has not got the event's clock from a tracker";
    case Flaw::kOutOfReach:
      return who + " reaches no viewer or tracker; check its UDP port";
    case Flaw::kNoInput:
      return who + " has no input; have the encoder send to both servers";
    case Flaw::kNoCopies:
      return who + " is not level with the recording";
    case Flaw::kUnknownPast:
      return who + " cannot tell whether its recording is old, since etcd has no record of it";
    case Flaw::kLostViewers:
      return who + " has lost its viewers";
    case Flaw::kDropsTickets:
      return who + " would open the event to all; give every server the same --tickets or --ticket-key";
    case Flaw::kOtherTickets:
      return who + " would lock the audience out; give every server the same --tickets or --ticket-key";
    case Flaw::kNone:
      break;
  }
  return who + " is changing roles";
}

bool is_unfit(const State& state) {
  return state.role == Role::kStandby &&
         (state.flaw == Flaw::kNoRoom || state.flaw == Flaw::kBehind || state.flaw == Flaw::kUnknownPast ||
          state.flaw == Flaw::kDropsTickets);
}

std::optional<std::string> why_no_failover(Instant now, const State& own, std::span<const Partner> partners,
                                           const Registrar& registrar) {
  const auto find = [&](const auto& wanted) { return find_alive(now, partners, wanted); };
  for (const Partner& each : partners) {
    if (each.has_other_version(now))
      return fmt::format(
          "the partner at {} {}; stop all servers between two events, and upgrade them together",
          each.address.to_string(), each.other_version);
  }
  if (registrar.up_since(now) == kNever) return fmt::format("etcd does not answer ({})", registrar.trouble());
  if (find([&](const Partner& each) { return each.state.rank == own.rank; }) != nullptr)
    return "the servers disagree on their addresses; give each the one that --partner calls it by";
  if (own.ready() || find([](const Partner& each) { return each.state.ready(); }) != nullptr)
    return std::nullopt;
  if (!own.acts()) return explain("this standby", own.flaw);
  if (const Partner* standby = find([](const Partner&) { return true; }))
    return explain("the standby at " + standby->address.to_string(), standby->state.flaw);
  return fmt::format("the standby at {} does not answer; start it", partners.front().address.to_string());
}

Instant went_on_at(const EndWatch& end, std::span<const Partner> partners, const Registrar& registrar) {
  if (end.is_in_etcd() || end.was_missed() || end.is_in_doubt()) return kLongAgo;
  Instant latest = registrar.asked();
  for (const Partner& each : partners) {
    if (each.state.role == Role::kActing && !each.state.wants_end && !each.state.is_ending)
      latest = std::max(latest, each.answered - kSilence);
  }
  return latest;
}

}  // namespace

Status describe(Instant now, const Election& election, std::span<const Partner> partners,
                const Registrar& registrar, const Copier& copier, Match match) {
  const State& own = election.state();
  Status status{.acting = own.acts(),
                .term = own.highest_term,
                .copied = copier.shelf().copied(),
                .damaged = copier.damaged(),
                .no_failover = why_no_failover(now, own, partners, registrar),
                .lacks_etcd = registrar.up_since(now) == kNever,
                .one_disk = election.clearance().alone(),
                .went_on_at = went_on_at(election.end(), partners, registrar)};
  if (!own.acts() && !own.ready()) status.not_ready = explain("this standby", own.flaw);
  if (own.ready() && match == Match::kSeeking)
    status.not_ready = "this standby is still matching its input to the published stream";
  status.tied = own.ready() && match == Match::kTied;
  if (own.withholds) {
    status.withheld =
        "Nothing is being published, since a partner does not confirm that it has stored a copy, and etcd "
        "does not "
        "answer. The input is being recorded here. Bring either back, or go on with one disk: `mixcast "
        "handover "
        "--force`.";
  }
  status.heard.event = registrar.record().event;
  if (own.role == Role::kActing) status.in_office = own.head.event;
  bool others_unfit = true;
  for (std::size_t i = 0; const Partner& partner : partners) {
    const std::string& trouble = copier.trouble(i++);
    status.partners.push_back({partner.address, partner.alive(now)               ? in_a_word(partner.state)
                                                : partner.has_other_version(now) ? "another version"
                                                                                 : "gone"});
    status.partners_api.add(partner.state.api);
    status.heard.add(partner.state.head);
    if (!partner.alive(now)) continue;
    status.shares_event |=
        partner.heard_before_end && own.head.event != 0 && partner.state.head.event == own.head.event;
    if (partner.state.role == Role::kActing) status.in_office = partner.state.head.event;
    status.partner_acts = status.partner_acts || partner.state.acts();
    status.tied = status.tied || (partner.state.ready() && partner.state.match == Match::kTied);
    others_unfit = others_unfit && is_unfit(partner.state);
    if (!trouble.empty()) status.no_copies = fmt::format("from {}: {}", partner.address.to_string(), trouble);
  }
  const Term term = registrar.record().term;
  status.partner_acts |= !own.acts() && registrar.is_renewed(now) && !own.owns(term);
  // After a start or an outage, the holder gets time to show itself before the organizer is told to step in.
  const bool is_vacant =
      !status.partner_acts && (registrar.up_since(now) == kNever || term == 0 || registrar.lapsed());
  if (is_unfit(own) && others_unfit && is_vacant) {
    status.no_fit_server = fmt::format(
        "No fit server is left, so nothing is being published: {}. Start its partner, or order it on with "
        "`mixcast handover --force`{}.",
        explain("this one", own.flaw),
        own.flaw == Flaw::kDropsTickets ? "" : ", which leaves its archive incomplete");
  } else if (election.gives_way() && is_vacant) {
    status.no_fit_server =
        "No fit server is left, so nothing is being published: only this one's partner has some of the "
        "input, and is still copying the recording. The show waits for that, two minutes at most. `mixcast "
        "handover --force` puts this server on air at once, and gives up that input.";
  }
  return status;
}

}  // namespace mixcast::standby
