// Marks the tests of open bugs, so that only the bug's own symptom counts as the expected failure.
#pragma once

#include <gmock/gmock.h>

/// Ends the test: as skipped if `seen` matches `symptom`, and otherwise as failed, also if the bug is gone.
#define SKIP_AS_OPEN_BUG(number, seen, symptom)                                       \
  do {                                                                                \
    ASSERT_THAT(seen, symptom) << "bug " #number " is gone, or shows in another way"; \
    GTEST_SKIP() << "open bug " #number;                                              \
  } while (false)
