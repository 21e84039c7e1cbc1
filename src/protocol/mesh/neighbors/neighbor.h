#pragma once

#include "protocol/link/links.h"
#include "protocol/mesh/neighbors/path_health.h"
#include "protocol/transport/transport.h"

namespace mixcast {

// The facts about one neighbor. Only Neighborhood writes them: all other parts see a const Neighbor, and keep
// what they think of it in a PerNeighbor of their own.
struct Neighbor {
  NeighborId id;
  PeerId peer{};
  Instant opened;
  PathHealth path;
  PathTraits traits;
  bool is_mate = false;  // See Lan.

  Bypass bypass;
  bool windowed = false;      // What it sends us passes a window.
  bool windowed_out = false;  // What we send it does, and we have read that.
  int held_back = 0;          // The bytes that wait there.

  // Its last status to us.
  std::optional<Instant> status_heard;
  wire::Holdings holdings;
  wire::Offer offer;
  bool claims_captive = false;  // Its offer says so only once that is proved.
  Duration alarm{};
  wire::LaneSet granted_lanes = 0;

  // Our last status to it.
  wire::LaneSet ordered_lanes = 0;
  wire::LaneSet served_lanes = 0;

  [[nodiscard]] bool supplies() const { return (granted_lanes & ordered_lanes) != 0; }
  // How much later each further lane over this link makes its packets. A lane that fills little of the window
  // seldom waits for it, so near neighbors and low rungs share a link, and leave the supplier's seats to
  // others.
  [[nodiscard]] Duration sharing_penalty(Rate lane) const {
    if (!windowed) return tuning::kSharingPenalty;
    const std::int64_t in_flight = std::min(lane.bytes_in(path.round_trip()), traits.window);
    return tuning::kSharingPenalty + 2 * path.round_trip() * in_flight / traits.window;
  }
  // The packets that it may be offered beyond its lanes.
  [[nodiscard]] int window_room() const {
    return windowed_out ? std::max<int>(tuning::kWindowedRoom - held_back / int{kMaxDatagram}, 0) : UINT8_MAX;
  }
  // It has decoded something, and some lane reaches it.
  [[nodiscard]] bool has_stream() const {
    const auto offered = [](const wire::Offer::LaneOffer& lane) { return lane.age.has_value(); };
    return holdings.newest != 0 && std::ranges::any_of(offer.lanes, offered);
  }
};

using Neighbors = std::vector<const Neighbor*>;

// A value for each neighbor, which begins afresh with each link, and when a link returns to the rung.
template <typename T, bool kOutlastsReturn = false>
class PerNeighbor {
 public:
  explicit PerNeighbor(int max_links) : pages_((max_links + kPageSlots - 1) / kPageSlots) {}

  T& operator[](const Neighbor& neighbor) {
    auto& page = pages_[neighbor.id.link / kPageSlots];
    if (page.empty()) page.resize(kPageSlots);
    auto& slot = page[neighbor.id.link % kPageSlots];
    if (!slot.is_of(neighbor)) slot = {neighbor.id, neighbor.opened, T{}};
    return slot.value;
  }
  const T& operator[](const Neighbor& neighbor) const {
    static const T fresh{};
    const auto& page = pages_[neighbor.id.link / kPageSlots];
    const std::size_t at = neighbor.id.link % kPageSlots;
    return !page.empty() && page[at].is_of(neighbor) ? page[at].value : fresh;
  }

 private:
  // Not a std::pair, which Clang cannot default-construct for a T that is nested in the holder of this.
  struct Slot {
    NeighborId owner;
    Instant opened;
    T value;

    [[nodiscard]] bool is_of(const Neighbor& neighbor) const {
      return owner == neighbor.id && (kOutlastsReturn || opened == neighbor.opened);
    }
  };

  // Links take the lowest free slot, so most pages are never used, and take no memory.
  static constexpr int kPageSlots = 8;

  std::vector<std::vector<Slot>> pages_;
};

// For what a neighbor must not be rid of by leaving the rung and returning.
template <typename T>
using PerLink = PerNeighbor<T, true>;

// Whether a supplier's path may pass through this other host. It ends with the supplier itself, which the
// other is not, though their tags be alike.
[[nodiscard]] inline bool is_upstream(const wire::Path& path, PeerId other) {
  return !path.empty() && std::count(path.begin(), path.end() - 1, path_tag(other)) > 0;
}

}  // namespace mixcast
