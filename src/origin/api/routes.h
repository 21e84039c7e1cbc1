#pragma once

#include "origin/api/api.h"
#include "origin/api/controls.h"

// The API's operations, and what they share.
namespace mixcast::api {

using nlohmann::json;
using Reply = Outcome<http::Response>;

[[nodiscard]] http::Response answer(const json& body, int status = 200);
[[nodiscard]] http::Response to_response(Reply reply);
// Holds the request until `poll` has the answer, or for 15 s. `poll` is called on the server's thread.
[[nodiscard]] http::Response await(std::function<std::optional<http::Response>()> poll,
                                   http::Response otherwise);
// Holds the request until any thread calls the function that `begin` is given.
[[nodiscard]] http::Response defer(const std::function<void(std::function<void(Reply)>)>& begin);
// Answers with what `then` gives, on the store's thread, once the change is stored. A change whose client
// has given up is not made, since the client may have had a later one confirmed by then.
[[nodiscard]] http::Response change(const Call& call, SettingsStore::Edit edit,
                                    std::function<Reply(const Snapshot&)> then);
// Answers with what `then` gives, on the server's thread. After a start or a pause that waits for the store.
[[nodiscard]] http::Response read_settings(const Call& call, std::function<Reply(const Snapshot&)> then);

// event_routes.cpp
[[nodiscard]] json describe_event(const Controls& controls, EventNumber id);
Reply list_events(const Call& call);
Reply get_event(const Call& call);
Reply begin_event(const Call& call);
Reply end_event(const Call& call);

// reports.cpp
Reply get_report(const Call& call);

// page_routes.cpp
[[nodiscard]] json describe_page(const Snapshot& now);
Reply get_page(const Call& call);
Reply change_page(const Call& call);
Reply get_delivery(const Call& call);
Reply change_delivery(const Call& call);
Reply get_poster(const Call& call);
Reply set_poster(const Call& call);
Reply delete_poster(const Call& call);

// input_routes.cpp
Reply get_stream_key(const Call& call);
Reply set_stream_key(const Call& call);
Reply list_encoders(const Call& call);
Reply drop_encoder(const Call& call);

// edge_routes.cpp
[[nodiscard]] json describe_edges(const json& status, const Snapshot& now);
Reply list_edges(const Call& call);
Reply change_edge(const Call& call);

// standby_routes.cpp
Reply hand_over(const Call& call);
Reply force_on_air(const Call& call);

// webhook_routes.cpp
Reply list_webhooks(const Call& call);
Reply set_webhook(const Call& call);
Reply delete_webhook(const Call& call);

}  // namespace mixcast::api
