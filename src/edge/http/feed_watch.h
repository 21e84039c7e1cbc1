#pragma once

#include <map>

#include "protocol/tracking/messages.h"

namespace mixcast {

// Why a server has no video.
enum class Outage : std::uint8_t {
  kNone,     // It has some, or the event has paused everywhere.
  kUnknown,  // No tracker answers and no other edge is known. The origins may be restarting.
  kCutOff,   // Viewers had better go elsewhere.
};

// Tells a server that has lost the origin from a pause of the event. While no video comes, it asks
// *witnesses* how far the event has come: the link's trackers, and other edges.
class FeedWatch {
 public:
  static constexpr Duration kPeriod = 250ms;

  explicit FeedWatch(std::uint32_t token) : token_(token) {}

  void set_witnesses(std::vector<Address> trackers, const std::vector<Address>& edges);
  // Video has come, or none is due.
  void reset() { wait_ = {}; }
  // Call it every kPeriod. Those that it returns are to get the question.
  [[nodiscard]] std::span<const Address> tick();
  [[nodiscard]] tracking::Progress question() const { return {token_}; }
  void hear(const Address& from, const tracking::Progress& answer);
  [[nodiscard]] Outage outage() const;

 private:
  // It is measured in ticks, so a server that was frozen asks before it judges.
  struct Wait {
    Duration length{};
    Duration answered{};
    std::optional<Duration> first_news;
    Duration last_news{};
    std::optional<Duration> edge_answered;
    bool edge_goes_on = false;
    std::map<Address, SegmentId> newest;
  };

  std::uint32_t token_;
  std::vector<Address> witnesses_;
  std::vector<Address> edges_;
  Wait wait_;
};

}  // namespace mixcast
