#pragma once
#include <cstdlib>
// For experiments only.
#define KNOB(name, fallback)                            \
  ([] {                                                 \
    static const double value = [] {                    \
      const char* text = std::getenv("K_" #name);       \
      return text ? std::atof(text) : double(fallback); \
    }();                                                \
    return value;                                       \
  }())
#define KMS(name, fallback) from_ms(KNOB(name, fallback))
