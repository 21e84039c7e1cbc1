#include "edge/http/shared_server.h"

#include <cmath>

#include "base/crypto/hex.h"
#include "edge/http/page_site.h"
#include "host/event_link.h"
#include "platform/http/framing.h"

namespace mixcast {

constexpr Duration kPeriod = 250ms;
constexpr double kFading = 0.75;
constexpr double kFaded = 1e-30;  // A bulk answer still outweighs that after a minute of sending.

Result<std::shared_ptr<SharedServer>> SharedServer::start(const Address& address,
                                                          const http::ServerOptions& options) {
  auto shared = std::make_shared<SharedServer>();
  auto server = http::Server::start(address, std::bind_front(&SharedServer::respond, shared.get()), options);
  if (!server) return fail("{}", server.error());
  shared->server_.emplace(std::move(*server)).repeat(kPeriod, [self = shared.get()] {
    const std::scoped_lock lock{self->mutex_};
    for (Tenant& tenant : self->tenants_) {
      tenant.recent_bulk = std::max(tenant.recent_bulk * kFading, kFaded);
      tenant.recent_bytes =
          tenant.recent_bytes * kFading + static_cast<double>(std::exchange(tenant.fresh_bytes, 0) + 1);
    }
  });
  return shared;
}

SharedServer::Tenant& SharedServer::add(const ChannelId& channel, double share, http::Handler handler) {
  const std::scoped_lock lock{mutex_};
  return tenants_.emplace_back(Tenant{to_hex(channel), share, std::move(handler)});
}

void SharedServer::note_streamed(Tenant& tenant, std::uint64_t bytes) {
  const std::scoped_lock lock{mutex_};
  tenant.fresh_bytes += bytes - std::exchange(tenant.streamed, bytes);
}

http::Load SharedServer::load(const Tenant& tenant) {
  const std::scoped_lock lock{mutex_};
  apportion();
  return tenant.load;
}

void SharedServer::limit_bulk_rate(Tenant& tenant, Rate rate) {
  const std::scoped_lock lock{mutex_};
  tenant.bulk_rate = rate;
  Rate all;
  for (const Tenant& each : tenants_) all.bits_per_second += each.bulk_rate.bits_per_second;
  server_->limit_bulk_rate(all);
}

void SharedServer::set_busy_beside(Tenant& tenant, double busy) {
  const std::scoped_lock lock{mutex_};
  tenant.busy_beside = busy;
  server_->set_busy_beside(std::ranges::max_element(tenants_, {}, &Tenant::busy_beside)->busy_beside);
}

http::Response SharedServer::respond(const http::Request& request) {
  std::unique_lock lock{mutex_};
  const std::string asked = option_in(request.query, "channel=");
  const auto named = std::ranges::find_if(tenants_, [&](const Tenant& each) {
    return each.share == 1 || each.channel == asked || request.path.find(each.channel) != std::string::npos;
  });
  if (named == tenants_.end()) return PageSite::serve_file(request.path);
  Tenant& tenant = *named;
  lock.unlock();
  if (tenant.share < 1 && request.path == "/live.m3u8")
    return {.status = 302,
            .location = fmt::format(".{}{}/live.m3u8?{}", PageSite::kHlsRoot, asked, request.query),
            .cache = "no-store"};
  http::Response response = tenant.handler(request);
  lock.lock();
  if (response.is_bulk)
    tenant.recent_bulk += static_cast<double>(http::body_of(response).size());
  else
    tenant.fresh_bytes += http::body_of(response).size();
  return response;
}

void SharedServer::apportion() {
  const http::Load all = server_->load();
  double recent_bytes = 0;
  double recent_bulk = 0;
  for (const Tenant& tenant : tenants_) {
    recent_bytes += tenant.recent_bytes;
    recent_bulk += tenant.recent_bulk;
  }
  for (Tenant& tenant : tenants_) {
    const auto add = [&](std::uint64_t http::Load::*count, double share) {
      tenant.load.*count += std::llround(share * static_cast<double>(all.*count - apportioned_.*count));
    };
    add(&http::Load::bytes_sent, tenant.recent_bytes / recent_bytes);
    add(&http::Load::bulk_bytes, tenant.recent_bulk / recent_bulk);
    const double part = (tenant.recent_bytes + tenant.recent_bulk) / (recent_bytes + recent_bulk);
    tenant.load.busy = all.busy * part / tenant.share;
    tenant.load.serving = all.serving * part / tenant.share;
    tenant.load.waiting = all.waiting * part / tenant.share;
  }
  apportioned_ = all;
}

}  // namespace mixcast
