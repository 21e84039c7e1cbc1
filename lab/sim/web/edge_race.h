#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/random.h"
#include "lab/sim/web/client.h"

namespace mixcast::lab::web {

// Finds the nearest of a link's edges, as web/preconnect.js does.
class EdgeRace {
 public:
  // They are in random order.
  void begin(Instant now, Client& client, std::span<const Address> edges) {
    began_ = now;
    if (edges.size() == 1) return client.preconnect(now, edges.front());
    for (const Address& edge : edges.first(std::min(edges.size(), kMostRaced)))
      asked_.push_back({edge, client.get(now, edge, std::string{kRacePath})});
  }

  void read(Instant now, Client& client, Random& random) {
    std::erase_if(asked_, [&](const Asked& asked) {
      auto message = client.read(asked.request);
      while (message && Message{message->front()} != Message::kEnd) message = client.read(asked.request);
      if (!message) return false;
      if (client.has_failed(asked.request)) {
        client.close(asked.request);
      } else {
        client.keep(asked.request);
        const double ms = to_ms(now - began_);
        answered_.emplace(ms + random.unit() * (ms * kHandicapShare + kHandicapMs), asked.edge);
      }
      return true;
    });
  }

  [[nodiscard]] bool is_decided() const { return asked_.empty() || !answered_.empty(); }
  // By their times.
  [[nodiscard]] const std::multimap<double, Address>& answered() const { return answered_; }

 private:
  static constexpr std::size_t kMostRaced = 8;
  static constexpr double kHandicapShare = 0.5;
  static constexpr double kHandicapMs = 40;

  struct Asked {
    Address edge;
    Client::Request request = 0;
  };

  std::vector<Asked> asked_;
  std::multimap<double, Address> answered_;
  Instant began_;
};

}  // namespace mixcast::lab::web
