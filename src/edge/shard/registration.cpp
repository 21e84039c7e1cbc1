#include "edge/shard/registration.h"

#include "edge/tracker/edge_directory.h"

namespace mixcast {

using namespace tracking;

Registration::Registration(const Crypto& crypto, const ChannelId& channel, const EdgeCredential& credential,
                           const std::vector<Address>& trackers, const Seed& seed)
    : crypto_(crypto),
      channel_(channel),
      certificate_(credential.certificate),
      key_(crypto.event_key(credential.secret)) {
  for (const Address& tracker : trackers) {
    const auto token = derive_random(crypto, seed, "token for " + tracker.to_string()).next();
    sessions_.push_back({tracker, static_cast<std::uint32_t>(token)});
  }
}

void Registration::report_now() {
  for (Session& session : sessions_) session.due = kLongAgo;
}

void Registration::report_stop() {
  if (!std::exchange(stops_, true)) report_now();
}

bool Registration::handle_datagram(const Datagram& datagram) {
  const auto session = std::ranges::find(sessions_, datagram.from, &Session::tracker);
  if (!is_tracker_datagram(datagram.bytes) || session == sessions_.end()) return false;
  const std::optional<Message> message = decode(channel_, datagram.bytes);
  if (const auto* list = message ? std::get_if<EdgeList>(&*message) : nullptr) {
    if (list->issued > edge_list_.issued && is_authentic(crypto_, channel_, *list)) edge_list_ = *list;
    return true;
  }
  if (const auto* piece = message ? std::get_if<DocumentPiece>(&*message) : nullptr) {
    if (piece->token == session->token) bulletin_.take(*piece);
    return true;
  }
  if (const auto* part = message ? std::get_if<InHouseEdges>(&*message) : nullptr) {
    if (part->token == session->token) in_house_.hear(datagram.arrived, *part);
    return true;
  }
  const auto* answer = message ? std::get_if<EdgeAnswer>(&*message) : nullptr;
  if (answer == nullptr || answer->token != session->token) return false;
  session->cookie = answer->cookie;
  if (!seen_as_ || seen_as_->is_private() || seen_as_->is_loopback()) seen_as_ = answer->seen_as;
  // The trackers' clocks may differ.
  if (answer->standing == EdgeStanding::kExpired && edition_since(datagram.arrived - 2s)) return true;
  if (answer->standing != EdgeStanding::kUnproven) standing_ = answer->standing;
  if (answer->standing != EdgeStanding::kListed) return true;
  neighbors_ = answer->neighbors;
  viewers_ = answer->viewers;
  session->listed = datagram.arrived;
  session->edition = answer->edition.value_or(0);
  if (answer->bulletin) bulletin_.hear(datagram.arrived, datagram.from, *answer->bulletin);
  return true;
}

std::optional<Transmit> Registration::poll_transmit(Instant now, ByteSpan buffer) {
  const auto session = std::ranges::min_element(sessions_, {}, &Session::due);
  if (now < session->due) return poll_figures(now, buffer);
  session->due = now + kEdgeReportPeriod;
  report_.token = session->token;
  report_.serial = ++serial_;
  report_.list_issued = edge_list_.issued;
  report_.cookie = session->cookie;
  report_.certificate = certificate_;
  if (stops_) report_.first_shard.port = kPortAfterStop;
  SignedEdgeReport held = sign_report(crypto_, key_, report_);
  held.wanted = bulletin_.wanted_from(session->tracker);
  return Transmit{.to = session->tracker, .size = encode(channel_, held, buffer)};
}

// They follow a report, and so need no wakeup.
std::optional<Transmit> Registration::poll_figures(Instant now, ByteSpan buffer) {
  for (Session& session : sessions_) {
    if (std::exchange(session.lans_due, false))
      return Transmit{.to = session.tracker,
                      .size = encode(channel_, LanReports{session.token, lans_}, buffer)};
    if (now < session.figures_due || now - session.listed > kFiguresPeriod) continue;
    session.figures_due = now + kFiguresPeriod - kEdgeReportPeriod / 2;
    session.lans_due = true;
    figures_.run = session.token;
    figures_.serial = ++serial_;
    return Transmit{.to = session.tracker,
                    .size = encode(channel_, sign_figures(crypto_, key_, figures_), buffer)};
  }
  return std::nullopt;
}

Instant Registration::next_wakeup() const {
  return std::ranges::min_element(sessions_, {}, &Session::due)->due;
}

std::optional<Edition> Registration::edition_since(Instant time) const {
  std::optional<Edition> newest;
  for (const Session& session : sessions_) {
    if (session.listed >= time) newest = std::max(newest.value_or(0), session.edition);
  }
  return newest;
}

std::vector<Address> Registration::neighboring_shards() const {
  std::vector<Address> shards;
  for (const EdgeContact& edge : neighbors_) {
    for (int i = 0; i < edge.shards; ++i) shards.push_back(shard_at(edge.first_shard, i));
  }
  return shards;
}

}  // namespace mixcast
