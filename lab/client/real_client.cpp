#include "lab/client/real_client.h"

#include "lab/client/real_tab.h"

namespace mixcast::lab {

RealClient::RealClient(Instant now, UdpSocket socket, const ClientConfig& config)
    : socket_(std::move(socket)), udp_(config.udp) {
  const auto open_tab = [secluded = config.secluded](Viewer& viewer, const std::vector<Address>& trackers) {
    auto tab = std::make_unique<RealTab>(viewer, trackers);
    if (secluded) tab->seclude();
    return tab;
  };
  web::PageConfig page = config.page;
  page.viewer.stopwatch = [] { return host_now().time_since_epoch(); };
  if (page.edges.empty()) {
    page.viewer.transport = &kDataChannels;
    viewer_ = std::make_unique<Viewer>(now, real_crypto(), page.viewer, fresh_seed());
    tab_ = open_tab(*viewer_, page.viewer.trackers);
    tab_->allow_rtp(page.rtp);
    node_ = tab_.get();
    return;
  }
  page.viewer.reports_elsewhere = true;
  const Device device = page.viewer.max_upload == Rate{} ? Device::kPhone : Device::kComputer;
  report_.emplace(now, socket_.local_address(),
                  ClientReport::Config{page.viewer.channel, page.viewer.ticket, device, page.edges});
  auto https = std::make_unique<HttpsClient>(socket_.local_address());
  https_ = https.get();
  page_ = std::make_unique<web::Page>(now, real_crypto(), page, fresh_seed(),
                                      web::Browser{std::move(https), open_tab});
  node_ = page_.get();
}

std::optional<ViewerEvent> RealClient::poll_event() {
  if (!page_) return viewer_->poll_event();
  auto event = page_->poll_event();
  if (event) report_->note(host_now(), *event);
  // A simulated page takes no time to show what it plays.
  if (auto* played = event ? std::get_if<Played>(&*event) : nullptr)
    played->latest += std::max<Duration>(kMaxDelay - played->age, 50ms);
  return event;
}

void RealClient::stop() {
  node_->handle_stop(host_now());
  if (report_) report_->leave(host_now());
}

ClientReport::Sight RealClient::look(Instant now) {
  // A new viewer counts from 0.
  for (const auto bytes : {&ViewerStats::server_bytes, &ViewerStats::peer_bytes}) {
    const std::uint64_t before = std::exchange(seen_.*bytes, stats_.*bytes);
    received_.*bytes += stats_.*bytes - (stats_.*bytes < before ? 0 : before);
  }
  ViewerStats received = received_;
  received.server_bytes += streamed_;
  const Rung rung = report_->rung();
  return {page_->site(),
          rung != kWholeStream && rung <= ladder().size() ? ladder()[rung - kTopRung].name : "",
          stats_.neighbors > 0 && now - streamed_at_ > 1s, received};
}

void RealClient::add_interest(std::vector<pollfd>& sockets) const {
  if (udp_) sockets.push_back({socket_.fd(), POLLIN});
  if (page_) https_->add_interest(sockets);
  if (report_) report_->add_interest(sockets);
}

// The clock is read after each step, since the process may have been paused at any point.
void RealClient::turn() {
  for (bool more = udp_; more;) {
    const auto datagrams = socket_.receive();
    more = datagrams.size() == UdpSocket::kBatch;
    for (const Instant now = host_now(); const Datagram& datagram : datagrams) {
      if (!datagram.bytes.empty()) node_->handle_datagram(now, datagram);
    }
  }
  if (page_ && https_->turn()) page_->read_responses(host_now());
  const Instant now = host_now();
  if (now >= node_->next_wakeup()) node_->handle_wakeup(now);
  while (const auto transmit = node_->poll_transmit(now, socket_.send_buffer())) {
    if (udp_) socket_.queue(transmit->to, transmit->size);
  }
  socket_.flush();
  if (!report_) return;
  if (std::exchange(streamed_, page_->counters().stream_bytes) != page_->counters().stream_bytes)
    streamed_at_ = now;
  report_->turn(now, [&] { return look(now); });
}

}  // namespace mixcast::lab
