#pragma once

#include "origin/api/webhooks.h"
#include "origin/control/advice.h"

namespace mixcast {

// Turns one event's verdicts into what webhooks tell: each change once.
class Notifier {
 public:
  struct Second {
    api::EventNumber event = 0;
    bool has_input = false;
    bool stands_by = false;
    std::vector<Advice> advice;  // The verdict's.
  };

  [[nodiscard]] std::vector<api::Notification> weigh(const Second& now);
  // At the event's end, all its trouble is over.
  [[nodiscard]] std::vector<api::Notification> close(api::EventNumber event) {
    return weigh({.event = event, .stands_by = true});
  }

 private:
  std::map<std::string, Advice> troubles_;  // By kind, as last told.
  bool on_air_ = false;
  bool owes_video_ = false;  // It has been on air, and nobody has replaced it.
};

}  // namespace mixcast
