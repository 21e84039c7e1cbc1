#include "origin/api/requests.h"
#include "origin/api/routes.h"

namespace mixcast::api {
namespace {

const char* state_of(const Controls& controls, const Snapshot& now, EventNumber id) {
  const Phase phase = controls.phase;
  const bool has_ended = now.settings.ended.contains(id);
  if (id < now.settings.event) return "ended";
  if (id != now.own_event || phase == Phase::kStarting) return has_ended ? "ended" : "starting";
  // A partner's word is not enough: the archive that a script exports next is this server's.
  if (phase == Phase::kEnded) return has_ended ? "ended" : "ending";
  return has_ended || controls.orders.ends(id) ? "ending" : "open";
}

tl::unexpected<Refusal> no_such_event(EventNumber id, const Settings& settings) {
  return refuse(404, "no_such_event", "there is no event {}: the newest is {}", id, settings.event);
}

tl::unexpected<Refusal> events_unknown() {
  return refuse(503, "etcd_unavailable",
                "this server has yet to hear from etcd which events there have been");
}

// Answers with the event once it is in none of those states, or else with 202.
http::Response await_past(const Controls& controls, EventNumber id, const std::vector<std::string>& states,
                          int status) {
  const auto poll = [&controls, id, states, status] {
    const json event = describe_event(controls, id);
    return std::ranges::count(states, event["state"].get<std::string>()) == 0
               ? std::optional{answer(event, status)}
               : std::nullopt;
  };
  return await(poll, answer(describe_event(controls, id), 202));
}

Reply order_end(Controls& controls, EventNumber id, const Outcome<>& synced) {
  const auto now = controls.store->now();
  // Without etcd an event can still be ended, by a server that knows which one it is in.
  const bool may_be_behind = controls.phase == Phase::kOpen && !controls.orders.ends(id) &&
                             host_now() > controls.in_step_until.load();
  if (!synced && (!now->knows_event || may_be_behind)) return tl::unexpected{synced.error()};
  if (id > now->settings.event) return no_such_event(id, now->settings);
  if (id == now->settings.event) controls.orders.end(id);
  return await_past(controls, id, {"starting", "open", "ending"}, 200);
}

}  // namespace

json describe_event(const Controls& controls, EventNumber id) {
  const auto now = controls.store->now();
  const auto end = now->settings.ended.find(id);
  const bool has_video = end != now->settings.ended.end() && end->second != 0;
  return {{"id", id},
          {"state", state_of(controls, *now, id)},
          {"recording", has_video ? json(end->second) : json()}};
}

Reply list_events(const Call& call) {
  const auto now = call.controls.store->now();
  if (!now->knows_event) return events_unknown();
  json events = json::array();
  for (const auto& [id, ordinal] : now->settings.ended) events.push_back(describe_event(call.controls, id));
  if (!now->settings.has_ended()) events.push_back(describe_event(call.controls, now->settings.event));
  return answer({{"events", events}});
}

Reply get_event(const Call& call) {
  return parse_event_id(call.name).and_then([&](EventNumber id) -> Reply {
    const auto now = call.controls.store->now();
    if (!now->knows_event) return events_unknown();
    if (id != now->settings.event && !now->settings.ended.contains(id))
      return no_such_event(id, now->settings);
    return answer(describe_event(call.controls, id));
  });
}

Reply begin_event(const Call& call) {
  const auto id = parse_nothing(call.request.body).and_then([&] { return parse_event_id(call.name); });
  if (!id) return tl::unexpected{id.error()};
  const Controls& controls = call.controls;
  const auto begin = [&controls, id = *id](Settings& settings) -> Outcome<> {
    if (id < settings.event || settings.ended.contains(id))
      return refuse(409, "event_ended", "event {} has ended, and the next is {}", id, settings.event + 1);
    settings.ordered = id;
    if (id == settings.event) return {};
    if (!settings.has_ended()) return refuse(409, "event_not_ended", "end event {} first", settings.event);
    if (id != settings.event + 1)
      return refuse(409, "not_next_event", "the next event is {}", settings.event + 1);
    if (!controls.has_next_event)
      return refuse(
          409, "no_next_event",
          "this server runs only one event, by --exit-at-end or since its input is a file or stdin");
    settings.event = id;
    return {};
  };
  return change(call, begin, [&controls, id = *id](const Snapshot&) {
    return await_past(controls, id, {"starting"}, 200);
  });
}

// It first asks etcd, where a partner may have begun the next event.
Reply end_event(const Call& call) {
  const auto id = parse_nothing(call.request.body).and_then([&] { return parse_event_id(call.name); });
  if (!id) return tl::unexpected{id.error()};
  Controls& controls = call.controls;
  return defer([&](const std::function<void(Reply)>& reply) {
    controls.store->change(
        [](Settings&) { return Outcome<>{}; },
        [&controls, id = *id, reply](const Outcome<>& synced) { reply(order_end(controls, id, synced)); });
  });
}

}  // namespace mixcast::api
