# Bug 211: a launcher was silent while it checked its command

**Found** by a model that tested the fixes of the cluster.

**How it showed.** A crashed machine got `run MODEL --resume` again at once, and was evicted while it read the edge files. A slow reader also ended
a first start, and one that got a signal left alone (the rest of bugs 104 and 109).

**Cause.** A launcher listened only once it had read the requested model and locked its folder.

**Fix.** After 0.3 s, a `Doorman` on the deputy's thread answers for it, with a state in the phase `reading`. Such a member is neither present nor
silent: the others wait for it, for up to `--progress-timeout` beyond `--timeout`. A stop passes both ways, and among readers through the first machine.
Ranks that run already wait for no longer than their `--timeout`. Ranks that `srun` starts without MPI have no port yet, so bug 104 stays open for them.

**Test.** `tests/cli/machines/test_slow_starts.py`: `a_machine_that_checks_its_command_is_not_evicted`,
`a_machine_that_checks_its_command_for_longer_than_the_timeout_is_waited_for` and `a_signal_ends_all_while_some_check_their_command`.
