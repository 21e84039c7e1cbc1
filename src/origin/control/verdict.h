#pragma once

#include <map>

#include "origin/control/advice.h"

namespace mixcast {

// The one judgment behind the control room's badge, /healthz and the terminal, so that they cannot disagree.
struct Verdict {
  // "live" (green), "standby", "waiting", "impaired" (amber), "failing" (red), "ending" or "ended".
  std::string state = "waiting";
  std::string badge = "Waiting for video";
  std::vector<Advice> advice;
  std::optional<std::string> ailment;  // Why /healthz is not 200.
};

// Keeps passing moods out of the verdict, and says when it changes.
class Judge {
 public:
  struct News {
    bool bad = false;
    std::string text;
  };

  // Once a second.
  Verdict weigh(const std::vector<Advice>& advice, bool has_input, bool stands_by = false);
  [[nodiscard]] std::vector<News> take_news() { return std::exchange(news_, {}); }

 private:
  struct Standing {
    int seconds = 0;
    std::optional<Advice> told;
  };
  std::vector<Advice> confirm(const std::vector<Advice>& advice);

  std::map<Advice::Topic, Standing> standing_;
  std::optional<bool> had_input_;
  std::vector<News> news_;
};

}  // namespace mixcast
