#pragma once

#include "edge/shard/bulletin_reader.h"
#include "edge/tracker/in_house.h"

namespace mixcast {

// An edge's dealings with the event's trackers: it reports to each, and learns of other edges.
class Registration {
 public:
  // An edge that has been told to stop reports this as its first shard's, so that nobody misses it.
  static constexpr std::uint16_t kPortAfterStop = 0;

  Registration(const Crypto& crypto, const ChannelId& channel, const tracking::EdgeCredential& credential,
               const std::vector<Address>& trackers, const Seed& seed);

  // All but what proves who sends it.
  void set_report(tracking::EdgeReport report) { report_ = std::move(report); }
  void set_figures(tracking::Figures figures) { figures_ = std::move(figures); }
  void set_lans(std::vector<tracking::LanReport> lans) { lans_ = std::move(lans); }
  void report_now();
  void report_stop();

  // Whether it was for us.
  bool handle_datagram(const Datagram& datagram);
  [[nodiscard]] std::optional<Transmit> poll_transmit(Instant now, ByteSpan buffer);
  [[nodiscard]] Instant next_wakeup() const;

  // The last answer that said more than "unproven".
  [[nodiscard]] tracking::EdgeStanding standing() const { return standing_; }
  [[nodiscard]] const std::optional<Address>& seen_as() const { return seen_as_; }
  [[nodiscard]] const std::vector<tracking::EdgeContact>& neighbors() const { return neighbors_; }
  [[nodiscard]] const tracking::EdgeList& edge_list() const { return edge_list_; }
  [[nodiscard]] tracking::InHouseList in_house(Instant now) const { return in_house_.list(now); }
  // Of the whole event.
  [[nodiscard]] int viewers() const { return viewers_; }
  [[nodiscard]] std::vector<Address> neighboring_shards() const;
  [[nodiscard]] const BulletinReader& bulletin() const { return bulletin_; }
  // For an idle edge: the newest that a tracker has told of since then, or 0. None if no tracker has
  // answered.
  [[nodiscard]] std::optional<Edition> edition_since(Instant time) const;

 private:
  struct Session {
    Address tracker;
    std::uint32_t token = 0;
    tracking::Cookie cookie;
    Instant due = kLongAgo;
    Instant figures_due = kLongAgo;
    Instant listed = kLongAgo;
    Edition edition = 0;
    bool lans_due = false;
  };

  [[nodiscard]] std::optional<Transmit> poll_figures(Instant now, ByteSpan buffer);

  const Crypto& crypto_;
  ChannelId channel_;
  tracking::EdgeCertificate certificate_;
  EventKey key_;
  std::vector<Session> sessions_;
  tracking::EdgeReport report_;
  tracking::Figures figures_;
  std::vector<tracking::LanReport> lans_;
  std::uint32_t serial_ = 0;
  tracking::EdgeStanding standing_ = tracking::EdgeStanding::kUnproven;
  std::optional<Address> seen_as_;
  std::vector<tracking::EdgeContact> neighbors_;
  tracking::EdgeList edge_list_;
  tracking::InHouseReader in_house_;
  BulletinReader bulletin_{crypto_};
  int viewers_ = 0;
  bool stops_ = false;
};

}  // namespace mixcast
