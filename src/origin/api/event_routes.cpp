#include "origin/api/requests.h"
#include "origin/api/routes.h"

namespace mixcast::api {
namespace {

// Just short of the time for which a request is held, so that a 202 tells how things stand by then.
constexpr Duration kPatience = 14'500ms;

bool is_unfinished(const Controls& controls, const Events& now, EventNumber id) {
  return id == controls.event && now.finished != id;
}

std::string_view state_of(const Controls& controls, const Events& now, EventNumber id) {
  // A partner's word is not enough: the archive that a script exports next is this server's.
  if (now.ledger.is_closed(id) && (id < now.ledger.newest() || !is_unfinished(controls, now, id)))
    return "ended";
  if (now.ledger.is_over(id)) return "ending";
  const bool is_own = id == controls.event || controls.event == 0;
  return is_own && controls.phase != Phase::kStarting ? "open" : "starting";
}

bool knows_events(const Controls& controls, const Events& now) {
  return now.is_complete && controls.event != 0;
}

tl::unexpected<Refusal> events_unknown() {
  return refuse(503, "etcd_unavailable",
                "this server has yet to hear from etcd which events there have been");
}

bool has_begun(const Controls& controls, const Events& now, EventNumber id) {
  return state_of(controls, now, id) != "starting";
}

bool has_ended(const Controls& controls, const Events& now, EventNumber id) {
  return now.ledger.is_closed(id) && !is_unfinished(controls, now, id) && now.exports(id);
}

// Answers with the event once it `is_done`, or else with 202.
EventStore::Done answer_once(const Controls& controls, EventNumber id, decltype(&has_ended) is_done,
                             std::function<void(Reply)> reply) {
  return [&controls, id, is_done, reply = std::move(reply)](const Outcome<>& outcome) {
    const auto poll = [&controls, id, is_done,
                       until = host_now() + kPatience]() -> std::optional<http::Response> {
      if (is_done(controls, *controls.events->now(), id)) return answer(describe_event(controls, id));
      return host_now() < until && !controls.is_leaving
                 ? std::nullopt
                 : std::optional{answer(describe_event(controls, id), 202)};
    };
    reply(outcome.map([&] { return await(poll, answer(describe_event(controls, id), 202)); }));
  };
}

Outcome<EventNumber> event_in(const Call& call) {
  return parse_nothing(call.request.body).and_then([&] { return parse_event_id(call.name); });
}

}  // namespace

EventNumber newest_event(const Controls& controls, const Events& now) {
  const EventNumber own = controls.event;
  return own != 0 ? std::max(own, now.ledger.newest()) : now.ledger.running_at(EventTime::max());
}

EventNumber shown_event(const Controls& controls) {
  const auto now = controls.events->now();
  const EventNumber newest = newest_event(controls, *now);
  const bool stays_out = controls.phase == Phase::kEnded && newest > controls.event &&
                         !now->ledger[newest].begun && !now->ledger.is_over(newest);
  return stays_out ? newest - 1 : newest;
}

json describe_event(const Controls& controls, EventNumber id) {
  const auto now = controls.events->now();
  const std::uint32_t ordinal = now->ledger.recording_of(id).ordinal;
  json event = {{"id", id},
                {"state", state_of(controls, *now, id)},
                {"recording", ordinal != 0 ? json(ordinal) : json()}};
  if (now->holes.contains(id) && !now->exports(id)) event["holes"] = now->holes.at(id);
  return event;
}

Reply list_events(const Call& call) {
  const auto now = call.controls.events->now();
  if (!knows_events(call.controls, *now)) return events_unknown();
  Ledger ledger = now->ledger;
  ledger.add(call.controls.event, {});
  json events = json::array();
  for (const auto& [id, facts] : ledger.events()) events.push_back(describe_event(call.controls, id));
  return answer({{"events", events}});
}

Reply get_event(const Call& call) {
  return parse_event_id(call.name).and_then([&](EventNumber id) -> Reply {
    const auto now = call.controls.events->now();
    if (!knows_events(call.controls, *now)) return events_unknown();
    const EventNumber newest = newest_event(call.controls, *now);
    if (id != newest && !now->ledger.events().contains(id)) return no_such_event(id, newest);
    return answer(describe_event(call.controls, id));
  });
}

Reply begin_event(const Call& call) {
  const Controls& controls = call.controls;
  return event_in(call).map([&](EventNumber id) {
    return defer([&](const std::function<void(Reply)>& reply) {
      controls.events->begin(id, controls.has_next_event, answer_once(controls, id, has_begun, reply));
    });
  });
}

Reply end_event(const Call& call) {
  const Controls& controls = call.controls;
  return event_in(call).map([&](EventNumber id) {
    return defer([&](const std::function<void(Reply)>& reply) {
      controls.events->order_end(id, wall_clock() + controls.clock_offset.load(),
                                 answer_once(controls, id, has_ended, reply));
    });
  });
}

}  // namespace mixcast::api
