# Bug 2802: a script with 2,049 `Connect`s of their own parameters began a hundred times as slowly

**Found** by a model that tested the fix of [bug 2659](2659-a-loop-of-connects-met-the-limit-of-sets.md), which caused it. No release had it.

**How it showed.** The first `Simulate` took 66 s after 2,050 random rules, and 0.5 s after 2,040.

**Cause.** Rules were listed once they had half of the allowed sets, since lists may need the other half. Listing starts the program for each random rule.

**Fix.** That half is kept free only if there are such lists. Scripts beyond the limit, which 0.10.0 refused, still pay for the listing.

**Test.** `rules_whose_sets_fit_are_not_listed` in `tests/python/test_nest_long_loops.py`.
