#include "origin/api/requests.h"
#include "origin/api/routes.h"

namespace mixcast::api {
namespace {

Reply answer_key(const Snapshot& now) {
  if (now.lacks_key)
    return refuse(503, "etcd_unavailable",
                  "a partner has had a newer stream key than etcd has. Set a new one");
  return answer({{"key", now.stream_key}});
}

Reply answer_encoders(const IngestRemote::Answer& publisher) {
  if (!publisher) return refuse(503, "ingest_unavailable", "{}", publisher.error());
  json encoders = json::array();
  if (const auto& one = *publisher)
    encoders.push_back(
        {{"id", one->id}, {"description", one->description}, {"can_drop", one->has_connection}});
  return answer({{"encoders", encoders}});
}

Reply drop(IngestRemote& ingest, const std::string& id) {
  const IngestRemote::Answer after = ingest.drop(id);
  if (!after || !*after || (*after)->id != id) return answer_encoders(after);
  if (!(*after)->has_connection)
    return refuse(409, "no_connection", "UDP has no connection to drop. Stop the sender");
  return refuse(503, "timeout", "its connection is closed, and what it had sent is still being read");
}

http::Response ask_ingest(Controls& controls, const std::function<Reply(IngestRemote&)>& question) {
  return defer([&](const std::function<void(Reply)>& reply) {
    controls.worker.post([&controls, question, reply](const std::stop_token& stop) {
      if (!stop.stop_requested()) reply(question(controls.ingest));
    });
  });
}

}  // namespace

// It asks etcd, since a partner may have changed the key.
Reply get_stream_key(const Call& call) {
  const auto change_nothing = [](Settings&) { return Outcome<>{}; };
  return change(call, change_nothing, answer_key);
}

Reply set_stream_key(const Call& call) {
  return parse_stream_key(call.request.body).map([&](const std::string& key) {
    const auto edit = [key](Settings& settings) {
      settings.set_value(kStreamKey, key, wall_clock());
      return Outcome<>{};
    };
    return change(call, edit, answer_key);
  });
}

Reply list_encoders(const Call& call) {
  return ask_ingest(call.controls, [](IngestRemote& ingest) { return answer_encoders(ingest.publisher()); });
}

Reply drop_encoder(const Call& call) {
  if (call.name.size() != 16 || call.name.find_first_not_of("0123456789abcdef") != std::string::npos)
    return refuse(400, "invalid_value", "an encoder's id is 16 hex digits, as in the list of encoders");
  return ask_ingest(call.controls, [id = call.name](IngestRemote& ingest) { return drop(ingest, id); });
}

}  // namespace mixcast::api
