#pragma once

#include <string>

namespace mixcast {

// Why pictures are not published in time, though the encoder is sending.
struct Holdup {
  std::string headline;
  std::string text;
};

}  // namespace mixcast
