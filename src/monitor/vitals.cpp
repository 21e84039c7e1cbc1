#include "monitor/vitals.h"

#include <fmt/core.h>

namespace mixcast {
namespace {

std::string expose(const Metric& metric, std::string_view labels = "") {
  return fmt::format("# HELP mixcast_{0} {1}\n# TYPE mixcast_{0} {2}\nmixcast_{0}{3} {4}\n", metric.name,
                     metric.help, metric.name.ends_with("_total") ? "counter" : "gauge", labels,
                     metric.value);
}

}  // namespace

std::string to_exposition(std::string_view role, const Vitals& vitals) {
  std::string text = expose({"build_info", "The role and version of this process.", 1},
                            fmt::format(R"({{role="{}",version="{}"}})", role, MIXCAST_VERSION));
  text += expose({"healthy", "1 if /healthz answers 200.", !vitals.ailment});
  for (const Metric& metric : vitals.metrics) text += expose(metric);
  return text;
}

}  // namespace mixcast
