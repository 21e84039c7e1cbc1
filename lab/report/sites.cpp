#include "lab/report/sites.h"

#include <numeric>

#include "lab/report/details.h"

namespace mixcast::lab {
namespace {

// Longer than a keyframe interval, or the peak would be that of a keyframe.
constexpr std::ptrdiff_t kWindowSeconds = 5;

Json line_figures(const SiteTraffic& site, const SiteTraffic::Direction& line, Duration duration) {
  const std::int64_t total = std::reduce(line.bytes.begin(), line.bytes.end());
  std::vector<std::int64_t> windows;
  for (auto from = line.bytes.begin() + std::min(site.opened / 1s, std::ssize(line.bytes));
       from != line.bytes.end(); ++from)
    windows.push_back(std::reduce(from, from + std::min(kWindowSeconds, line.bytes.end() - from)));
  if (windows.empty()) windows.push_back(0);
  std::ranges::sort(windows);
  const std::int64_t copy = site.copy.bytes_in(kWindowSeconds * 1s);
  return {{"copies", ratio(total, site.copy.bytes_in(duration - site.opened))},
          {"median_copies", ratio(windows[windows.size() / 2], copy)},
          {"peak_copies", ratio(windows.back(), copy)},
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
