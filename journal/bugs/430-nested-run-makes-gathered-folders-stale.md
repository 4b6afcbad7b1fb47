# Bug 430: a later run in a subfolder made the gathered folders look stale

**Found** by a model that tested the fix of bug 419.

**How it showed.** A cluster's branch lay in a subfolder of the run, beside the other machines' current folders. A plain `resume` waited for those machines, and exited with 3.

**Cause.** A folder's newest epoch took in every subfolder, also another run's. Three more places asked in that way, and one could cost a machine its vote.

**Fix.** All four ask `epoch_of_run()`, which leaves other runs out.

**Tests.** The last two of `tests/cli/folders/test_nested_clusters.py`.
