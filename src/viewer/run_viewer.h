#pragma once

#include <functional>
#include <memory>

#include "platform/os/system.h"
#include "protocol/mesh/viewer_types.h"

namespace mixcast {

class HeldSegment;
class Node;
class Viewer;

struct ViewerOptions {
  Address listen;
  Path output;  // "-" is stdout; empty is nowhere.
  Path events;  // Empty is nowhere.
  bool port_mapping = false;
  // Optional. Makes a node around the viewer, which shares its port.
  std::function<std::unique_ptr<Node>(Viewer&)> wrap;
  // Optional. They are called on the loop's thread, and must not block.
  std::function<void(Viewer&)> on_started;
  std::function<void(const ViewerEvent&)> on_event;
  // With each segment that has been verified, and the one that ends the event.
  std::function<void(const HeldSegment&)> on_verified;
  std::function<void(const ViewerStats&)> on_stats;  // Once a second.
  Path commands;                                     // Lines that choose a rung. Empty is none.
};

// Runs a viewer on this thread until the event ends, the player goes, or a stop is requested.
Result<> run_viewer(const ViewerOptions& options, ViewerConfig config);

}  // namespace mixcast
