// Which secrets an Announcer has for an event with tickets, and which trackers get them.
#include "protocol/tracking/announcer/announcer.h"

namespace mixcast {

using namespace tracking;

// A tracker that has just started takes a few announcements to show its key.
constexpr Duration kKeylessPatience = 2s;

void Announcer::make_keyring() {
  if (!config_.ticket_issuer) return;
  keyring_.emplace(*crypto_, config_.key, *config_.ticket_issuer, self_,
                   Keyring::Revoked{config_.revoked_edges.begin(), config_.revoked_edges.end()});
}

// New public keys void every viewer's pass, which a failover should be spared.
void Announcer::set_revoked_edges(std::vector<std::uint64_t> tags) {
  config_.revoked_edges = std::move(tags);
  const bool are_in_use = others_beacon_ && !others_beacon_->end && others_beacon_->tickets == ticket_keys();
  if (!beacon_ && !(config_.elected && are_in_use)) make_keyring();
}

void Announcer::review_keyring(Instant now) {
  if (!keyring_) return;
  for (const Session& session : sessions_) {
    if (session.generation) keyring_->hear(*session.generation);
  }
  keyring_->review(event_time(now), {config_.revoked_edges.begin(), config_.revoked_edges.end()});
}

std::uint64_t Announcer::ticket_rule() const {
  if (!config_.ticket_issuer) return 0;
  return Reader{ticket::Secrets::of_event(*crypto_, config_.key, *config_.ticket_issuer).public_keys().passes}
             .u64() |
         1;
}

std::optional<ticket::PublicKeys> Announcer::ticket_keys() const {
  return keyring_ ? std::optional{keyring_->secrets().public_keys()} : std::nullopt;
}

void Announcer::hear_key(Instant now, Session& session, const Status& status) {
  session.generation = status.generation;
  if (!status.key) return;
  session.key.hear(now, *status.key);
  if (status.vouch && session.key.hear(*crypto_, config_.key.channel, *status.key, *status.vouch))
    session.due = std::min(session.due, now);
}

std::optional<ticket::Envelope> Announcer::secrets_for(Instant now, Session& session) {
  const bool is_ours = session.address == config_.own_tracker ||
                       std::ranges::count(config_.partners_trackers, session.address) > 0;
  const std::optional<Key> key =
      is_ours ? crypto_->public_key(ticket::own_trackers_secret(*crypto_, config_.key))
      : config_.tracker_credentials
          ? session.key.certified(config_.wall_clock + (now - created_), config_.revoked_edges)
          : session.key.unopposed();
  session.keyless_since = key ? kNever : std::min(session.keyless_since, now);
  if (key) return keyring_->secrets().wrap(*crypto_, *key);
  if (now - session.keyless_since > kKeylessPatience && now - session.heard < kKeylessPatience)
    warn(now, fmt::format("the tracker at {} can admit nobody: {}", session.address.to_string(),
                          config_.tracker_credentials ? "its --credential is missing, expired or revoked"
                                                      : "two hosts answer in its name"));
  return std::nullopt;
}

}  // namespace mixcast
