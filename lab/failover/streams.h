#pragma once

#include <deque>
#include <list>

#include "lab/failover/server.h"

namespace mixcast::lab::failover {

// The links for copies, as TCP carries them: in order, and held up for as long as either direction is cut.
class Streams {
 public:
  Streams(const Agenda& agenda, const Paths& paths, Duration latency)
      : agenda_(agenda), paths_(paths), latency_(latency) {}

  void carry_out(Host from, const standby::Dial& dial);
  void carry_out(Host from, standby::LinkMessage message);
  void carry_out(Host from, const standby::HangUp& hang_up);
  // Its process has ended.
  void close_all(Host host);
  // `server_at` is null where no process runs.
  void deliver(const std::function<Server*(Host)>& server_at);

 private:
  struct End {
    Host host;
    standby::LinkId link;
    bool open = true;
    std::deque<std::pair<Instant, Bytes>> incoming;
  };
  using Stream = std::array<End, 2>;

  const Agenda& agenda_;
  const Paths& paths_;
  Duration latency_;
  std::list<Stream> streams_;
  std::uint64_t count_ = 0;
};

}  // namespace mixcast::lab::failover
