#pragma once

#include <span>

#include "protocol/tracking/messages.h"

// An *in-house* edge stands inside a company's or a campus's network, and serves only the viewers there. The
// other servers know those viewers by the network's public addresses, and send them back inside.
namespace mixcast::tracking {

// Whoever holds an edge's credential can draw a network's viewers to itself, but not a whole provider's.
[[nodiscard]] bool is_narrow_enough(const Subnet& network);
// Whether an in-house edge that serves these networks is to answer that host.
[[nodiscard]] bool is_in_house(std::span<const Subnet> networks, const Address& host);

// The in-house edges that have room, and the shards at which other networks' viewers gather.
class InHouseList {
 public:
  InHouseList() = default;
  explicit InHouseList(std::vector<InHouseEdge> edges) : edges_(std::move(edges)) {}

  struct Shard {
    Address address;
    bool only_gathers = false;
  };

  // For a viewer at that address. `luck` is any random number.
  [[nodiscard]] std::optional<Shard> shard_for(const Address& viewer, std::uint64_t luck) const;
  [[nodiscard]] std::vector<std::string> urls_for(const Address& viewer, std::uint64_t luck) const;
  [[nodiscard]] std::vector<std::string> urls() const;
  [[nodiscard]] const std::vector<InHouseEdge>& edges() const { return edges_; }

 private:
  [[nodiscard]] std::vector<const InHouseEdge*> edges_for(const Address& viewer) const;

  std::vector<InHouseEdge> edges_;
};

// Puts the list together at an edge, which is told a few with each answer to its reports.
class InHouseReader {
 public:
  void hear(Instant now, const InHouseEdges& part);
  [[nodiscard]] InHouseList list(Instant now) const;

 private:
  struct Entry {
    InHouseEdge edge;
    Instant expires;
  };

  std::vector<Entry> entries_;
};

}  // namespace mixcast::tracking
