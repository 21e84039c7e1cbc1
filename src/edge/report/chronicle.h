#pragma once

#include <deque>
#include <nlohmann/json_fwd.hpp>

#include "edge/report/rises.h"

namespace mixcast {

// One event's report: the audience's figures in all and over time, by edge, region, device and quality. It
// holds only sums, and its size does not grow with the audience or, beyond 20 minutes, with time.
class Chronicle {
 public:
  struct Second {
    std::int64_t time_s = 0;  // Unix time.
    std::vector<tracking::NamedFigures> servers;
    Ladder ladder;
    bool is_over = false;    // Viewers may yet tell of their last seconds, but are no audience any more.
    bool is_witness = true;  // This server has been there for the last few seconds.
  };

  static Result<Chronicle> parse(std::string_view stored);

  // Returns whether any viewer has had a part in it.
  bool note(const Second& second);
  // This server was there when the event ended. Returns whether that is news.
  bool close() { return !std::exchange(is_closed_, true); }
  // Whether it has all that the edges counted, from the first viewer to the end or, if `goes_on`, until now.
  [[nodiscard]] bool is_complete(bool goes_on) const { return !lacks_start_ && (goes_on || is_closed_); }

  [[nodiscard]] std::string stored() const;
  // As in web/openapi.json.
  [[nodiscard]] nlohmann::json describe() const;

  // A splitting, such as "edges", and the name in it. Both are empty for the whole audience.
  using Part = std::pair<std::string, std::string>;
  struct Row {
    Usage usage;
    std::int64_t viewer_s = 0;
    std::int64_t peak_viewers = 0;
    std::int64_t sent_kb = 0;
    std::int64_t unmeasured_kb = 0;

    Row& operator+=(const Row& later);
  };
  struct Step {
    std::int64_t seconds = 0;  // In which this server was there to count the viewers.
    std::map<Part, Row> rows;

    Step& operator+=(const Step& later);
  };
  struct Spread {
    AgeHistogram starts;
    AgeHistogram delays;
  };

 private:
  static constexpr std::size_t kMostSteps = 240;
  static constexpr std::size_t kMostParts = 500;

  void add_server(const tracking::NamedFigures& server, Step& step);
  void note_peaks(Step& step);
  void coarsen();
  [[nodiscard]] nlohmann::json describe(const Part& part, const Row& whole) const;
  [[nodiscard]] bool began_unheard(const tracking::NamedFigures& server) const;

  bool lacks_start_ = false;
  bool is_closed_ = false;
  Rises rises_;
  Ladder ladder_;
  std::deque<std::map<Part, std::int64_t>> heads_;  // Of the last few seconds.
  std::int64_t step_s_ = 5;
  std::map<std::int64_t, Step> steps_;  // By their start.
  std::map<Part, Spread> spreads_;      // Of the parts that are servers.
};

}  // namespace mixcast
