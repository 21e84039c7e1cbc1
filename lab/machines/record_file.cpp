#include "lab/machines/record_file.h"

namespace mixcast::lab {

Event terms_of(const Scenario& scenario, const Options& options) {
  return {{"scenario", scenario.name},
          {"seed", scenario.seed},
          {"viewers", scenario.audience.viewers},
          {"duration_ms", scenario.duration / 1ms},
          {"delay_ms", options.delay.value_or(0ms) / 1ms},
          {"strategy", options.strategy}};
}

void RecordFile::add(Duration at, HostId host, const Event& event) {
  const std::string line = fmt::format("{} {} {}\n", at.count(), host, event.dump());
  const std::lock_guard lock(mutex_);
  file_ << line << std::flush;
}

Result<> read_record_file(const std::filesystem::path& path,
                          const std::function<void(Duration, HostId, const Event&)>& visit) {
  std::ifstream file(path);
  if (!file) return fail("cannot read {}", path.string());
  std::int64_t at_us = 0;
  HostId host = 0;
  for (std::string text; file >> at_us >> host && std::getline(file, text);) {
    const Event event = Event::parse(text, nullptr, false);
    if (!event.is_object()) break;
    visit(Duration{at_us}, host, event);
  }
  if (!file.eof()) return fail("{} is damaged near {} us", path.string(), at_us);
  return {};
}

}  // namespace mixcast::lab
