#include "edge/tracker/edge_directory.h"

#include <numeric>

namespace mixcast::tracking {
namespace {

// Less than its viewers take to give it up, so that none is sent back to it.
constexpr Duration kSilence = 3 * kEdgeReportPeriod;
constexpr Duration kGone = 2s;
// An edge that is so many segments behind the origin, for so long, has lost the stream.
constexpr SegmentId kFarBehind = 100;
constexpr Duration kCatchingUp = 2s;

int capped_sum(std::int64_t a, int b) {
  return static_cast<int>(std::min<std::int64_t>(a + b, INT32_MAX / 2));
}

void add_to(LadderCensus& all, const LadderCensus& more) {
  all.rungs.resize(std::max(all.rungs.size(), more.rungs.size()));
  for (std::size_t i = 0; i < more.rungs.size(); ++i) {
    RungCensus& rung = all.rungs[i];
    for (const auto count : {&RungCensus::viewers, &RungCensus::carriers, &RungCensus::lacking,
                             &RungCensus::climbing, &RungCensus::limited, &RungCensus::measured})
      rung.*count = capped_sum(rung.*count, more.rungs[i].*count);
    for (const auto rate : {&RungCensus::upload, &RungCensus::carried})
      (rung.*rate).bits_per_second += (more.rungs[i].*rate).bits_per_second;
  }
}

}  // namespace

AudienceSummary sum(const AudienceSummary& a, const AudienceSummary& b) {
  using Summary = AudienceSummary;
  const auto mean = [](double of_a, double weight_a, double of_b, double weight_b) {
    return weight_b > 0 ? (of_a * weight_a + of_b * weight_b) / (weight_a + weight_b) : of_a;
  };
  Summary all = a;
  for (const auto count :
       {&Summary::viewers, &Summary::receiving, &Summary::shed, &Summary::relays, &Summary::browsers})
    all.*count = capped_sum(a.*count, b.*count);
  for (const auto rate : {&Summary::upload_capacity, &Summary::upload_used, &Summary::net_rate})
    (all.*rate).bits_per_second += (b.*rate).bits_per_second;
  for (const auto age : {&Summary::decode_age_p50, &Summary::decode_age_p90, &Summary::decode_age_p99})
    all.*age = from_ms(mean(to_ms(a.*age), a.receiving, to_ms(b.*age), b.receiving));
  all.upload_median =
      Rate::kbps(mean(a.upload_median.to_kbps(), a.receiving, b.upload_median.to_kbps(), b.receiving));
  add_to(all.ladder, b.ladder);
  return all;
}

EdgeContact contact_of(const EdgeReport& report) {
  return {report.first_shard, static_cast<int>(report.rooms.size()), report.url};
}

std::vector<std::string> urls_of(const std::vector<EdgeContact>& edges) {
  std::vector<std::string> urls;
  for (const EdgeContact& edge : edges) {
    if (!edge.url.empty()) urls.push_back(edge.url);
  }
  return urls;
}

int EdgeDirectory::Entry::room(Instant now) const {
  if (now - heard > kSilence || now - had_stream > kCatchingUp) return 0;
  return std::accumulate(report.rooms.begin(), report.rooms.end(), 0);
}

void EdgeDirectory::set_revoked(const std::vector<std::uint64_t>& tags) {
  const std::size_t known = revoked_.size();
  revoked_.insert(tags.begin(), tags.end());
  if (revoked_.size() == known) return;
  std::erase_if(edges_, [&](const auto& edge) { return is_revoked(edge.second.report.certificate); });
}

bool EdgeDirectory::is_revoked(const EdgeCertificate& certificate) const {
  return std::ranges::any_of(names_of(certificate), [&](const std::string& name) {
    return revoked_.contains(tag_of_edge(crypto_, name));
  });
}

bool EdgeDirectory::is_suspended(const EdgeCertificate& certificate) const {
  return std::ranges::any_of(names_of(certificate),
                             [&](const std::string& name) { return suspended_.contains(name); });
}

void EdgeDirectory::revoke(const std::set<std::string>& names) {
  for (const std::string& name : names) set_revoked({tag_of_edge(crypto_, name)});
}

void EdgeDirectory::suspend(const std::set<std::string>& names) {
  suspended_ = names;
  std::erase_if(edges_, [&](const auto& edge) { return is_suspended(edge.second.report.certificate); });
}

EdgeStanding EdgeDirectory::hear(Instant now, const Event& event, const Address& from,
                                 const SignedEdgeReport& held) {
  const EdgeCertificate& certificate = held.report.certificate;
  const auto known = edges_.find(certificate.name);
  const bool familiar = known != edges_.end() && known->second.from == from;
  if (!familiar && !verifications_.take(now, from)) return EdgeStanding::kUnproven;
  if (!is_authentic(crypto_, channel_, held)) return EdgeStanding::kForged;
  if (event.wall_clock >= certificate.expires) return EdgeStanding::kExpired;
  if (is_revoked(certificate)) return EdgeStanding::kRevoked;
  if (is_suspended(certificate)) return EdgeStanding::kUnproven;
  if (known != edges_.end() && !familiar && now - known->second.heard <= kSilence)
    return EdgeStanding::kNameInUse;
  if (familiar && held.report.token == known->second.report.token &&
      held.report.serial <= known->second.report.serial)
    return EdgeStanding::kUnproven;

  Entry& entry = edges_[certificate.name];
  entry.report = held.report;
  entry.from = from;
  entry.heard = now;
  if (!familiar) entry.had_stream = kLongAgo;
  if (event.published - held.report.newest < kFarBehind) entry.had_stream = now;
  return EdgeStanding::kListed;
}

void EdgeDirectory::hear_figures(const Address& from, const SentFigures& sent) {
  for (auto& [name, entry] : edges_) {
    if (entry.from != from || sent.figures.run != entry.report.token) continue;
    if (entry.figures && !sent.figures.follows(*entry.figures)) continue;
    if (is_authentic(crypto_, entry.report.certificate, sent)) entry.figures = sent.figures;
  }
}

void EdgeDirectory::sweep(Instant now) {
  std::erase_if(edges_, [&](const auto& edge) { return now - edge.second.heard > kGone; });
  list_sites(now);
}

std::optional<Address> EdgeDirectory::take_place(Instant now, bool captive) {
  Entry* chosen = nullptr;
  std::int64_t seen = 0;
  for (auto& [name, entry] : edges_) {
    const int room = captive && entry.report.uplink_full ? 0 : entry.public_room(now);
    seen += room;
    if (room > 0 && std::cmp_less(random_.below(seen), room)) chosen = &entry;
  }
  if (chosen == nullptr) return std::nullopt;
  const std::size_t shard = draw_shard(now, *chosen);
  --chosen->report.rooms[shard];
  return shard_at(chosen->report.first_shard, shard);
}

std::vector<Address> EdgeDirectory::draw_others(Instant now, const Address& shard) {
  std::vector<Address> others;
  for (const auto& [name, entry] : edges_) {
    const Address& first = entry.report.first_shard;
    const bool has_shard = shard >= first && shard < shard_at(first, entry.report.rooms.size());
    if (has_shard || entry.public_room(now) == 0) continue;
    others.push_back(shard_at(first, draw_shard(now, entry)));
    std::swap(others.back(), others[random_.below(others.size())]);
  }
  others.resize(std::min(others.size(), kMaxOtherShards));
  return others;
}

std::vector<std::uint64_t> EdgeDirectory::hosts() const {
  std::set<std::uint64_t> hosts;
  for (const auto& [name, entry] : edges_) {
    if (hosts.size() < kMaxEdgeHosts) hosts.insert(tag_of_host(crypto_, entry.report.first_shard));
  }
  return {hosts.begin(), hosts.end()};
}

std::vector<EdgeContact> EdgeDirectory::neighbors_of(Instant now, const std::string& name) const {
  std::vector<EdgeContact> neighbors;
  const auto self = edges_.find(name);
  const auto is_twin = [&](const auto& other) {
    return self != edges_.end() && other.first != name && other.second.room(now) > 0 &&
           other.second.report.serves == self->second.report.serves;
  };
  const bool has_twins = std::ranges::any_of(edges_, is_twin);
  auto next = edges_.upper_bound(name);
  for (std::size_t left = edges_.size(); left > 0 && neighbors.size() < kMaxEdgeNeighbors; --left, ++next) {
    if (next == edges_.end()) next = edges_.begin();
    const auto& [other, entry] = *next;
    if (has_twins ? is_twin(*next) : other != name && entry.public_room(now) > 0)
      neighbors.push_back(contact_of(entry.report));
  }
  return neighbors;
}

bool EdgeDirectory::is_feeder(PeerId peer) const {
  return std::ranges::any_of(edges_, [&](const auto& edge) { return edge.second.report.feeder == peer; });
}

std::vector<EdgeReport> EdgeDirectory::reports() const {
  std::vector<EdgeReport> reports;
  for (const auto& [name, entry] : edges_) reports.push_back(entry.report);
  return reports;
}

std::vector<NamedFigures> EdgeDirectory::figures() const {
  std::vector<NamedFigures> all;
  for (const auto& [name, entry] : edges_) {
    if (entry.figures) all.push_back({name, *entry.figures});
  }
  return all;
}

Headcount EdgeDirectory::headcount() const {
  Headcount all;
  for (const auto& [name, entry] : edges_) {
    if (entry.figures) all += entry.figures->experience.heads;
  }
  return all;
}

// The census stays the own mesh's, which the origin steers by. Each shard steers its own.
AudienceSummary EdgeDirectory::with_audiences(AudienceSummary own) const {
  const LadderCensus census = own.ladder;
  for (const auto& [name, entry] : edges_) own = sum(own, entry.report.audience);
  own.ladder = census;
  return own;
}

std::size_t EdgeDirectory::draw_shard(Instant now, const Entry& entry) {
  std::size_t shard = 0;
  for (auto place = random_.below(entry.room(now)); place >= entry.report.rooms[shard]; ++shard)
    place -= entry.report.rooms[shard];
  return shard;
}

}  // namespace mixcast::tracking
