#include "origin/control/control_room.h"

#include <sodium.h>

#include <ctime>
#include <nlohmann/json.hpp>
#include <set>

#include "edge/report/describe.h"
#include "edge/report/pulse.h"
#include "host/gist.h"
#include "origin/api/routes.h"
#include "origin/status/distribution.h"
#include "platform/http/assets.h"
#include "platform/os/system.h"
#include "viewer/player/feed.h"

namespace mixcast {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxSamples = 600;
constexpr std::size_t kMaxNotices = 8;

void append(json& list, json item, std::size_t limit) {
  item["time_s"] = std::time(nullptr);
  list.push_back(std::move(item));
  if (list.size() > limit) list.erase(0);
}

// The oldest of the commonest kind, so that a repeated complaint leaves room for other news.
json::iterator most_repeated(json& notices) {
  const auto gist = [](const json& notice) { return gist_of(notice.at("text")); };
  std::multiset<std::string> gists;
  for (const json& notice : notices) gists.insert(gist(notice));
  return std::max_element(notices.begin(), notices.end(), [&](const json& a, const json& b) {
    return gists.count(gist(a)) < gists.count(gist(b));
  });
}

std::string who_may_have(const RungInfo& rung, const Level::Terms& terms, bool has_edges) {
  if (is_audio(rung)) return "those who ask for it, and hidden tabs";
  if (!terms.live) return "nobody: its video has stopped";
  if (has_edges) return "as each edge finds its viewers can carry it";
  if (terms.price >= Level::kUnaffordable) return "nobody new in the mesh: it has too little upload";
  return terms.price > Rate{} ? fmt::format("uplinks from {:.1f} Mbit/s", terms.price.to_kbps() / 1000)
                              : "everyone";
}

json describe(const Distribution& distribution) {
  const auto kbps = [](Rate rate) { return rate.bits_per_second / 1000; };
  const Level& level = distribution.level;
  json shown{{"servers_kbps", kbps(distribution.from_servers())},
             {"watched_kbps", kbps(distribution.watched())},
             {"rungs", json::array()},
             {"edges", json::array()}};
  for (std::size_t i = 0; i < level.ladder.size(); ++i) {
    const RungCensus census = distribution.census(i);
    shown["rungs"].push_back(
        {{"name", level.ladder[i].name},
         {"kbps", kbps(level.rungs[i].rate)},
         {"viewers", census.viewers},
         {"carriers", census.carriers},
         {"lacking", census.lacking},
         {"climbing", census.climbing},
         {"open_to", who_may_have(level.ladder[i], level.rungs[i], !distribution.edges.empty())}});
  }
  const auto add_edge = [&](const std::string& name, bool connected, const tracking::EdgeReport& edge) {
    const tracking::Figures figures = distribution.figures_of(name);
    const Headcount& heads = figures.experience.heads;
    shown["edges"].push_back({{"name", name},
                              {"connected", connected},
                              {"url", edge.url},
                              {"region", figures.region.empty() ? json() : json(figures.region)},
                              {"viewers", edge.audience.viewers},
                              {"http_viewers", heads.outside_mesh()},
                              {"stalled", heads.stalled},
                              {"unmeasured", heads.unmeasured},
                              {"on_time", report::describe(heads).at("on_time")},
                              {"load", figures.load},
                              {"room", room_of(edge)},
                              {"busy", edge.busy},
                              {"sending_kbps", kbps(edge.sending)}});
  };
  for (const tracking::EdgeReport& edge : distribution.edges) add_edge(edge.certificate.name, true, edge);
  for (const std::string& name : distribution.lost_edges) add_edge(name, false, {});
  return shown;
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Handout, label, text, secret)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sample, viewers, playing, stalled, waiting, relays, browsers,
                                   decode_p50_ms, decode_p99_ms, on_time, supply_kbps, need_kbps, origin_kbps,
                                   stream_kbps, disk_free_mb, disk_lasts_s, net_kbps)

struct ControlRoom::Site {
  const std::string token;
  const std::string folder = "/" + token + "/";
  api::Controls& controls;
  json status;
  PlayerFeed preview;

