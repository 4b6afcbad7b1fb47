# Bug 675: a very slow link that only copies take gets a healthy machine evicted

**Found** before 0.8.0 by a model that had not written the code, and tested the fix of [bug 589](589-cut-link-of-the-copies-in-silence.md), which brought it.

**How it shows.** Of six machines with `--evict-after 3`, two have a link of 250 kbit/s that carries data all the time. One is evicted, and the unsaved work is repeated. At 1 Mbit/s and more, the run saves.

**Cause,** by reading. `Watch::judge_progress` holds the main channel after 2 s without a probe's round trip. The probe queues behind the copy, and bytes that keep arriving do not count as an answer.

**Open, not tried.** The earlier fix stays, since without it a cut link stops all saves in silence.

**Test.** `tests/cli/test_cut_copies.py`: `a_slow_link_that_only_copies_take_gets_nobody_evicted`, an expected failure.
