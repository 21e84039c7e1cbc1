// What a Tracker does for edges: the link's trackers list them and refer joiners, and a shard's follows its
// edge.
#include "edge/tracker/tracker.h"

namespace mixcast {

using namespace tracking;

constexpr Duration kListPeriod = 5s;
constexpr Duration kShowPeriod = 10s;
constexpr Duration kLostRequest = 3500ms;
// Those who watch already can wait, so they leave an edge's room to joiners.
constexpr double kMovesPerSecond = 100;
// It doubles, since a guest may share a network's address and never reach its edge.
constexpr Duration kBeforeSendingInsideAgain = 5s;
constexpr int kMostDoublings = 7;

namespace {

// The silence of a visitor that is sent to an edge says nothing about our port.
void note_referral(Instant now, std::optional<Visit>& last) {
  if (last && last->time == now) last->goodbye = true;
}

}  // namespace

void Tracker::follow(Instant now, const EventState& event) {
  origin_.follow(now, event.beacon, event.time(now));
  if (event.secrets) desk_.set_secrets(now, *event.secrets);
  if (event.secrets) door_.set_secrets(*event.secrets);
}

void Tracker::set_level(Level level, bool one_quality) {
  level_ = std::move(level);
  one_quality_ = one_quality;
}

void Tracker::review_grants(Instant now, const std::function<void(std::span<Applicant>)>& steer) {
  // One that has missed a heartbeat is paused, cut off or gone.
  const auto is_there = [&](const Member& member) { return now < member.overdue + kLostRequest; };
  std::vector<Applicant> applicants;
  roster_.for_each([&](const Member& member) {
    if (!is_there(member)) return;
    const Presence& presence = member.presence;
    applicants.push_back({.ladder = presence.ladder,
                          .uplink = useful_upload(presence),
                          .reach = member.reach,
                          .captive = member.captive,
                          .plays = presence.receiving && !presence.waiting,
                          .votes = Roster::is_in_census(member),
                          .grant = member.grant});
  });
  steer(applicants);
  auto applicant = applicants.begin();
  roster_.for_each([&](Member& member) {
    if (!is_there(member)) return;
    const Grant old = std::exchange(member.grant, applicant++->grant);
    const Rung ceiling = member.presence.ladder.ceiling;
    if (std::max(old.watch, ceiling) != std::max(member.grant.watch, ceiling) ||
        old.carry != member.grant.carry || (member.grant.hurries && !old.hurries))
      send(now, member.address, Summons{member.token});
  });
}

void Tracker::set_room(int joiners, std::vector<Address> elsewhere, bool uplink_full) {
  uplink_full_ = uplink_full;
  room_ = joiners;
  elsewhere_ = std::move(elsewhere);
}

void Tracker::refer_all(Instant now) {
  draining_ = true;
  roster_.for_each([&](const Member& member) {
    send(now, member.address, Referral{member.token, backup_for(member)});
  });
}

Verdicts Tracker::hear_shard_relay(Instant now, const Statement& statement) {
  return ledger_of(statement.rung)
      .hear(now, {{kAtTracker, *config_.shard_relay}, shard_voter_, config_.max_viewers}, statement,
            statement_period(now));
}

void Tracker::handle_edge(Instant now, const Address& from, const SignedEdgeReport& held) {
  EdgeAnswer answer{.token = held.report.token, .cookie = cookies_.issue(now, from), .seen_as = from};
  if (cookies_.check(now, from, held.report.cookie))
    answer.standing = edges_.hear(now, {origin_.wall_clock(now), published(now)}, from, held);
  if (answer.standing == EdgeStanding::kListed) {
    answer.neighbors = edges_.neighbors_of(now, held.report.certificate.name);
    answer.viewers = static_cast<int>(std::min<std::int64_t>(headcount().viewers(), INT32_MAX));
    answer.bulletin = board_.bulletin_for(held.report.certificate.name);
    if (held.report.rooms.empty() && origin_.on_air(now)) answer.edition = edition();
    if (const auto part = edges_.next_in_house_for(held.report.certificate.name)) send(now, from, *part);
    for (const DocumentPiece& piece : board_.pieces_for(now, held)) send(now, from, piece);
  }
  send(now, from, answer);
  if (answer.standing == EdgeStanding::kListed && held.report.list_issued < edge_list_.issued &&
      lists(crypto_, edge_list_, held.report.first_shard))
    send(now, from, edge_list_);
}

void Tracker::tell_progress(Instant now, const Address& to, const Progress& question) {
  if (!question.is_answer) send(now, to, Progress{question.token, true, newest_});
}

void Tracker::ask_for_edge_list(Instant now) {
  if (now - asked_for_list_ < kListPeriod) return;
  asked_for_list_ = now;
  if (auto hosts = edges_.hosts(); !hosts.empty())
    send(now, origin_.run()->address, EdgeHosts{origin_.run()->token, std::move(hosts)});
}

void Tracker::take_edge_list(const Address& from, const EdgeList& list) {
  if (origin_.run() && origin_.run()->address == from && list.issued > edge_list_.issued &&
      is_authentic(crypto_, config_.channel, list))
    edge_list_ = list;
}

void Tracker::show_edge_list(Instant now, Member& member) {
  if (member.shown_edge_list == kLongAgo) member.shown_edge_list = now;
  if (edge_list_.hosts.empty() || now - member.shown_edge_list < kShowPeriod) return;
  member.shown_edge_list = now;
  send(now, member.address, edge_list_);
}

std::optional<Referral> Tracker::referral_from_shard(Instant now, const Address& from, const Request& request,
                                                     bool proven) {
  const Presence& presence = request.presence;
  // Only the link's trackers know which edges have upload left.
  if (uplink_full_ && request.reach == Reach::kSymmetric && presence.waiting && !presence.receiving) {
    if (proven && roster_.find(from) != nullptr) dismiss(now, from);
    return Referral{request.token};
  }
  // One that comes with the stream has lost its edge, and its mesh has to stay together.
  const bool is_orphan = presence.receiving && has_room_for(from);
  if ((roster_.find(from) != nullptr || room_ > 0 || is_orphan) && !draining_) return std::nullopt;
  return Referral{request.token, draw_elsewhere()};
}

std::optional<Referral> Tracker::referral_to_shard(Instant now, const Address& from, const Request& request,
                                                   bool proven) {
  const bool is_member = roster_.find(from) != nullptr;
  if (request.presence.relay || (is_member && !(proven && moves_.take(now, 1, kMovesPerSecond))))
    return std::nullopt;
  const bool has_public_edge = !edges_.neighbors_of(now, "").empty();
  if (!has_public_edge || (proven && stranded_.note(now, from))) return std::nullopt;
  // A native viewer also asks the other edges, and takes the first that answers. A browser can ask only one,
  // so it joins outside, and is sent inside from there.
  const auto inside = from.browser || is_member ? std::nullopt : shard_inside(from, request.id);
  Referral referral{request.token,
                    inside ? inside->address : edges_.take_place(now, request.reach == Reach::kSymmetric)};
  if (!referral.shard) return std::nullopt;
  if (!from.browser && !(inside && inside->only_gathers))
    referral.others = edges_.draw_others(now, *referral.shard);
  if (is_member) dismiss(now, from);
  note_referral(now, stats_.last_from_outside);
  return referral;
}

std::optional<InHouseList::Shard> Tracker::shard_inside(const Address& viewer, PeerId id) const {
  return (config_.shard_relay ? in_house_ : edges_.in_house())
      .shard_for(viewer, static_cast<std::uint64_t>(id));
}

// It stays a member, and so loses nothing if that shard does not answer it, or is this very one.
void Tracker::send_inside(Instant now, Member& member) {
  const auto shard = member.presence.relay ? std::nullopt : shard_inside(member.address, member.contact.id);
  if (!shard) return;
  if (std::exchange(member.sent_inside_to, shard->address) != shard->address) {
    member.times_sent_inside = 0;
  } else if (now < member.next_sent_inside) {
    return;
  }
  member.next_sent_inside =
      now + kBeforeSendingInsideAgain * (1 << std::min(member.times_sent_inside++, kMostDoublings));
  send(now, member.address, Referral{member.token, shard->address});
}

// Whether the viewer was sent on. The reply tells it the event, and does not take it for a member.
bool Tracker::refer(Instant now, const Address& from, const Request& request, Reply& reply) {
  if (!reply.proven && !request.padded) return false;
  const auto referral = config_.shard_relay ? referral_from_shard(now, from, request, reply.proven)
                                            : referral_to_shard(now, from, request, reply.proven);
  if (!referral) return false;
  reply.proven = false;
  origin_.on_air(now) ? describe_event(now, from, request, reply) : refuse(Refusal::kNoOrigin, reply);
  send(now, from, reply);
  send(now, from, *referral);
  ++stats_.referrals;
  return true;
}

// An edge's viewers vote in its shards. Here its credential speaks for it.
Verdicts Tracker::hear_origin(Instant now, const Address& from, const Statement& statement) {
  Verdicts verdicts = ledger_of(statement.rung).hear_origin(now, from, statement, statement_period(now));
  for (std::size_t i = 0; i < statement.dealings.size(); ++i) {
    if (edges_.is_feeder(statement.dealings[i].peer))
      verdicts.peers[i] = {.given = UINT8_MAX, .lanes = (1 << kLanes) - 1, .feeder = true};
  }
  return verdicts;
}

std::optional<Address> Tracker::draw_elsewhere() {
  if (elsewhere_.empty()) return std::nullopt;
  return elsewhere_[random_.below(elsewhere_.size())];
}

}  // namespace mixcast
