#include "lab/report/conclude.h"

#include <fmt/core.h>

#include <fstream>

#include "lab/report/experience.h"
#include "lab/report/report.h"

namespace mixcast::lab {
namespace {

bool write_file(const std::filesystem::path& path, std::string_view text) {
  std::ofstream file(path);
  file << text << std::flush;
  if (!file) fmt::print(stderr, "mixcast-lab: cannot write {}\n", path.string());
  return file.good();
}

// One key a line keeps the long series from burying the figures.
std::string one_key_a_line(const Json& report) {
  std::string text;
  for (const auto& [key, value] : report.items()) {
    text += fmt::format("{}\n  \"{}\": {}", text.empty() ? '{' : ',', key, value.dump());
  }
  return text + "\n}\n";
}

}  // namespace

int conclude(const Record& record, const std::filesystem::path& out) {
  const Tally tally = sum_up(record);
  const Json report = make_report(record, tally);
  fmt::print("{}", make_verdict(report));
  std::error_code reported_by_write;
  std::filesystem::create_directories(out, reported_by_write);
  if (!write_file(out / "report.json", one_key_a_line(report))) return kCouldNotRun;
  if (!write_file(out / "report.html", make_page(report))) return kCouldNotRun;
  if (!write_file(out / "bad-minutes.tsv", bad_minutes_table(record.facts, tally.experience.bad_pieces)))
    return kCouldNotRun;
  return report["promises_held"] ? kPromisesHeld : kPromiseBroken;
}

}  // namespace mixcast::lab
