#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <iostream>

namespace mixcast {

// Marks a test as expected to fail, for a bug in the README's known issues. `expectations` says what should
// hold, and the test turns red once all of it does. Check the test's own setup outside, so that nothing else
// passes for the bug.
template <typename Expectations>
void known_issue(Expectations expectations) {
  ::testing::TestPartResultArray results;
  {
    const ::testing::ScopedFakeTestPartResultReporter intercept(&results);
    expectations();
  }
  for (int index = 0; index < results.size(); ++index) {
    if (const auto& result = results.GetTestPartResult(index); result.failed()) {
      std::cout << "Failed as expected: " << result.message() << '\n';
      return;
    }
  }
  ADD_FAILURE()
      << "This known issue no longer shows. Make this a plain test, and take the issue out of the README.";
}

}  // namespace mixcast
