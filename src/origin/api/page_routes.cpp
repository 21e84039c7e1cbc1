#include "origin/api/requests.h"
#include "origin/api/routes.h"

namespace mixcast::api {
namespace {

Reply answer_page(const Snapshot& now) { return answer(describe_page(now)); }

Reply answer_delivery(const Snapshot& now) {
  return answer({{kMeshPercent, now.page.mesh_percent}, {kBrowserRtp, now.page.browser_rtp}});
}

auto setting(const Values& values) {
  return [values](Settings& settings) {
    for (const auto& [name, value] : values) settings.set_value(name, value, wall_clock());
    return Outcome<>{};
  };
}

http::Response change_poster(const Call& call, const SharedPoster& poster) {
  const auto edit = [poster](Settings& settings) {
    settings.set_poster(poster, wall_clock());
    return Outcome<>{};
  };
  return change(call, edit, answer_page);
}

}  // namespace

json describe_page(const Snapshot& now) {
  const SharedPoster& poster = now.page.poster;
  return {{kTitle, now.page.title},
          {kStartsAt, now.page.starts_at.empty() ? json() : json(now.page.starts_at)},
          {kPoster,
           poster ? json{{"type", poster->type}, {"bytes", poster->bytes.size()}, {"sha256", poster->sha256}}
                  : json()}};
}

Reply get_page(const Call& call) { return read_settings(call, answer_page); }

Reply change_page(const Call& call) {
  return parse_page(call.request.body).map([&](const Values& values) {
    return change(call, setting(values), answer_page);
  });
}

Reply get_delivery(const Call& call) { return read_settings(call, answer_delivery); }

Reply change_delivery(const Call& call) {
  return parse_delivery(call.request.body).map([&](const Values& values) {
    return change(call, setting(values), answer_delivery);
  });
}

Reply get_poster(const Call& call) {
  return read_settings(call, [](const Snapshot& now) -> Reply {
    const SharedPoster& poster = now.page.poster;
    if (!poster) return refuse(404, "no_poster", "the page has no poster");
    return http::Response{.type = poster->type, .shared_body = http::SharedBody{poster->bytes, poster}};
  });
}

Reply set_poster(const Call& call) {
  return parse_poster(call.request.body).map([&](const SharedPoster& poster) {
    return change_poster(call, poster);
  });
}

Reply delete_poster(const Call& call) { return change_poster(call, nullptr); }

}  // namespace mixcast::api
