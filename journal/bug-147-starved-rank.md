# Bug 147: a rank that gets no core names others late, or is named itself

**Found** in the records of 0.4.0, and shown by a model that tested the running cluster. **It is open.**

**How it showed.** A waiting rank that twice got no core for 0.45 s named the missing rank after 2.9 s. A healthy rank on an overloaded
machine was named by the others.

**Why the second has no fix.** A rank that gets no core and a paused one send the same: nothing. The paused one must be named within 2 s,
so the other is too. A second process could vouch for it, but that needs a core as well.

**Why the first was left.** After its own pause, all that a rank knows of others is old. It begins the alarm anew, since it would otherwise
name healthy ranks. Counting the time that it was awake across its pauses might name the missing rank sooner. No code was tried.

**What a passing name can no longer do.** A stop gives up only once some rank has been named for 8 s on end (bugs 8 and 243). An eviction does not
look at names: it needs the machine's launcher, or one of its ranks, to be silent for all of `--evict-after` (bugs 106, 179 and 243).

**Tests.** `tests/cli/test_starved_ranks.py`: `a_rank_that_is_named_now_and_then_costs_no_save_and_no_machine`, and the expected failure
`a_rank_that_gets_no_core_for_a_while_names_the_missing_one_in_time`.
