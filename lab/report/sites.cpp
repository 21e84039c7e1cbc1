#include "lab/report/sites.h"

#include <numeric>

#include "lab/report/details.h"

namespace mixcast::lab {
namespace {

// Longer than a keyframe interval, or the peak would be that of a keyframe.
constexpr std::ptrdiff_t kPeakSeconds = 5;

Json line_figures(const SiteTraffic& site, const SiteTraffic::Direction& line, Duration duration) {
  const std::int64_t total = std::reduce(line.bytes.begin(), line.bytes.end());
  std::int64_t peak = 0;
  for (auto from = line.bytes.begin(); from != line.bytes.end(); ++from)
    peak = std::max(peak, std::reduce(from, from + std::min(kPeakSeconds, line.bytes.end() - from)));
  return {{"copies", ratio(total, site.copy.bytes_in(duration - site.opened))},
          {"peak_copies", ratio(peak, site.copy.bytes_in(kPeakSeconds * 1s))},
          {"dropped_share", ratio(line.dropped, total)}};
}

}  // namespace

Json site_figures(const Record& record) {
  Json sites = Json::array();
  for (const SiteTraffic& site : record.sites) {
    sites.push_back({{"class", site.viewer_class},
                     {"viewers", site.viewers},
                     {"in", line_figures(site, site.in, record.facts.duration)},
                     {"out", line_figures(site, site.out, record.facts.duration)}});
  }
  return sites;
}

}  // namespace mixcast::lab
