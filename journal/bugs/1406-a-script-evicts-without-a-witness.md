# Bug 1406: a script evicts without a witness, and `resume` refuses its run

**Found** before 0.9.0 by a model that had not written the code, and tested the witness.

**How it showed.** A kept script with `--evict-after` ran on machines that share no folder, though the manual said that this is refused. `resume` then refused the stored option, and named only `--witness` as a way on.

**Cause.** A script never goes on without its first machine, so it needs no witness. `resume` can, so it does. The manual had no word of that difference.

**Fix.** The manual has it, and the refusal names `--evict-after never`. That also serves a run of 0.8.2 on such machines. The script is not refused, since it is safe as it is.

**Test.** `machines_that_share_no_folder_run_without_a_witness` in `tests/cli/witness/test_witness.py` checks the advice.
