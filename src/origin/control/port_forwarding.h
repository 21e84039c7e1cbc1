#pragma once

#include "platform/portmap/port_mapper.h"

namespace mixcast {

// A broadcast's two ports in the home's router: UDP for the mesh, and TCP for the watch page.
class PortForwarding {
 public:
  PortForwarding() = default;
  PortForwarding(std::uint16_t mesh_port, std::uint16_t page_port)
      : mesh_(std::make_unique<PortMapper>(Port{mesh_port})),
        page_(std::make_unique<PortMapper>(Port{page_port, Port::kTcp})) {}

  // The mesh port's outer end. It waits for the router, so it is not for a loop.
  [[nodiscard]] std::optional<Address> await_outer() const {
    return mesh_ ? mesh_->await(5s).outer : std::nullopt;
  }
  [[nodiscard]] std::string story() const { return mesh_ ? mesh_->state().story : ""; }
  [[nodiscard]] std::optional<std::string> poll_news() const {
    if (!mesh_) return std::nullopt;
    if (auto news = mesh_->poll_news()) return news;
    // Where there is no router, once is enough to say so.
    return mesh_->state().outer ? page_->poll_news() : std::nullopt;
  }

 private:
  std::unique_ptr<PortMapper> mesh_;
  std::unique_ptr<PortMapper> page_;
};

}  // namespace mixcast
