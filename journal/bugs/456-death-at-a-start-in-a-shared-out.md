# Bug 456: with a shared `--out`, a script's host that died as a run started made all others exit with 2

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that killed the hosts of PyNEST scripts at random. Release 0.5.0 has it too.

**How it showed.** With `--evict-after`, the healthy majority said that the next run's folder "already holds a run", and the script was over.

**Cause.** The dead host's program had been the first to set the folder up. With nobody in it, the others' programs refuse it, and the scripts took that for the user's mistake.

**Fix.** After this refusal the scripts regroup, as after any start that fails, and take the next folder. A folder in which hosts have agreed on a run, or that has simulated, is refused as before.

**Tests.** The last two of `tests/python/test_nest_lost_starts.py`.
