#include "standby/member.h"

namespace mixcast::standby {
namespace {

MemberId fresh_id() { return static_cast<MemberId>(Reader{fresh_seed()}.u64() >> 1 | 1); }

Address copy_address(Address mesh) {
  ++mesh.port;
  return mesh;
}

bool acts(const State& state) { return state.role == Role::kActing || state.role == Role::kElected; }
bool has_input(const State& state) { return state.input_silence < 2 * kSilence; }

std::string describe(const State& state) {
  if (acts(state)) return "acting";
  if (state.ready) return "ready";
  if (state.catching_up) return "catching up";
  return has_input(state) ? "not ready" : "no input";
}

std::string why_not_ready(const std::string& who, const State& state) {
  if (state.catching_up) return who + " is still copying the recording";
  if (!has_input(state)) return who + " has no input; have the encoder send to both servers";
  return who + " cannot reach etcd or a tracker";
}

}  // namespace

Result<std::unique_ptr<Member>> Member::open(const Config& config, const EventKey& key, const Address& listen,
                                             const Path& data, const Retention& retention) {
  auto etcd = Etcd::open(config.etcd);
  if (!etcd) return fail("--etcd: {}", etcd.error());
  return Channel::listen(copy_address(listen)).map([&](Fd listener) {
    return std::make_unique<Member>(config, key, std::move(*etcd), std::move(listener), data, retention);
  });
}

Member::Member(const Config& config, const EventKey& key, Etcd etcd, Fd listener, const Path& data,
               const Retention& retention)
    : self_(fresh_id()),
      partners_(key, self_, config.partners),
      election_(host_now(), self_),
      registrar_(std::move(etcd), key.channel, self_),
      library_(data, retention),
      lender_(std::move(listener), partner_key(key, "copies"), library_, config.copy_rate) {
  for (const Address& partner : config.partners)
    borrowers_.emplace_back(copy_address(partner), partner_key(key, "copies"), library_);
}

void Member::advance(Instant now, Fitness fitness) {
  fitness.catching_up = catching_up(now);
  if (partners_.take_request() == state().highest_term) election_.hand_over(now);
  election_.advance(now, registrar_.registry(), partners_.all(), fitness);
  registrar_.propose(election_.proposal());
  State told = state();
  told.wants_end = wants_end_;
  partners_.set_state(told);
}

const Partner* Member::find(Instant now, bool (*wanted)(const State&)) const {
  const auto found = std::ranges::find_if(
      partners_.all(), [&](const Partner& each) { return each.alive(now) && wanted(each.state); });
  return found == partners_.all().end() ? nullptr : &*found;
}

Status Member::status(Instant now) const {
  Status status{.acting = acts(state()),
                .term = state().highest_term,
                .partner_acts = find(now, acts) != nullptr,
                .no_failover = hindrance(now)};
  for (std::size_t i = 0; const Partner& partner : partners_.all()) {
    const Borrower& borrower = borrowers_[i++];
    status.partners.push_back({partner.address, partner.alive(now) ? describe(partner.state) : "gone"});
    if (partner.alive(now) && borrower.progress() == Borrower::Progress::kFailing)
      status.no_copies = borrower.trouble();
  }
  return status;
}

// What a partner that has gone holds cannot be waited for. The show does not need it: numbers come from etcd.
bool Member::catching_up(Instant now) const {
  for (std::size_t i = 0; const Partner& partner : partners_.all()) {
    const Borrower::Progress progress = borrowers_[i++].progress();
    if (partner.alive(now) &&
        (progress == Borrower::Progress::kCalling || progress == Borrower::Progress::kCatchingUp))
      return true;
  }
  return false;
}

std::optional<std::string> Member::hindrance(Instant now) const {
  if (const Registry registry = registrar_.registry(); registry.up_since == kNever)
    return fmt::format("etcd does not answer ({})", registry.trouble);
  if (state().ready || find(now, [](const State& each) { return each.ready; }) != nullptr)
    return std::nullopt;
  if (!acts(state())) return why_not_ready("this standby", state());
  if (const Partner* standby = find(now, [](const State&) { return true; }))
    return why_not_ready("the standby at " + standby->address.to_string(), standby->state);
  return fmt::format("the standby at {} does not answer; start it",
                     partners_.all().front().address.to_string());
}

}  // namespace mixcast::standby
