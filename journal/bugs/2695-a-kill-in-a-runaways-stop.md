# Bug 2695: after a kill in a runaway's stop, the run goes on without naming it

**Found** by a model that tested the fix of [bug 2692](2692-a-fault-changes-what-stop-above-sees.md). 0.10.0 has it too.

**How it shows.** A population passes `--stop-above` for one half second. The command is killed after it has saved that step or a later one, and before it has written its report. `resume` then finishes with status 0.
If only a rank is killed, the run stops, but names no population. No spike is wrong, and a population that still fires too fast stops the run half a second later.

**Cause.** A reading empties the counts, and the verdict is only in the ranks' memory.

**Fix.** Each checkpoint's totals hold the fastest population of the newest reading, whatever the limit is. Each epoch judges that reading again before its first interval, unless it lies in a branch's origin, or the command has found a report from its time or later.
So the user hears of a runaway at least once, and a `resume` after that goes on. Measuring again at a loaded step would not do, since the stop's own save comes an interval later.
The first fix did so in the load of a whole checkpoint, and a model that tested it found that brief ones pass that by.

**Test.** `a_runaway_is_named_after_a_kill_in_its_stop` and `a_branch_does_not_stop_for_its_origins_runaway` in `tests/cli/results/test_vitals.py`.
