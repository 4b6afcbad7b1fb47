# Bug 158: drawn delays gave a false `min_delay`, and valid scripts were refused

**Found by.** A model that tested the clients of 0.4.0 independently.

**How it showed.** `a delay must be from 0.1 to 10.0 ms, not 10.608`, though none such was drawn.

**Cause.** Both took the distribution's bounds, 6.34 deviations out, for delays.

**Fix.** For the extremes, see bug 82. A distribution that could pass a limit is listed, and its draws are judged.

**Test.** `tests/python/test_nest_interface.py`: `test_delays_are_judged_by_what_is_drawn`.
