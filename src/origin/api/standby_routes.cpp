#include "origin/api/requests.h"
#include "origin/api/routes.h"

namespace mixcast::api {
namespace {

// An order lives for 3 s in the election. The rest is for a handover that began by then, and for the status.
constexpr Duration kPatience = 8s;

// Servers take the terms in turn, so the same one may have a later term.
bool has_handed_over(const json& standby, Term from) {
  const Term term = standby.at("term");
  const json& partners = standby.at("partners");
  const bool somebody_acts =
      standby.at("acting") || std::any_of(partners.begin(), partners.end(),
                                          [](const json& each) { return each.at("state") == "acting"; });
  return term > from && (term - from) % (partners.size() + 1) != 0 && somebody_acts;
}

bool is_on_air(const json& standby, Term) { return standby.at("acting") && !standby.at("withheld"); }

http::Response undecided() {
  return to_response(refuse(503, "timeout", "see in the status which server acts"));
}

Reply ask_election(const Call& call, standby::Request request, bool (*is_done)(const json&, Term)) {
  const auto term = parse_term(call.request.body);
  if (!term) return tl::unexpected{term.error()};
  const json& status = call.status;
  if (!status.contains("standby") || call.controls.phase != Phase::kOpen)
    return refuse(409, "no_standby", "this server is in no open event with a partner");
  const Term current = status["standby"].at("term");
  if (*term > current) return refuse(409, "wrong_term", "the term is {}", current);
  const Instant asked = host_now();
  if (*term == current) call.controls.orders.ask(asked, request, *term);
  const auto poll = [&status, &orders = call.controls.orders, is_done, term = *term,
                     is_placed = *term == current, asked]() -> std::optional<http::Response> {
    const json standby = status.value("standby", json());
    if (standby.is_null())
      return is_placed ? undecided() : to_response(refuse(409, "no_standby", "the event has ended"));
    if (is_done(standby, term)) return answer(standby);
    if (host_now() < asked + kPatience) return std::nullopt;
    if (is_placed && !orders.has_kept_term(term, asked, host_now())) return undecided();
    if (const Term later = standby.at("term"); later != term)
      return to_response(refuse(409, "wrong_term", "the term is {}", later));
    const std::string why = standby.at("no_failover");
    return to_response(refuse(409, "not_ready", "no server could take over. {}",
                              why.empty() ? "The status's warnings say why" : why));
  };
  return await(poll, undecided());
}

}  // namespace

Reply hand_over(const Call& call) { return ask_election(call, standby::Request::kHandOver, has_handed_over); }

Reply force_on_air(const Call& call) { return ask_election(call, standby::Request::kForce, is_on_air); }

}  // namespace mixcast::api
