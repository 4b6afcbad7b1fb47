# Bug 2971: a runaway in a run's last half second is never named

**Open.** **Found** by a model that tested `--stop-above`, and had not written it. 0.11.0 has it too.

**How it shows.** A population fires at 244 Hz from 500 to 1000 ms, with `--stop-above 50`. A straight run to 2000 ms stops and names it. `run --duration 1000` and `resume --duration 2000` both finish without a word.
No spike is wrong, and a population that still fires too fast stops the extended run half a second later.

**Cause.** A run stops an interval after the reading, and a finished run's report names no runaway. `VitalsWatch::recall` then skips that reading, since it takes any report to have told of all readings up to its last step.

**What was considered.** Judging a finished run's last reading again is one line. But it would also stop a user who runs through a first burst without a limit, and gives one only to the extension.
The finished report should name the runaway, with status 0. That changes what `status`, sweeps and the job script make of a report's `runaway`, and has not been tried.

**Test.** `test_a_runaway_at_a_runs_end_is_named` in `tests/cli/results/test_vitals.py` is an expected failure.
