#pragma once

#include <string>

namespace mixcast {

// Why pictures are not published in time, though the encoder is sending.
struct Holdup {
  std::string headline;
  std::string text;
  bool needs_the_encoder = false;  // It will not pass by waiting.
  bool is_only_possible = false;   // They are published as live, and may be.
};

}  // namespace mixcast
