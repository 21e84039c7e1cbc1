#include "host/metrics/vitals.h"

#include <fmt/core.h>

#include <cmath>
#include <utility>

namespace mixcast {
namespace {

std::string heading(std::string_view name, std::string_view help, std::string_view type) {
  return fmt::format("# HELP mixcast_{0} {1}\n# TYPE mixcast_{0} {2}\n", name, help, type);
}

std::string sample(std::string_view name, std::string_view suffix, double value) {
  return fmt::format("mixcast_{}{} {}\n", name, suffix,
                     std::isinf(value) ? "+Inf" : fmt::format("{}", value));
}

std::string expose(const Metric& metric, std::string_view labels = "") {
  return heading(metric.name, metric.help, metric.name.ends_with("_total") ? "counter" : "gauge") +
         sample(metric.name, labels, metric.value);
}

std::string expose(const Histogram& histogram) {
  const auto& [name, help, ages] = histogram;
  std::string text = heading(name, help, "histogram");
  double count = 0;
  for (std::size_t i = 0; i < ages.counts.size(); ++i) {
    const std::string bound =
        i < AgeHistogram::kBounds.size() ? fmt::format("{}", to_seconds(AgeHistogram::kBounds[i])) : "+Inf";
    count += static_cast<double>(ages.counts[i]);
    text += sample(name, fmt::format(R"(_bucket{{le="{}"}})", bound), count);
  }
  return text + sample(name, "_sum", to_seconds(ages.sum_ms * 1ms)) + sample(name, "_count", count);
}

}  // namespace

std::string to_exposition(std::string_view role, const Vitals& vitals) {
  std::string text = expose(Metric{"build_info", "The role and version of this process.", 1},
                            fmt::format(R"({{role="{}",version="{}"}})", role, MIXCAST_VERSION));
  text += expose(Metric{"healthy", "1 if /healthz answers 200.", !vitals.ailment});
  std::string_view previous;
  for (const Metric& metric : vitals.metrics) {
    const bool is_first = std::exchange(previous, metric.name) != metric.name;
    text += is_first ? expose(metric, metric.labels) : sample(metric.name, metric.labels, metric.value);
  }
  for (const Histogram& histogram : vitals.histograms) text += expose(histogram);
  return text;
}

}  // namespace mixcast
