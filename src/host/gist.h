#pragma once

#include <cctype>
#include <string>

namespace mixcast {

// A message without its figures, which change without the matter changing.
inline std::string gist_of(std::string message) {
  std::erase_if(message, [](unsigned char letter) { return std::isdigit(letter) != 0; });
  return message;
}

}  // namespace mixcast
