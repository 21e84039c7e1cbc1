#include "lab/failover/streams.h"

namespace mixcast::lab::failover {

void Streams::carry_out(Host from, const standby::Dial& dial) {
  streams_.push_back({End{from, dial.link}, End{host_at(dial.partner), standby::LinkId{2 * ++count_}}});
}

void Streams::carry_out(Host from, standby::LinkMessage message) {
  for (Stream& stream : streams_) {
    for (const int side : {0, 1}) {
      if (stream[side].open && stream[side].host == from && stream[side].link == message.link)
        return void(
            stream[1 - side].incoming.emplace_back(agenda_.now() + latency_, std::move(message.bytes)));
    }
  }
}

void Streams::carry_out(Host from, const standby::HangUp& hang_up) {
  for (Stream& stream : streams_) {
    for (End& end : stream) end.open = end.open && (end.host != from || end.link != hang_up.link);
  }
}

void Streams::close_all(Host host) {
  for (Stream& stream : streams_) {
    for (End& end : stream) end.open = end.open && end.host != host;
  }
}

void Streams::deliver(const std::function<Server*(Host)>& server_at) {
  for (Stream& stream : streams_) {
    for (const int side : {0, 1}) {
      End& end = stream[side];
      if (!paths_.tcp(end.host, stream[1 - side].host)) continue;
      Server* server = server_at(end.host);
      end.open = end.open && server != nullptr;
      for (; end.open && !end.incoming.empty() && end.incoming.front().first <= agenda_.now();
           end.incoming.pop_front())
        server->inbox.inputs.emplace_back(
            standby::LinkMessage{end.link, std::move(end.incoming.front().second)});
      if (stream[1 - side].open || !end.incoming.empty() || !std::exchange(end.open, false)) continue;
      server->inbox.inputs.emplace_back(standby::HangUp{end.link, "it has hung up"});
    }
  }
  streams_.remove_if([](const Stream& stream) { return !stream[0].open && !stream[1].open; });
}

}  // namespace mixcast::lab::failover
