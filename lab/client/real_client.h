#pragma once

#include "lab/client/client_report.h"
#include "lab/sim/web/page.h"
#include "platform/net/udp_socket.h"

namespace mixcast::lab {

struct ClientConfig {
  // Without edges, the client joins the mesh at once, as a page that has loaded.
  web::PageConfig page;
  bool udp = true;
  bool secluded = false;  // It reaches no other browser.
};

// One browser or phone on real sockets. Its rules are those of the simulator's page.
class RealClient {
 public:
  RealClient(Instant now, UdpSocket socket, const ClientConfig& config);
  RealClient(const RealClient&) = delete;

  // Call it when one of its sockets is ready, and at next_wakeup(). It never blocks.
  void turn();
  void add_interest(std::vector<pollfd>& sockets) const;
  [[nodiscard]] Instant next_wakeup() const {
    return std::min(node_->next_wakeup(), report_ ? report_->next_wakeup() : kNever);
  }
  void stop();

  [[nodiscard]] bool finished() const { return node_->finished() && (!report_ || report_->finished()); }
  [[nodiscard]] std::optional<ViewerEvent> poll_event();
  [[nodiscard]] ViewerStats take_stats() {
    return stats_ = page_ ? page_->take_stats() : viewer_->take_stats();
  }
  [[nodiscard]] const Ladder& ladder() const {
    return page_ ? page_->ladder() : viewer_->trackers().level().ladder;
  }
  // Whether one without a page is in the origin's own mesh, as when every edge is full.
  [[nodiscard]] bool lacks_edge() const { return viewer_ && !viewer_->trackers().edge(); }

 private:
  [[nodiscard]] ClientReport::Sight look(Instant now);

  UdpSocket socket_;
  bool udp_;
  HttpsClient* https_ = nullptr;  // The page's.
  std::unique_ptr<web::Page> page_;
  std::unique_ptr<Viewer> viewer_;
  std::unique_ptr<webrtc::BasicTab> tab_;
  Node* node_ = nullptr;
  std::optional<ClientReport> report_;  // The page's.
  ViewerStats stats_;                   // The last that were taken.
  ViewerStats received_;                // By all its viewers.
  ViewerStats seen_;
  std::uint64_t streamed_ = 0;
  Instant streamed_at_ = kLongAgo;
};

}  // namespace mixcast::lab
