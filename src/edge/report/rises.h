#pragma once

#include "edge/tracker/edge_directory.h"

namespace mixcast {

// Turns servers' running totals into what each has added since it was last heard. So a lost datagram loses
// nothing, and a server that dies takes nothing back.
class Rises {
 public:
  // An edge's name or none, and its run.
  using Source = std::pair<std::string, std::uint32_t>;

  // The first totals of a source give nothing, since they may be an earlier event's.
  [[nodiscard]] Totals take(const tracking::NamedFigures& server) {
    const Totals& totals = server.figures.experience.totals;
    const auto [known, is_new] = last_.try_emplace({server.edge, server.figures.run}, totals);
    // An edge runs once at a time.
    if (is_new && !server.edge.empty())
      std::erase_if(last_, [&, run = server.figures.run](const auto& each) {
        return each.first.first == server.edge && each.first.second != run;
      });
    return totals.since(std::exchange(known->second, totals));
  }

  [[nodiscard]] std::map<Source, Totals>& last() { return last_; }
  [[nodiscard]] const std::map<Source, Totals>& last() const { return last_; }

 private:
  std::map<Source, Totals> last_;
};

}  // namespace mixcast
