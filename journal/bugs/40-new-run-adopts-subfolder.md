# Bug 40: a new run took over a subfolder's run

**Found by.** A model that tested the operator's work on the folders of 0.4.0 independently.

**How it showed.** `run --out results` simulated nothing if `results/old` held a run of the same model, also an inexact
one of 0.3.0.

**Cause.** Subfolders were searched for leavers' files, which counted by their digest alone.

**Fix.** A subfolder whose intact `run.json` has another run's id is left out, with all below it. The library asks
through `RunOptions::subfolders`.

**Test.** `tests/cli/folders/test_identity.py`: `test_a_new_run_simulates_beside_an_equal_one_in_a_subfolder`.
