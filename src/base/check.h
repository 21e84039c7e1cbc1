#pragma once

#include <cstdio>
#include <cstdlib>

// A broken invariant is a crash, in release builds too. Nothing that another host sends may trip one.
#define MIXCAST_CHECK(condition)                                                         \
  do {                                                                                   \
    if (!(condition)) [[unlikely]] {                                                     \
      std::fprintf(stderr, "%s:%d: check failed: %s\n", __FILE__, __LINE__, #condition); \
      std::abort();                                                                      \
    }                                                                                    \
  } while (false)
