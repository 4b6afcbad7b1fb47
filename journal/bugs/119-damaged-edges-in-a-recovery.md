# Bug 119: a damaged edge file ended a recovery with status 2

**Found by.** A model that tested the disks of 0.4.0 independently.

**How it showed.** A bit flipped in one machine's copy of an edge file. When a rank died later, all machines exited with
2, as for bad input.

**Cause.** A restarted rank, and a replay from the first weights, read the file again. Any change was an `InputError`,
and only a start fetched the model.

**Fix.** When reading edges fails, the copy is checked against `run.json`. With `--hosts`, a rank that finds damage
exits without telling its peers, and its launcher enters the run again as `resume` would, three times at most. That
costs the machine a new build. Under `mpirun` or `srun`, where a lost rank ends the job anyway, all exit with 3, and
`resume` fetches the file.

**Test.** `tests/cli/disks/test_damaged_edges.py`.
