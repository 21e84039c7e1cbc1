#include "origin/origin_port.h"

#include "edge/revocations.h"
#include "edge/run_tracker.h"

namespace mixcast {
namespace {

std::unique_ptr<SharedPort> share_port(Origin& origin, const AnnouncerConfig& event,
                                       std::optional<Address> self, std::shared_ptr<AnswerBudget> budget) {
  if (!self) return nullptr;
  const TrackerConfig config{.channel = event.key.channel,
                             .wall_clock = wall_clock(),
                             .public_address = self,
                             .budget = std::move(budget),
                             .secret = ticket::own_trackers_secret(real_crypto(), event.key)};
  return std::make_unique<SharedPort>(origin, Tracker{host_now(), real_crypto(), config, fresh_seed()}, *self,
                                      event.trackers);
}

}  // namespace

OriginPort::OriginPort(Origin& origin, const OriginOptions& options, const OriginConfig& config)
    : origin_(origin),
      revoked_by_flag_(config.event.revoked_edges),
      options_(options),
      budget_(std::make_shared<AnswerBudget>(config.uplink)),
      shared_port_(share_port(origin, config.event, options.own_tracker, budget_)),
      gateway_(shared_port_ ? static_cast<Node&>(*shared_port_) : origin, real_crypto(),
               shared_port_ ? kTrackerChannels : 2 * server_links(config.uplink), fresh_seed(),
               [this](Instant now, const Address& browser) {
                 return shared_port_ && shared_port_->counts_in(now, browser);
               }) {
  gateway_.set_budget(budget_);
  follow_revocations();
}

void OriginPort::take_visits() {
  if (!options_.take_visits) return;
  for (const Address& visitor : options_.take_visits()) budget_->note_visit(visitor);
}

void OriginPort::review(Instant now, EventTime wall_clock, const OriginStats& stats) {
  follow_revocations();
  budget_->review(stats.bytes_sent);
  if (!shared_port_) return;
  tracker()->set_wall_clock(now, wall_clock);
  if (options_.on_own_tracker) options_.on_own_tracker(*tracker());
  if (options_.web_rate) origin_.set_aside(options_.web_rate());
}

void OriginPort::follow_revocations() {
  auto names = read_revocations(options_.data);
  if (names) revoked_by_file_ = {names->begin(), names->end()};
  if (shared_port_) tracker()->suspend_edges(revoked_by_file_);
  std::vector<std::uint64_t> tags = revoked_by_flag_;
  for (const std::string& name : revoked_by_file_) tags.push_back(tracking::tag_of_edge(real_crypto(), name));
  if (tags.size() > tracking::kMaxRevokedEdges) {
    names = fail("only the first {} take effect", tracking::kMaxRevokedEdges);
    tags.resize(tracking::kMaxRevokedEdges);
  }
  if (!names && std::exchange(complaint_, names.error()) != names.error())
    warn("revoked edges: " + complaint_);
  origin_.set_revoked_edges(std::move(tags));
}

}  // namespace mixcast
