#include "origin/api/routes.h"

#include <future>

#include "origin/api/presence.h"

namespace mixcast::api {

http::Response answer(const json& body, int status) {
  return {.status = status,
          .type = "application/json",
          .body = body.dump(-1, ' ', false, json::error_handler_t::replace) + "\n"};
}

http::Response to_response(Reply reply) {
  if (reply) return std::move(*reply);
  const Refusal& why = reply.error();
  return answer({{"error", {{"code", why.code}, {"message", why.message}}}}, why.status);
}

http::Response await(std::function<std::optional<http::Response>()> poll, http::Response otherwise) {
  otherwise.hold = 15s;
  otherwise.await = std::move(poll);
  return otherwise;
}

http::Response defer(const std::function<void(std::function<void(Reply)>)>& begin) {
  const auto promise = std::make_shared<std::promise<Reply>>();
  const auto poll = [promise, reply = promise->get_future().share()] {
    return reply.wait_for(0s) == std::future_status::ready ? std::optional{to_response(reply.get())}
                                                           : std::nullopt;
  };
  begin([promise](Reply reply) { promise->set_value(std::move(reply)); });
  return await(poll, to_response(refuse(503, "timeout",
                                        "it is not done yet, as when the disk hangs. Repeat the request")));
}

http::Response change(const Call& call, SettingsStore::Edit edit,
                      std::function<Reply(const Snapshot&)> then) {
  SettingsStore& store = *call.controls.store;
  const auto client = std::make_shared<Presence>();
  // The store has read etcd by now, and swaps on what it read. So whatever the client has confirmed after
  // this look makes the swap fail.
  const auto edit_if_wanted = [client, edit = std::move(edit)](Settings& settings) -> Outcome<> {
    const Settings before = settings;
    Outcome<> edited = edit(settings);
    if (!edited || settings == before || client->still_waits()) return edited;
    return refuse(503, "timeout", "the connection was closed before the answer. Repeat the request");
  };
  http::Response response = defer([&](const std::function<void(Reply)>& reply) {
    store.change(edit_if_wanted, [&store, reply, then = std::move(then)](const Outcome<>& outcome) {
      reply(outcome ? then(*store.now()) : tl::unexpected{outcome.error()});
    });
  });
  response.note_client = [client](bool waits) { client->note(waits); };
  return response;
}

http::Response read_settings(const Call& call, std::function<Reply(const Snapshot&)> then) {
  constexpr Duration kLongestLag = 1s;  // Behind a partner's change.
  const auto poll = [&store = *call.controls.store, then = std::move(then), to = host_now() - kLongestLag] {
    return store.has_caught_up(to) ? std::optional{to_response(then(*store.now()))} : std::nullopt;
  };
  if (auto at_once = poll()) return std::move(*at_once);
  return await(
      poll, to_response(refuse(503, "timeout",
                               "the settings are not read yet, as when the disk hangs. Repeat the request")));
}

}  // namespace mixcast::api
