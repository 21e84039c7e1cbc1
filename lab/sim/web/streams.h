#pragma once

#include <map>

#include "base/ladder.h"
#include "lab/sim/web/client.h"
#include "protocol/delivery/supply.h"
#include "protocol/mesh/segments/layout.h"

namespace mixcast::lab::web {

// The lab's web/stream/connection.js: it makes the requests of a delivery::Supply, and reads their answers.
class Streams {
 public:
  // A verified segment or piece, and the request that it came by.
  using OnVideo = std::function<void(Instant, delivery::RequestId, const Body&)>;

  // Each request for a stream also gets `more_options`.
  Streams(Client& client, const Channel& channel, std::string more_options, OnVideo on_video)
      : client_(client),
        channel_(channel),
        more_options_(std::move(more_options)),
        on_video_(std::move(on_video)) {}

  void add_edge(delivery::Supply& supply, const Address& edge);
  // As in delivery::Driver.
  void open(Instant now, delivery::RequestId request, delivery::EdgeId edge, std::string_view options);
  void change(Instant now, delivery::RequestId request, std::string_view options);
  void close(delivery::RequestId request);
  // Takes what the client has received.
  void read(Instant now, delivery::Supply& supply);

  [[nodiscard]] const std::vector<Address>& trackers() const { return trackers_; }
  [[nodiscard]] const Ladder& ladder() const { return ladder_; }
  // The server that last gave a stream.
  [[nodiscard]] std::optional<Address> site() const { return site_; }

 private:
  struct Connection {
    Address edge;
    Client::Request stream = 0;
    std::optional<Client::Request> change;
    std::string name;  // The server's, for a ladder's stream.
  };

  void read_change(Instant now, delivery::Supply& supply, delivery::RequestId request);
  void handle_message(Instant now, delivery::Supply& supply, delivery::RequestId request, ByteView message);
  void handle_frame(Instant now, delivery::Supply& supply, delivery::RequestId request, ByteView frame);
  void handle_route(Instant now, delivery::Supply& supply, delivery::RequestId request, ByteView text);
  void handle_ladder(Instant now, delivery::Supply& supply, delivery::RequestId request, ByteView text);
  delivery::Refusal read_refusal(Instant now, delivery::Supply& supply, ByteView text);
  void add_inside(Instant now, delivery::Supply& supply, const std::vector<std::string>& urls);

  Client& client_;
  Channel channel_;
  std::string more_options_;
  OnVideo on_video_;
  std::vector<Address> edges_;
  std::map<delivery::RequestId, Connection> connections_;
  std::vector<Address> trackers_;
  bool knows_inside_ = false;
  Ladder ladder_;
  std::optional<Address> site_;
};

}  // namespace mixcast::lab::web
