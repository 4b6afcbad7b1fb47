# Bug 431: an evicted host 0 woke as rank 0, and emptied or doubled its successor's files

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that paused the hosts of PyNEST scripts at random.

**How it showed.** Host 0 was paused as its run ended. The others evicted it, and host 1 wrote the `ascii` files in the shared working folder. Host 0 woke, and appended every spike again, or began the files anew for its next `Simulate`.

**Cause.** A run that has all its results exits with 0, also if the others evict its machine before they learn of that. The script took that status as proof that it was still the first.

**Fix.** With `--evict-after`, the first host hears from so many scripts after each run that the rest are no majority. Only those that kept the same hosts can speak to it. It can be evicted only between its own order for a run and that run's end,
so from then until its next order it may write, however long it is paused. A script that goes on after a run has raised is checked at its next `Prepare`.

**Cost.** Such a `Simulate` returns only once those scripts have left their runs too. If a majority dies in that moment, the first host exits with 3, as it would have a moment earlier.

**Test.** `test_a_first_host_that_finishes_after_its_eviction_leaves_its_successors_file_alone` in `tests/python/test_nest_ousted_hosts.py`.
