#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/age_histogram.h"

namespace mixcast {

struct Metric {
  std::string_view name;  // Without the "mixcast_". A counter's ends in "_total".
  std::string_view help;
  double value = 0;
  std::string labels;  // Such as {rung="720p"}. Metrics of one name must stand together.

  Metric(std::string_view name, std::string_view help, auto value)
      : name(name), help(help), value(static_cast<double>(value)) {}
  // Prometheus counts in seconds and bytes.
  Metric(std::string_view name, std::string_view help, Duration span)
      : Metric(name, help, to_seconds(span)) {}
  Metric(std::string_view name, std::string_view help, Rate rate) : Metric(name, help, rate.bytes_in(1s)) {}
};

struct Histogram {
  std::string_view name;
  std::string_view help;
  AgeHistogram ages;
};

// How a role is doing, now.
struct Vitals {
  std::vector<Metric> metrics;
  std::optional<std::string> ailment;  // Why it is not healthy.
  std::vector<Histogram> histograms;
  // For a role that knows better than its health whether to be sent viewers: empty, or why not.
  std::optional<std::string> unreadiness;

  // Takes on the figures of a part, but not its ailment.
  void add(const Vitals& part) {
    metrics.insert(metrics.end(), part.metrics.begin(), part.metrics.end());
    histograms.insert(histograms.end(), part.histograms.begin(), part.histograms.end());
  }
};

// In Prometheus's text format.
std::string to_exposition(std::string_view role, const Vitals& vitals);

}  // namespace mixcast
