#pragma once

#include <map>
#include <string>

#include "lab/scenario/hosts.h"

namespace mixcast::lab {

// Has the kernel hold each host to its uplink's rate and buffer, on the way to other machines and to this one
// alike. It needs root and `tc`. Other traffic is left alone.
class Uplinks {
 public:
  // `device` leads to the other machines.
  explicit Uplinks(std::string device) : device_(std::move(device)) {}
  Uplinks(const Uplinks&) = delete;
  ~Uplinks() { lift(); }

  // By port.
  Result<> limit(const std::map<int, Host>& hosts);

 private:
  void lift() const;

  std::string device_;
};

}  // namespace mixcast::lab
