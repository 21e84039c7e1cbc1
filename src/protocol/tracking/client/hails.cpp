// How a viewer finds those in its own LAN. A tracker names only their ports, so no private address leaves it.
#include "protocol/tracking/client/tracker_client.h"

namespace mixcast {

using namespace tracking;

std::optional<Whereabouts> TrackerClient::place() const {
  const auto session =
      std::ranges::find_if(sessions_, [](const auto& each) { return each.seen_as().has_value(); });
  if (session == sessions_.end() || presence_.relay) return std::nullopt;
  const Address& seen = *session->seen_as();
  if (referrals_ && referrals_->in_house && referrals_->edge &&
      referrals_->edge->address == session->address())
    return Whereabouts{seen, true};
  // No line lies between us and that tracker, or strangers come and go as they like.
  if (seen.is_private() || seen.is_loopback() || site_of(seen) == site_of(session->address()) || nat_.open())
    return std::nullopt;
  return Whereabouts{seen, false, has_crowd_};
}

void TrackerClient::hail(const std::vector<Contact>& hosts) {
  if (lan_port_ == 0) return;
  std::vector<std::pair<Address, Hail>>& hails = own_extras().hails;
  for (const Contact& host : hosts) {
    if (hails.size() < 2 * kMaxHails)
      hails.emplace_back(Address::v4(UINT32_MAX, host.address.port), Hail{self_, host.id});
  }
}

bool TrackerClient::handle_hail(const Address& from, const Hail& hail) {
  if (hail.callee != self_ || lan_port_ == 0 || !from.is_private()) return false;
  if (hail.is_answer) {
    push_news(Candidates{{{from, hail.caller}}, from, sought_, true});
  } else if (extras().hails.size() < 2 * kMaxHails) {
    own_extras().hails.emplace_back(from, Hail{self_, hail.caller, true});
  }
  return true;
}

}  // namespace mixcast
