# Bug 153: `run --resume` on a new machine reset the stored options

**Found by.** A model that tested the running cluster of 0.4.0 independently.

**How it showed.** If host 0 had lost its folder, `--audit` and the rest fell back to their defaults. Another host was
refused over options that nobody gave.

**Cause.** A new run's defaults were put among the user's options.

**Fix.** With `--resume` they stay defaults, which count only if the run is new on all machines.

**Test.** `tests/cli/folders/test_identity.py`: `test_a_new_machine_with_run_and_resume_keeps_the_stored_options`.
