// A Chronicle as it is stored. Later versions must read this, so a count is only ever added at the end of its
// row.
#include <nlohmann/json.hpp>

#include "edge/report/chronicle.h"

namespace mixcast {
namespace {

using nlohmann::json;

constexpr int kFormat = 1;

void for_each_count(const auto& visit, auto& row) requires requires { row.viewer_s; }
{
  for (auto* count : {&row.viewer_s, &row.peak_viewers, &row.sent_kb, &row.unmeasured_kb}) visit(*count);
  for (const auto count : Usage::kCounts) visit(row.usage.*count);
}

json list_of(const auto& counts) {
  json list = json::array();
  for_each_count([&](auto count) { list.push_back(count); }, counts);
  return list;
}

template <typename Counts>
Counts read_list(const json& list) {
  Counts counts;
  std::size_t next = 0;
  for_each_count(
      [&](auto& count) { count = std::clamp<std::int64_t>(list.at(next++), 0, INT64_MAX / 1'000'000); },
      counts);
  return counts;
}

}  // namespace

std::string Chronicle::stored() const {
  json file{{"format", kFormat}, {"step_s", step_s_}, {"lacks_start", lacks_start_}, {"closed", is_closed_}};
  for (const char* list : {"steps", "spreads", "servers", "rungs"}) file[list] = json::array();
  for (const auto& [start, step] : steps_) {
    json rows = json::array();
    for (const auto& [part, row] : step.rows) rows.push_back({part.first, part.second, list_of(row)});
    file["steps"].push_back({start, step.seconds, rows});
  }
  for (const auto& [part, spread] : spreads_)
    file["spreads"].push_back({part.first, part.second, list_of(spread.starts), list_of(spread.delays)});
  for (const auto& [source, totals] : rises_.last())
    file["servers"].push_back({source.first, source.second, list_of(totals)});
  for (const RungInfo& rung : ladder_) file["rungs"].push_back(rung.name);
  return file.dump(-1, ' ', false, json::error_handler_t::replace);
}

Result<Chronicle> Chronicle::parse(std::string_view stored) try {
  const json file = json::parse(stored);
  if (file.at("format") != kFormat) return fail("a later version of mixcast has written it");
  Chronicle read;
  read.step_s_ = std::clamp<std::int64_t>(file.at("step_s"), 1, INT32_MAX);
  read.lacks_start_ = file.value("lacks_start", false);
  read.is_closed_ = file.value("closed", true);  // b2691eab did not say.
  for (const json& entry : file.at("steps")) {
    Step& step = read.steps_[entry.at(0)];
    step.seconds = entry.at(1);
    for (const json& row : entry.at(2)) step.rows[{row.at(0), row.at(1)}] = read_list<Row>(row.at(2));
  }
  for (const json& entry : file.at("spreads"))
    read.spreads_[{entry.at(0), entry.at(1)}] = {read_list<AgeHistogram>(entry.at(2)),
                                                 read_list<AgeHistogram>(entry.at(3))};
  for (const json& entry : file.at("servers"))
    read.rises_.last()[{entry.at(0), entry.at(1)}] = read_list<Totals>(entry.at(2));
  for (const json& name : file.at("rungs")) read.ladder_.push_back({.name = name});
  return read;
} catch (const json::exception&) {
  return fail("it is damaged");
}

}  // namespace mixcast
