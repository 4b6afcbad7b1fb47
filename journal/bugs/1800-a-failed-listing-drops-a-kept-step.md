# Bug 1800: one failed listing dropped a kept step

**Found by.** A model that tested the care of a long run independently.

**How it showed.** With one EIO from the listing of a checkpoint at a step of `--keep-every`, the run ended with status 0 and no word. Two saves later it had removed that state.

**Cause.** A folder that could not be listed counted as empty. On a file system without hard links, a file that could not be read was likewise left out.

**Fix.** Both are errors before the mark, so the step is kept when the run goes on. A failed listing still passes if the disk has parts of that state in its other folder, since a run may live with one broken folder. The kept step then has one copy less.

**Test.** `tests/cli/branches/test_kept_checkpoints.py`: `test_a_failed_listing_costs_no_kept_step`.