  http::Response respond(const http::Request& request) {
    const api::Call call{request, controls, status};
    if (request.path.starts_with("/api/")) return api::respond(call, token);
    const std::string path = request.path + "/";
    if (path.size() < folder.size() || sodium_memcmp(path.data(), folder.data(), folder.size()) != 0) {
      return {.status = 403,
              .body = "The control room is private. `mixcast broadcast` prints its address.\n"};
    }
    if (path == folder) return {.status = 308, .location = folder};
    const std::string name = request.path.substr(folder.size());
    if (name == "preview.ts")
      return {.type = "video/mp2t", .stream = [this](auto page) { preview.add_page(host_now(), page); }};
    // These two are for scripts that are older than the API.
    if (name == "status.json")
      return api::answer(api::describe_status(call.controls, call.status, kMaxSamples));
    if (name == "end" && request.method == "POST") {
      controls.events->note(api::newest_event(controls, *controls.events->now()),
                            {.ordered = wall_clock() + controls.clock_offset.load()});
      return {};
    }
    if (request.method != "GET") return http::not_found();
    return http::serve_asset(name.empty() ? "control.html" : name);
  }

  void reset() {
    status.erase("standby");
    status.update({{"state", "waiting"}, {"badge", "Starting"}});
    status["warnings"] = status["faults"] = status["tips"] = json::array();
  }
};

Result<ControlRoom> ControlRoom::open(const Config& config, api::Controls& controls) {
  const json status = {{"addresses", json::array()},
                       {"export_command", config.export_command},
                       {"delay_ms", config.delay_ms},
                       {"uplink_kbps", config.uplink_kbps},
                       {"net_cap_kbps", config.net_cap_kbps ? json(*config.net_cap_kbps) : json()},
                       {"distribution", describe(Distribution{})},
                       {"audience", Pulse{}.describe()},
                       {"notices", json::array()},
                       {"samples", json::array()}};
  const std::shared_ptr<Site> site{new Site{.token = config.token, .controls = controls, .status = status}};
  site->reset();
  append(site->status["samples"], Sample{}, kMaxSamples);
  return http::Server::start(config.address, std::bind_front(&Site::respond, site),
                             {.max_body_bytes = Poster::kMaxBytes})
      .map([&](http::Server server) {
        return ControlRoom{site, std::move(server)};
      });
}

void ControlRoom::reset() {
  server_.post([site = site_] { site->reset(); });
}

void ControlRoom::update(std::vector<Handout> handouts) {
  server_.post([site = site_, handouts = std::move(handouts)] { site->status["addresses"] = handouts; });
}

void ControlRoom::update(Verdict verdict, Sample sample) {
  server_.post([site = site_, verdict = std::move(verdict), sample] {
    site->status["state"] = verdict.state;
    site->status["badge"] = verdict.badge;
    site->status["warnings"] = site->status["faults"] = site->status["tips"] = json::array();
    for (const Advice& advice : verdict.advice) {
      site->status[advice.severity == Advice::Severity::kTip ? "tips" : "warnings"].push_back(advice.text);
      if (advice.severity == Advice::Severity::kFault) site->status["faults"].push_back(advice.text);
    }
    append(site->status["samples"], sample, kMaxSamples);
  });
}

void ControlRoom::update(const standby::Status& status) {
  json shown{{"acting", status.acting},
             {"term", status.term},
             {"partners", json::array()},
             {"no_failover", status.no_failover.value_or("")},
             {"no_fit_server", status.no_fit_server.has_value()},
             {"tied", status.tied},
             {"withheld", status.withheld.has_value()},
             {"one_disk", status.one_disk || status.input_on_one_disk}};
  for (const auto& partner : status.partners)
    shown["partners"].push_back({{"address", partner.address.to_string()}, {"state", partner.state}});
  server_.post([site = site_, shown = std::move(shown)] { site->status["standby"] = shown; });
}

void ControlRoom::update(const Distribution& distribution, const Pulse& pulse) {
  server_.post([site = site_, shown = json{{"distribution", describe(distribution)},
                                           {"audience", pulse.describe()}}] { site->status.update(shown); });
}

void ControlRoom::notice(std::string text) {
  server_.post([site = site_, text = std::move(text)] {
    json& notices = site->status["notices"];
    if (notices.size() == kMaxNotices) notices.erase(most_repeated(notices));
    append(notices, {{"text", text}}, kMaxNotices);
  });
}

void ControlRoom::preview(Segment segment) {
  server_.post([site = site_, segment = std::move(segment)]() mutable {
    site->preview.play(host_now(), {}, std::move(segment));
  });
}

std::string ControlRoom::api_url() const {
  return fmt::format("http://{}{}", server_.address().to_string(),
                     api::kRoot.substr(0, api::kRoot.size() - 1));
}

std::string ControlRoom::url() const { return "http://" + server_.address().to_string() + site_->folder; }

}  // namespace mixcast
