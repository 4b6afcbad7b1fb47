# Bug 597: two short cuts added up to an eviction

**Found** by a model that had not written the code, and tested the running cluster of 0.7.1.

**How it showed.** With `--evict-after 12`, one link was cut from 0 to 11 s, and another from 8 to 16 s. A machine was evicted 5 s after its only link was cut.

**Cause.** The leader had one clock for all cut links.

**Fix.** Each link has its own clock, and only an end of a link whose time is up can go. See [the design](../finding-cut-links.md).

**Test.** `short_cuts_of_different_links_do_not_add_up_to_an_eviction` in `tests/cli/evictions/test_cut_links.py`.
