# Bug 1767: NESTML blocks that were indented too far after `output:` were dropped

**Found by.** A tester, reading `read_output`. No release had it.

**How it showed.** With one more space before `update:`, or with spaces there and tabs above, the run finished with 0 spikes in place of 6.

**Cause.** Only the first line below `output:` was read, and the rest was passed over. The argument of `delta()` went unread in the same way.

**Fix.** Both are refused.

**Test.** `Nestml.WhatIsNotSupportedIsRefusedByNameAndPlace`.
