# Bug 194: after the upgrade, `run --resume` refused a new disk

**Found by.** A model that tested this release's fixes of the engine.

**How it showed.** The machine said that its model differed, for the very file that 0.4.0 had begun the run with.

**Cause.** Without a `run.json` it read the file by today's defaults and rules.

**Fix.** With `--resume` it takes a run that an earlier release began from the others, and then checks its command under
that run's edition. An edge file that only earlier releases accept is refused only if the run is new on all machines.

**Test.** `tests/cli/releases/test_upgraded_clusters.py`: `test_the_same_command_goes_on_with_a_new_disk`.
