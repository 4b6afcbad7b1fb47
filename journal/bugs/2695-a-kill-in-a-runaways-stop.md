# Bug 2695: after a kill in a runaway's stop, the run goes on without naming it

**Found** by a model that tested the fix of [bug 2692](2692-a-fault-changes-what-stop-above-sees.md). 0.10.0 has it too. It is open.

**How it shows.** A population passes `--stop-above` for one half second. The command is killed after it has saved that step or a later one, and before it has written its report. `resume` then finishes with status 0.
If only a rank is killed, the run stops, but names no population. No spike is wrong, and a population that still fires too fast stops the run half a second later.

**Cause.** A reading empties the counts, and the verdict is only in the ranks' memory.

**A fix that is left to try.** Store the newest reading's verdict among the totals. A start must then tell whether it was reported, or a branch with other parameters would stop at once.
Measuring again at a loaded step is not enough, since the stop's own save comes an interval later.

**Test.** `a_runaway_is_named_after_a_kill_in_its_stop` in `tests/cli/results/test_vitals.py` is an expected failure.
